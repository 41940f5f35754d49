#!/bin/bash
# Trigger: the output directory is lib/out, and the new commit adds the submodule lib.
# Expected: the sync checks out the submodule. Failure: it exits with 3 after HEAD has moved.
# CONTROL=1 uses the output directory out.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no library"
commit_file readme text
git push -q "$WEIR_URL/library.git" main && git push -q "$REMOTE" main || fail_setup "no first commit"
is_control && output_directory=out || output_directory=lib/out
weir -q clone --virtual --recurse-submodules --output-directory $output_directory "$REMOTE" "$WORK/workspace" || fail_setup "no mount"
git submodule -q add "$WEIR_URL/library.git" lib && git commit -qm submodule && git push -q "$REMOTE" main || fail_setup "no submodule"
cd "$WORK/workspace" || fail_setup "no workspace"
output=$(weir -q sync --recurse-submodules 2>&1) || report_wrong "the sync exited with $?: $output"
[ -e lib/readme ] || report_wrong "lib/readme is absent"
report_right "the submodule is checked out"
