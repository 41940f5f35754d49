#!/bin/bash
# Promise: "Administrators are checked too".
# Trigger: ada holds a lock and has pushed v2 to main. An administrator runs `weir admin ref restore game main`.
# Expected: it is refused and names the lock, or the lock is broken explicitly.
# Failure: main goes back to the superseded v1, with no warning, and ada still holds the lock.
# Control: the same update by an administrator's force-push.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir admin ref unprotect game HEAD >/dev/null || fail_setup "main stays protected"
weir -q lock hero.psd && commit_file hero.psd v2 && git push -q origin main || fail_setup "no edit"
if is_control; then git -C $WORK/source push -f $REMOTE main; else weir admin ref restore game main; fi >$WORK/update.log 2>&1
weir -q fetch
[ "$(git show origin/main:hero.psd)" = v1 ] && is_locked hero.psd || report_right "$(grep -m1 -i lock $WORK/update.log)"
report_wrong "ada holds the lock, and main went back from v2 to v1: $(tr '\n' ' ' <$WORK/update.log)"
