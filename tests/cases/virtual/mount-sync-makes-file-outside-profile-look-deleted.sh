#!/bin/bash
# Promise: a sync in a mount follows the rules of a real checkout, and docs/users/working-tree.md
# ("A directory with files where the commit adds a file outside the profile: Refused").
# Trigger: a mount with the profile "in" has an ignored file in tools/sdk/. A new commit adds the link tools/sdk, outside the profile.
# Expected: the sync exits with 3, or Git reports no change afterwards.
# Failure: the sync exits with 0, Git reports tools/sdk as deleted, and `git pull --rebase` refuses to run.
# CONTROL=1 uses real files.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
mkdir -p source/in source/tools && echo 1 >source/in/file && echo 1 >source/tools/readme
echo '*.o' >source/.gitignore
commit_all source first
git -C source push -q "$REMOTE" main || fail_setup push
echo in >directories
options=(--virtual)
[ "$CONTROL" = 0 ] || options=()
weir -q clone "${options[@]}" --sparse-file directories "$REMOTE" workspace || fail_setup clone
mkdir -p workspace/tools/sdk && echo 1 >workspace/tools/sdk/main.o
ln -s sdk-2 source/tools/sdk && commit_all source second
git -C source push -q "$REMOTE" main || fail_setup "second push"
weir -q -C workspace sync 2>sync.log
status=$?
[ "$status" != 3 ] || exit 0
[ "$status" = 0 ] || fail_setup "$(cat sync.log)"
changes=$(git -C workspace status --short)
[ -z "$changes" ] || report_wrong "the sync exited with 0; git status: $changes; git pull --rebase: $(git -C workspace pull --rebase 2>&1)"
exit 0
