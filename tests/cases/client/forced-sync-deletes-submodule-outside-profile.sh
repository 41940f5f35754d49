#!/bin/bash
# Promise: a populated submodule outside the profile "stays and is updated, until --clean removes it".
# Trigger: the profile is narrowed, which keeps the submodule. `weir sync --force main` follows, with no --clean. VIRTUAL=1 uses a mount.
# Expected: the submodule and its untracked file stay. Actual: the directory is deleted, with exit code 0 and no warning.
# CONTROL=1 keeps the submodule in the profile.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
git config --global protocol.file.allow always
start_dev_cluster 1
git init -q library
git -C library commit -q --allow-empty -m first
mkdir source/code
echo 1 >source/code/file
git -C source submodule -q add "$WORK/library" external/library || fail_setup "submodule add"
commit_source first
push_source
options=()
[ "${VIRTUAL:-0}" = 0 ] || options=(--virtual)
weir -q clone "${options[@]}" --recurse-submodules "$REMOTE" workspace || fail_setup clone
echo code >profile
[ "$CONTROL" = 0 ] || echo external >>profile
cd workspace || fail_setup cd
echo work >external/library/notes
weir -q sync --sparse-file ../profile || fail_setup "narrowing of the profile"
[ -e external/library/notes ] || report_wrong "the unforced sync deleted the untracked file"
weir -q sync --force main
status=$?
[ -e external/library/notes ] || report_wrong "the submodule and its untracked file are deleted, with exit code $status"
