#!/bin/bash
# Known issue: the README describes it.
# Trigger: a machine has cloned through voter1, and then clones through voter2, which is down.
# Expected: the clone uses the other voters. Failure: it exits with 6.
# Control: the first clone also went through voter2.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file file 1
git push -q $REMOTE main
if is_control; then first_node=voter2; else first_node=voter1; fi
weir -q clone ${URL[$first_node]}/game.git $WORK/first || fail_setup "no first clone"
stop_node voter2
wait_until 20 read_ref $WEIR_URL main || fail_setup "no majority"
output=$(weir -q clone ${URL[voter2]}/game.git $WORK/second 2>&1) || report_wrong "$output"
report_right "the clone has failed over"
