#!/bin/bash
# Promise: a locked file has one owner, and only that owner can change it (L1). A restore never overwrites (O6).
# Trigger: a repository is restored under its old name. While the segments are uploaded, which takes hours at full size,
#   ada runs `weir lock` in her existing workspace, and gets the lock.
# Expected: the lock is refused, or it holds after the restore, or the restore is refused.
# Failure: the restore exits with 0 and erases the lock. bob then locks the same file and lands an edit.
# Control: ada locks the file after the restore.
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
weir lock hero.psd >"$WORK/lock.log" 2>&1 || report_right "the lock is refused: $(cat "$WORK/lock.log")"
finish_restore
cd "$WORK/bob" || exit 2
if weir lock hero.psd && commit_file hero.psd bob && weir submit; then
  report_wrong "ada was told '$(cat "$WORK/lock.log")', and bob has locked and changed the same file"
fi
report_right "ada keeps the lock"
