#!/bin/bash
# Promise: "If the driver fails, the files that are equal in both commits and were to be written again are left as stored."
# Trigger: a submodule has Git LFS pointers (GIT_LFS_SKIP_SMUDGE=1), and `weir sync --force` runs while the LFS store is unavailable.
# Expected: the pointer still exists. Failure: every pointer is deleted, and each later unforced sync exits with 3.
# CONTROL=1 keeps the store available.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git lfs install --skip-repo >/dev/null || fail_setup "no Git LFS"
git init -q --bare store.git
git config --global lfs.url "file://$PWD/store.git"
git init -q library
git -C library lfs track '*.bin' >/dev/null
echo content >library/art.bin
git -C library add -A && git -C library commit -qm first || fail_setup commit
git -C library remote add origin "$REMOTE"
git -C library lfs push --all origin >/dev/null || fail_setup "git lfs push"
git -C source config -f .gitmodules submodule.library.path library
git -C source config -f .gitmodules submodule.library.url "$REMOTE"
git -C source update-index --add --cacheinfo "160000,$(git -C library rev-parse HEAD),library" .gitmodules
git -C source commit -qm library || fail_setup commit
push_source
git -C library push -q --no-verify origin main:library || fail_setup push
GIT_LFS_SKIP_SMUDGE=1 weir -q clone --recurse-submodules "$REMOTE" workspace || fail_setup clone
[ "$CONTROL" != 0 ] || mv store.git unavailable.git
output=$(weir -C workspace sync --force --recurse-submodules 2>&1 | tail -n 1)
[ -e workspace/library/art.bin ] || report_wrong "library/art.bin is gone after: $output"
