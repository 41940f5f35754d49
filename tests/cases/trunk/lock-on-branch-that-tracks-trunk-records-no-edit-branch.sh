#!/bin/bash
# Promise (L6, docs/users/locks.md): a branch becomes an edit branch when the owner "takes the lock on it while its version is newer than the trunk's".
# Trigger: no fault. ada creates topic from origin/main, so its upstream is main. She pushes an edit to topic, locks the file there, and later unlocks it.
# Expected: bob, at main, is refused the lock, since topic has a newer version.
# Actual: he gets it. `weir lock` names only the upstream, so the server records no edit branch.
# Control: topic has no upstream.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir bob ada
use_identity ada
run_step git switch -c topic origin/main
! is_control || run_step git branch --unset-upstream
commit_file art/hero.psd v1
run_step git push origin topic
run_step weir lock art/hero.psd
run_step weir unlock art/hero.psd
use_identity bob
weir lock art/hero.psd >"$WORK/lock.log" 2>&1 && report_wrong "bob has locked $(cat art/hero.psd), although topic has $(read_remote_file topic art/hero.psd)"
grep -q "lacks the latest edit" "$WORK/lock.log" || fail_setup "unexpected refusal: $(cat "$WORK/lock.log")"
echo "OK: the lock was refused"
