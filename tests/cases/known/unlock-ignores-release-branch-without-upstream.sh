#!/bin/bash
# Promise: a submit that unlocks is refused if an unpushed commit on any branch edits the file. The only exception
#          is a branch "whose upstream is in a scope that the push does not touch".
# Trigger: ada has locked a file on main and in the scope release. `git switch -c hotfix` on release creates a branch
#          with no upstream, where she commits an edit. She then submits another edit to release with --unlock.
# Expected: exit code 3, and the lock of release stays.
# Failure: the lock is released with no warning, bob takes it, and the edit on hotfix is still unpushed.
# CONTROL=1 omits the lock on main.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
git push -q origin main:release && weir admin rule set game lock-scope release >/dev/null || fail_setup "no scope"
is_control || weir -q lock hero.psd >/dev/null || fail_setup "no lock on main"
git switch -q release && weir -q lock hero.psd >/dev/null || fail_setup "no lock on release"
git switch -qc hotfix && commit_file hero.psd unpushed || fail_setup "no commit on hotfix"
git switch -q release && commit_file hero.psd v2 || fail_setup "no commit on release"
output=$(weir submit --unlock 2>&1)
exit_code=$?
[ $exit_code = 0 ] || [ $exit_code = 3 ] || fail_setup "the submit exited with $exit_code: $output"
weir -q -C "$WORK/bob" sync release || fail_setup "no sync"
if weir -q -C "$WORK/bob" lock hero.psd >/dev/null 2>&1; then
  report_wrong "bob has the lock of release, although hotfix has an unpushed edit; the submit exited with $exit_code: $output"
fi
report_right "the lock stays"
