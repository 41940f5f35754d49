#!/usr/bin/env bash
# Promise: `weir verify` exits with 8 on damage. docs/users/remote-helper.md supports a fetch with another --filter.
# Trigger: `git fetch --filter=tree:0` in a workspace whose filter is blob:none, then `weir sync --force`.
# Expected: `weir verify` passes, as `git fsck` does, since the absent trees are promised; or the fetch is refused.
# Failure: `weir verify` exits with 8, "the repository is damaged", and no sync or fetch clears that.
# CONTROL=1 fetches without --filter.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
commit_file directory/file 1
git push -q $REMOTE main && weir clone -q $REMOTE $WORK/workspace || fail_setup clone
commit_file directory/file 2
commit_file directory/file 3
git push -q $REMOTE main || fail_setup "second push"
cd $WORK/workspace || exit 2
is_control && filter_option= || filter_option=--filter=tree:0
git fetch -q $filter_option || exit 0
weir sync -q --force && git fsck --no-dangling || fail_setup "sync or fsck"
output=$(weir verify 2>&1) || report_wrong "git fsck passes, but weir verify exits with $?: $(tr '\n' ' ' <<<"$output")"
