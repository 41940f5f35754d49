#!/bin/bash
# Promise: the repository stays empty until the restore completes, and a restore can be repeated (O6).
# Trigger: a repository is restored under its old name. During the upload a user runs `weir submit` in an existing
#   workspace. That is refused with "nothing was submitted", since main does not exist yet.
# Expected: the restore succeeds, at the latest when it is repeated.
# Failure: the refused submit has committed segments. The restore fails, and the repetition is refused, although there is no ref.
# Control: nobody submits.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
head -c 8M /dev/urandom >art.psd
git add art.psd
start_lock_project
expected=$(git rev-parse HEAD)
weir admin backup create "$WORK/backup" >/dev/null || fail_setup "no backup"
weir admin repo delete game --yes >/dev/null || fail_setup "no deletion"
start_relay $((PORT + 11)) $((PORT + 1))
touch "$WORK/relay.hold"
start_process restore sh -c "weir admin --url http://127.0.0.1:$((PORT + 11)) backup restore $WORK/backup; echo \$? >$WORK/restore-status"
wait_until 30 test -e "$WORK/relay.held" || fail_setup "no upload: $(cat "$WORK/restore.log")"
commit_file notes.txt first
if ! is_control && weir submit >"$WORK/submit.log" 2>&1; then report_right "the submit was accepted"; fi
rm "$WORK/relay.hold"
wait_until 90 test -s "$WORK/restore-status" || fail_setup "the restore does not end"
[ "$(cat "$WORK/restore-status")" = 0 ] || weir admin backup restore "$WORK/backup" --repo game >"$WORK/repeat.log" 2>&1 ||
  report_wrong "submit: $(tail -1 "$WORK/submit.log"); $(git ls-remote "$REMOTE" | wc -l) refs; restore: $(cat "$WORK/restore.log"); repetition: $(cat "$WORK/repeat.log")"
[ "$(read_ref "$WEIR_URL" refs/heads/main)" = "$expected" ] || report_wrong "main is not restored"
report_right "the repository is restored"
