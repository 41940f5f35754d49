#!/usr/bin/env bash
# Promise: docs/users/watch.md: "Updates of other refs do not count, so the position of an idle branch stays valid".
# Trigger: a watch of HEAD is stopped. The default branch changes from main to next, which stays idle. main, now another ref,
#   is updated, and that update passes the retention period.
# Expected: the resumed watch prints the next update of next, since it has missed nothing.
# Failure: it exits with 5. has_missed_changes() ignores the end of the former branch's period.
# CONTROL=1: another branch than main is updated.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
start_loopback_tls_cluster 1
stop_voters 1
sed -i "1i retention = '4s'" "$(get_config 1)"
start_voters 1
wait_until 30 read_main 1 || fail_setup "no restart"
remote=$(get_remote 1)
git push -q "$remote" main:next main:other || fail_setup "no branches"
timeout 3 weir watch --url "$remote" --position-file "$WORK/position" HEAD
[ -s "$WORK/position" ] || fail_setup "no position"
weir admin repo set-default-branch game next >/dev/null || fail_setup "no new default branch"
git commit -q --allow-empty -m second
is_control && branch=other || branch=main
git push -q "$remote" "HEAD:$branch" || fail_setup "no push"
sleep 25
git push -q "$remote" HEAD:next || fail_setup "no push"
timeout 10 weir watch --url "$remote" --position-file "$WORK/position" --count 1 HEAD
[ $? != 5 ] || report_wrong "the watch of HEAD exits with 5, although no update of a default branch has expired"
