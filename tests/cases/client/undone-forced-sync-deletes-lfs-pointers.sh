#!/bin/bash
# Promise: if a required filter driver fails, the sync is undone.
# Trigger: a workspace has Git LFS pointers (GIT_LFS_SKIP_SMUDGE=1), and `weir sync --force` runs while the LFS store is unavailable.
# Expected: the tracked file still exists. Failure: "the checkout was undone", but every pointer is deleted, and the next `weir sync` exits
# with 0 and takes that for the user's deletion, which `git commit -a` commits.
# CONTROL=1 keeps the store available.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git lfs install --skip-repo >/dev/null || fail_setup "no Git LFS"
git init -q --bare store.git
git config --global lfs.url "file://$PWD/store.git"
git -C source lfs track '*.bin' >/dev/null
echo content >source/art.bin
commit_source first
git -C source remote add origin "$REMOTE"
git -C source lfs push --all origin >/dev/null || fail_setup "git lfs push"
git -C source push -q --no-verify origin main || fail_setup push
GIT_LFS_SKIP_SMUDGE=1 weir -q clone "$REMOTE" workspace || fail_setup clone
[ "$CONTROL" != 0 ] || mv store.git unavailable.git
cd workspace || fail_setup cd
output=$(weir sync --force 2>&1 | tail -n 1)
weir -q sync
status=$?
[ -e art.bin ] || report_wrong "art.bin is gone, and the next sync exited with $status, after: $output"
