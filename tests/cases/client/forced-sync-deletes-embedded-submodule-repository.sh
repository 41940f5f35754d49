#!/bin/bash
# Promise: --force moves a submodule's repository to weir-replaced-submodules instead of deleting it, and only --clean removes nested repositories.
# Trigger: a submodule that was added from an existing clone (its .git is a directory) has an unpushed branch. `weir sync --force main`,
# with no --clean, goes to a commit without that submodule. VIRTUAL=1 uses a mount.
# Expected: the unpushed commit still exists, as after `git checkout --force`. Actual: the repository is deleted, with exit code 0 and no warning.
# CONTROL=1 runs `git submodule absorbgitdirs` first.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
options=()
[ "${VIRTUAL:-0}" = 0 ] || options=(--virtual)
weir -q clone "${options[@]}" "$REMOTE" workspace || fail_setup clone
cd workspace || fail_setup cd
git checkout -qb feature
git clone -q "$REMOTE" library || fail_setup "clone of the library"
git submodule -q add "$REMOTE" library || fail_setup "submodule add"
echo work >library/work
git -C library add work
git -C library commit -qm "Unpushed work" || fail_setup commit
commit=$(git -C library rev-parse HEAD)
git commit -qam "Add the library" || fail_setup commit
[ "$CONTROL" = 0 ] || git submodule absorbgitdirs
output=$(weir sync --force main 2>&1)
status=$?
cd "$WORK" || fail_setup cd
find . -path "*/objects/${commit:0:2}/${commit:2}" | grep -q . ||
  report_wrong "the submodule's unpushed commit $commit exists nowhere after exit code $status: $output"
