#!/bin/bash
# Promise: an edit branch ends when the trunk includes its version. "A later revert does not bring it back", only an update that undoes the merge.
# Trigger: ada's edit branch art is submitted to main as a replay, and reverted. bob pushes another edit, which `weir admin ref restore` undoes.
#   The replay and its revert stay on main.
# Expected: bob, whose HEAD is the trunk, is granted the lock, as he was at the same commit before.
# Failure: it is refused, and tells him to merge the reverted branch.
# Control: bob reverts his edit, in place of the restoration.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd && git switch -qc art && commit_file hero.psd v2 && git push -q origin art || fail_setup "no edit branch"
(cd "$WORK/bob" && commit_file other 1 && git push -q origin main) || fail_setup "main has not moved"
git push -q -o unlock origin art:refs/submit/main 2>"$WORK/push.log" || fail_setup "no submit"
cd "$WORK/bob" || exit 2
weir -q sync && git revert --no-edit HEAD >/dev/null && git push -q origin main || fail_setup "no revert"
weir -q lock hero.psd && commit_file hero.psd v3 && git push -q -o unlock origin main || fail_setup "no edit after the revert"
if is_control; then
  git revert --no-edit HEAD >/dev/null && git push -q origin main || fail_setup "no second revert"
else
  weir admin ref restore game main >/dev/null && git fetch -q && git reset -q --hard origin/main || fail_setup "no restoration"
fi
weir lock hero.psd >"$WORK/lock.log" 2>&1 || report_wrong "$(tr '\n' ' ' <"$WORK/lock.log")"
report_right "the lock is granted"
