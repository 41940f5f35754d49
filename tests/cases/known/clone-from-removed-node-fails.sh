#!/bin/bash
# Known issue: the README describes it.
# Trigger: a machine has cloned through voter3, which is then removed, and clones from that URL again.
# Expected: the clone uses the remembered voters. Failure: it exits with 6.
# Control: voter3 is only stopped.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file file 1
git push -q $REMOTE main
weir -q clone ${URL[voter3]}/game.git $WORK/first || fail_setup "no first clone"
stop_node voter3
is_control || wait_until 30 weir admin member remove voter3 || fail_setup "no removal"
wait_until 20 read_ref $WEIR_URL main || fail_setup "no majority"
output=$(weir -q clone ${URL[voter3]}/game.git $WORK/second 2>&1) || report_wrong "$output"
report_right "the clone has failed over"
