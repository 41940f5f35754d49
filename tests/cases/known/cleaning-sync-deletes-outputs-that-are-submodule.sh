#!/bin/bash
# Trigger: the output directory is the submodule lib itself.
# Expected: `weir sync --force --clean` keeps its untracked file. Failure: the submodule's clean deletes it.
# CONTROL=1 uses the output directory lib/out.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no library"
commit_file readme text
git push -q "$WEIR_URL/library.git" main && git submodule -q add "$WEIR_URL/library.git" lib && git commit -qm submodule &&
  git push -q "$REMOTE" main || fail_setup "no submodule"
is_control && output_directory=lib/out || output_directory=lib
weir -q clone --virtual --recurse-submodules --output-directory $output_directory "$REMOTE" "$WORK/workspace" || fail_setup "no mount"
cd "$WORK/workspace" && echo output >$output_directory/main.o || fail_setup "no output"
weir -q sync --force --clean --recurse-submodules || fail_setup "no sync"
[ -e $output_directory/main.o ] || report_wrong "the sync has deleted $output_directory/main.o"
report_right "the output is kept"
