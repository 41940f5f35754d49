#!/bin/bash
# Promise: `weir fetch` gives the result of its Git counterpart, and a tag follows the server if weir fetched its old value.
# Trigger: the server's tag `release` is deleted, and `release/1` is created.
# Expected: origin/main advances, as with `git fetch`. Actual: every `weir fetch` fails whole, and updates no ref.
# CONTROL=1 names the new tag `release-1`.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source main main:refs/tags/release
weir -q clone "$REMOTE" workspace || fail_setup clone
echo 2 >source/file
commit_source second
push_source :refs/tags/release
new_tag=release/1
[ "$CONTROL" = 0 ] || new_tag=release-1
push_source main "main:refs/tags/$new_tag"
cd workspace || fail_setup cd
output=$(weir -q fetch 2>&1)
status=$?
[ "$(git rev-parse origin/main)" = "$(git -C ../source rev-parse main)" ] || report_wrong "origin/main is stale after exit code $status: $output"
