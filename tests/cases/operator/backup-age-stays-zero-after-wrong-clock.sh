#!/usr/bin/env bash
# Promise: the status and weir_backup_age_seconds show the age of the newest backup; wrong clocks give no wrong answer.
# Trigger: the clock of the node that serves one backup is a year ahead. The clock is corrected, and another backup is taken.
# Expected: the age is that of the second backup. Failure: the record only ever increases, so for a year the metric is negative and the
#   status says "0.0 hours ago". The alert WeirBackupIsOld cannot fire when backups stop.
# CONTROL=1: the clock is right. Needs libfaketime.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
library=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1 | head -1)
[ -n "$library" ] || fail_setup "no libfaketime"
start_named_nodes "a b c" ""
create_repository game
restart_node() {
  stop_node $1
  start_node $1
  wait_until 40 is_ready $1 || fail_setup "no restart"
}
[ $CONTROL = 1 ] || SERVER_PROGRAM="env LD_PRELOAD=$library FAKETIME=+365d FAKETIME_DONT_FAKE_MONOTONIC=1 weir-server" restart_node a
weir admin backup create $WORK/backup >/dev/null || fail_setup "first backup failed"
restart_node a
weir admin backup create $WORK/backup >/dev/null || fail_setup "second backup failed"
sleep 5
age=$(curl -s ${URL[b]}/metrics | awk '/^weir_backup_age_seconds/ {printf "%d", $2}')
((age >= 4 && age < 120)) || report_wrong "5 s after a backup, weir_backup_age_seconds is $age; $(weir admin status | grep 'Last backup')"
