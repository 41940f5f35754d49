#!/usr/bin/env bash
# Known issue: N29.
# Promises: C24 (five voters tolerate the loss of two; a rebooted node catches up with no operator), C25, B4, B5.
# Trigger: five voters. One reboots, and fails for good just after it has begun to rejoin. Later a second voter reboots.
# Expected: the second voter rejoins through the three healthy ones, as it does when the first voter is simply down.
# Failure: the first voter's etcd learner stays, and replace_etcd_member refuses a second learner. The rebooted voter serves nothing
#   until an operator acts, and one more restart of any healthy voter stops the cluster while four voters have intact disks.
# CONTROL=1: the first voter fails after it has rejoined.
source "$(dirname "$0")/lib.sh"
start_cluster 5 0
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
reboot_node() { # The log advances meanwhile, and the continuity marker is lost as in a reboot.
  stop_process $1
  rm -rf $WORK/cluster/$1/runtime
  wait_until 20 git push -q $REMOTE main:refs/heads/during-$1 || fail_setup "no push while $1 is down"
  start_node $1
}
reboot_node voter5
timeout 30 grep -q -m1 'joining etcd as a new member' <(tail --pid=$$ -s .005 -f $WORK/voter5.log) || fail_setup "voter5 was not replaced"
is_control && { wait_until 30 is_healthy || fail_setup "voter5 did not rejoin"; }
stop_process voter5
sleep 3
is_control || ! grep -q 'promoted the etcd member of voter voter5' $WORK/voter?.log || fail_setup "voter5 was promoted before it failed"
reboot_node voter4
wait_until 90 is_ready voter4 && exit 0
tail -1 $WORK/voter4.log
stop_process voter3
timeout 30 git push -q $REMOTE main:refs/heads/last 2>/dev/null || echo "with voter3 stopped too, the three running voters accept no push"
report_wrong "90 s after its reboot voter4 has not rejoined, although three of five voters are healthy"
