#!/bin/bash
# Promise: a force-push or a restoration that undoes the merge of an edit branch protects that branch again.
# Trigger: ada's edit branch art is submitted to main as a replay, and reverted. One restoration drops the replay and the revert.
# Expected: bob is refused the lock, since art is unmerged again. Failure: it is granted.
# Control: there is no revert.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd && git switch -qc art && commit_file hero.psd v2 && git push -q origin art || fail_setup "no edit branch"
(cd "$WORK/bob" && commit_file other 1 && git push -q origin main) || fail_setup "main has not moved"
base=$(git -C "$WORK/bob" rev-parse HEAD)
git push -q -o unlock origin art:refs/submit/main 2>"$WORK/push.log" || fail_setup "no submit"
cd "$WORK/bob" || exit 2
weir -q sync || fail_setup "no sync"
change_id=$(weir admin ref log game main -n 1 | awk 'END { print $1 }')
is_control || { git revert --no-edit HEAD >/dev/null && git push -q origin main; } || fail_setup "no revert"
weir admin ref restore game main --change "$change_id" >/dev/null && git fetch -q && git reset -q --hard origin/main || fail_setup "no restoration"
[ "$(git rev-parse HEAD)" = "$base" ] || fail_setup "main is not at the commit before the replay"
! weir lock hero.psd >"$WORK/lock.log" 2>&1 || report_wrong "the lock is granted without the edit on art"
grep -q art "$WORK/lock.log" || fail_setup "$(cat "$WORK/lock.log")"
report_right "the lock is refused"
