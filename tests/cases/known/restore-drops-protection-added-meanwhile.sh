#!/bin/bash
# Promise: a restore never overwrites (O6), and refuses a target with "rules or protected refs of its own" (docs/operators/backup.md).
# Trigger: while a restore uploads its segments, the operator protects a branch of the target, and that is acknowledged.
# Expected: the protection is refused, or it holds after the restore, or the restore is refused.
# Failure: the restore exits with 0 and erases the protection, so a user deletes the branch. Only the client checks, before the upload.
# Control: the branch is protected after the restore.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
head -c 8M /dev/urandom >art.psd
git add art.psd
start_lock_project
git push -q origin main:release || fail_setup "no branch"
weir admin backup create "$WORK/backup" >/dev/null || fail_setup "no backup"
weir admin repo delete game --yes >/dev/null || fail_setup "no deletion"
start_relay $((PORT + 11)) $((PORT + 1))
touch "$WORK/relay.hold"
start_process restore sh -c "weir admin --url http://127.0.0.1:$((PORT + 11)) backup restore $WORK/backup; echo \$? >$WORK/restore-status"
wait_until 30 test -e "$WORK/relay.held" || fail_setup "no upload: $(cat "$WORK/restore.log")"
finish_restore() {
  rm -f "$WORK/relay.hold"
  wait_until 60 test -s "$WORK/restore-status" || fail_setup "the restore does not end"
  [ "$(cat "$WORK/restore-status")" = 0 ] || report_right "the restore is refused: $(cat "$WORK/restore.log")"
}
! is_control || finish_restore
weir admin ref protect game refs/heads/release >"$WORK/protect.log" 2>&1 || report_right "the protection is refused: $(cat "$WORK/protect.log")"
finish_restore
! push_commit "$WEIR_URL" :release || report_wrong "the protected branch was deleted; protections: $(weir admin ref protections game | xargs)"
report_right "the protection holds"
