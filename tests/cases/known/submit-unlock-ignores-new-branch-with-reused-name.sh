#!/bin/bash
# Promise: L8, a submit that unlocks is refused if an unpushed commit edits the file. "A branch that has no upstream and
#   was never pushed is in no scope."
# Trigger: an earlier branch hotfix of ada was pushed, fast-forwarded into release and deleted locally. She has locks on main and
#   release, creates a new hotfix from release with an unpushed edit, and submits another edit to release with --unlock.
# Expected: exit code 3. Failure: the lock of release is released, since the new branch starts at a value that was pushed.
# CONTROL=1 gives the new branch another name.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
git push -q origin main:release && weir admin rule set game lock-scope release >/dev/null || fail_setup "no scope"
git switch -q release && git switch -qc hotfix && commit_file notes.txt fix && git push -q origin hotfix || fail_setup "no first hotfix"
git switch -q release && git merge -q hotfix && git push -q origin release && git branch -qd hotfix || fail_setup "no merge"
weir -q lock hero.psd >/dev/null && git switch -q main && weir -q lock hero.psd >/dev/null || fail_setup "no locks"
is_control && branch=hotfix2 || branch=hotfix
git switch -q release && git switch -qc $branch && commit_file hero.psd unpushed || fail_setup "no commit on $branch"
git switch -q release && commit_file hero.psd v2 || fail_setup "no commit on release"
output=$(weir submit --unlock 2>&1)
exit_code=$?
[ $exit_code = 3 ] && report_right "the submit was refused"
[ $exit_code = 0 ] || fail_setup "the submit exited with $exit_code: $output"
weir -q -C "$WORK/bob" sync release && weir -q -C "$WORK/bob" lock hero.psd >/dev/null || report_right "the lock stays"
report_wrong "bob has the lock of release, although $branch has an unpushed edit"
