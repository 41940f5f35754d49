#!/usr/bin/env bash
# Promise: a repeated clone resumes; a command that does not end at the server's value reports it.
# Trigger: "weir clone --branch nightly", for a tag, is killed between its checkout and the rename of its directory.
#          The tag moves, and the clone is repeated. The control has no first clone.
# Expected: HEAD and the files are those of the tag, or the command fails.
# Failure: it exits with 0 and no warning. The local tag has the new value, and HEAD and the files have the old one.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
git -C source tag nightly
push_source main nightly
staging_directory=$PWD/.weir-clone-$(printf game | sha256sum | cut -c1-16)
[ "$CONTROL" = 1 ] || run_until_system_call "$staging_directory" rename weir clone "$REMOTE" game --branch nightly
echo 2 >source/file
commit_source second
git -C source tag -f nightly >/dev/null
push_source main +nightly
output=$(weir clone "$REMOTE" game --branch nightly 2>&1) || exit 0
[ "$(cat game/file)" = 2 ] || report_wrong "the clone printed '$output', but nightly is at $(git -C game rev-parse nightly)"
