#!/bin/bash
# Known issue: the voter cannot tell the large files of a submit from those of a first push.
# Promise: an interrupted restore can be repeated, and a refused submit changes nothing.
# Trigger: weir 0.4.0 submits a large file to the empty target of a restore. That is refused, since main does not exist.
# Expected: the restore succeeds. Failure: it is refused, since the upload has committed segments.
# Control: nobody submits.
. "$(dirname "$0")/lib.sh"
start_cluster 1
head -c 8M /dev/urandom >art.psd
git add art.psd
start_lock_project
weir admin backup create "$WORK/backup" >/dev/null || fail_setup "no backup"
{ weir admin repo delete game --yes && weir admin repo create game; } >/dev/null || fail_setup "no empty target"
commit_file notes.txt first
if ! is_control; then
  PATH=$FOURTH_RELEASE_BIN:$PATH weir submit >"$WORK/submit.log" 2>&1
  grep -q "does not exist" "$WORK/submit.log" || fail_setup "no refusal: $(cat "$WORK/submit.log")"
fi
output=$(weir admin backup restore "$WORK/backup" 2>&1) || report_wrong "$output"
report_right "the repository is restored"
