#!/bin/bash
# Known issue: the voter cannot tell the large files of a push that it will refuse from those of a first push.
# Promise: an interrupted restore can be repeated, and a refused push changes nothing.
# Trigger: weir pushes a large file to the empty target of a restore. That is refused, by a rule that is then removed.
# Expected: the restore succeeds. Failure: it is refused, since the upload has committed segments.
# Control: nobody pushes.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
head -c 8M /dev/urandom >art.psd
git add art.psd
start_lock_project
weir admin backup create "$WORK/backup" >/dev/null || fail_setup "no backup"
{ weir admin repo delete game --yes && weir admin repo create game; } >/dev/null || fail_setup "no empty target"
commit_file notes.txt first
run_rule() { weir admin rule "$1" game "${@:2}" >/dev/null || fail_setup "rule $* failed"; }
if ! is_control; then
  run_rule set max-file-size 1MiB
  weir push >"$WORK/push.log" 2>&1
  run_rule remove max-file-size
  grep -q art.psd "$WORK/push.log" || fail_setup "no refusal: $(cat "$WORK/push.log")"
fi
output=$(weir admin backup restore "$WORK/backup" 2>&1) || report_wrong "$output"
report_right "the repository is restored"
