#!/usr/bin/env bash
# Promise: stock Git works in a mount and sees the true index.
# Trigger: a commit, then `weir unmount` and `weir mount` (a reboot or a restart of the mount's process does the same). The new process
#   replaces Git's index by a generated one, which has zero stat data for every file that Git or the user has written.
# Expected: the working tree is clean, so `git diff-index --quiet HEAD` and `git apply --index` succeed, as in a plain checkout.
# Failure: the first reports the committed file as modified, and the second fails with "does not match index".
# CONTROL=1 leaves out the remount.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_and_push_source
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null || fail_setup clone
echo 22 >game/file
sleep 2
timeout 30 git -C game commit -qam edit && timeout 30 git -C game show >change.patch || fail_setup commit
is_control || { timeout 60 weir unmount game && timeout 60 weir mount game; } >/dev/null || fail_setup remount
changed_paths=$(timeout 30 git -C game diff-index --name-only HEAD)
error=$(timeout 30 git -C game apply --index --reverse "$WORK/change.patch" 2>&1)
[ -z "$changed_paths$error" ] || report_wrong "in a clean tree, git diff-index printed '$changed_paths', and git apply --index '$error'"
echo "OK: Git sees a clean tree"
