#!/bin/bash
# Promise: `weir sync --force --clean` keeps the files of an output directory.
# Trigger: the output directory is lib/out, and the new commit removes the submodule lib.
# Expected: lib/out keeps its file. Failure: the forced switch removes lib whole, and the sync creates an empty lib/out.
# CONTROL=1 keeps the submodule.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no library"
commit_file readme text
git push -q "$WEIR_URL/library.git" main && git submodule -q add "$WEIR_URL/library.git" lib && git commit -qm submodule &&
  git push -q "$REMOTE" main || fail_setup "no submodule"
weir -q clone --virtual --recurse-submodules --output-directory lib/out "$REMOTE" "$WORK/workspace" || fail_setup "no mount"
is_control || git rm -q lib
commit_file readme new && git push -q "$REMOTE" main || fail_setup "no second commit"
cd "$WORK/workspace" && echo output >lib/out/main.o || fail_setup "no output"
weir -q sync --force --clean --recurse-submodules || fail_setup "no sync"
[ -e lib/out/main.o ] || report_wrong "the sync has deleted lib/out/main.o"
report_right "the output is kept"
