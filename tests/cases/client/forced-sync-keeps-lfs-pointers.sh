#!/bin/bash
# Promise: `sync --force --clean --clean-ignored` gives the files of a fresh clone, whatever the last job left. Needs git-lfs.
# Trigger: the last job ran with GIT_LFS_SKIP_SMUDGE=1, and this one does not.
# Expected: hero.psd has its content. Actual: it stays a pointer, and both the sync and `weir verify --clean` exit with 0.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git lfs install --skip-repo >/dev/null || fail_setup "git-lfs is absent"
git init -q --bare lfs.git
git config --global lfs.url "file://$WORK/lfs.git"
echo '*.psd filter=lfs diff=lfs merge=lfs -text' >source/.gitattributes
echo content >source/hero.psd
commit_source first
git -C source remote add origin "$REMOTE"
git -C source push -q origin main >/dev/null || fail_setup push
GIT_LFS_SKIP_SMUDGE=$((1 - CONTROL)) weir -q clone "$REMOTE" workspace || fail_setup clone
weir -q clone "$REMOTE" fresh || fail_setup clone
cmp -s source/hero.psd fresh/hero.psd || fail_setup "a fresh clone lacks the content"
cd workspace || fail_setup cd
weir -q sync --force --clean --clean-ignored main || exit 0
weir -q verify --clean >/dev/null
status=$?
cmp -s ../fresh/hero.psd hero.psd || report_wrong "hero.psd is '$(head -n 1 hero.psd)', and verify --clean exited with $status"
