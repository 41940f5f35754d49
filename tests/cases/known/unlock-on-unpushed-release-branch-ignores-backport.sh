#!/bin/bash
# Promise: L8, `weir unlock` exits with 3 if a local branch has an unsubmitted edit of the file.
# Trigger: ada creates release/2, which has its own lock scope, from an earlier commit of main. Before its first push she locks
#   hero.psd there, cherry-picks main's version, and unlocks on that same branch.
# Expected: exit code 3. Failure: the lock is released, since the default branch stands in although it is another scope.
#   bob then creates release/2 with his own edit, and ada's backport conflicts.
# CONTROL=1 pushes release/2 before the lock.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir admin rule set game lock-scope 'release/*' >/dev/null 2>&1 || fail_setup "no scope"
commit_file hero.psd v2 && git push -q origin main && git switch -qc release/2 main~ || fail_setup "no branch"
! is_control || git push -q origin release/2 || fail_setup "no push"
weir -q lock hero.psd >/dev/null && git cherry-pick -x main >/dev/null || fail_setup "no lock or no backport"
output=$(weir unlock hero.psd 2>&1)
exit_code=$?
[ $exit_code = 3 ] && report_right "the unlock was refused"
[ $exit_code = 0 ] || fail_setup "the unlock exited with $exit_code: $output"
(cd "$WORK/bob" && git switch -qc release/2 && weir -q lock hero.psd && commit_file hero.psd bob && git push -q origin release/2) >/dev/null || fail_setup "bob cannot edit"
report_wrong "'$output' beside an unpushed edit on the current branch; bob has since pushed his own edit to release/2"
