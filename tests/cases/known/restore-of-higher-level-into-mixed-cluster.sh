#!/bin/bash
# Promise: until every member supports a format level, the state uses none of its records, and backups of that level are refused.
# Trigger: a backup of a cluster at format level 5, with a record of a replay, is restored through the upgraded voter of a cluster that a voter of 0.4.0 holds at level 4.
# Expected: it is refused, as the voter of 0.4.0 refuses it.
# Failure: it succeeds, so both releases apply log entries to tables that only one of them knows.
# Control: the restore goes through the voter of 0.4.0.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/lib.sh"
start_cluster 1
commit_file base 1 && git branch fix && commit_file other 1 && git push -q "$REMOTE" main &&
  git switch -q fix && commit_file fix.c 1 && git push -q "$REMOTE" fix:refs/submit/main 2>"$WORK/push.log" || fail_setup "no replay"
weir admin backup create "$WORK/backup" >/dev/null || fail_setup "no backup"
for index in 2 3; do configure_voter "$index" '2 3'; done
SERVER_PROGRAM=$FOURTH_RELEASE_BIN/weir-server start_node voter2 voter3
wait_until 60 is_healthy "${URL[voter2]}" || fail_setup "no cluster of 0.4.0"
stop_node voter3
start_node voter3
wait_until 60 is_healthy "${URL[voter3]}" || fail_setup "voter3 was not upgraded"
is_control && node=voter2 || node=voter3
weir admin --url "${URL[$node]}" backup restore "$WORK/backup" >"$WORK/restore.log" 2>&1 || report_right "refused: $(cat "$WORK/restore.log")"
report_wrong "a backup of level 5 was restored at $(weir admin --url "${URL[voter3]}" status | grep 'Format level')"
