#!/usr/bin/env bash
# Known issue: KS12.
# Known bug KS12. Promises: B3 (a client never sees a ref go backwards), C6, C7, G11.
# Trigger: default settings, no crash and no pause. The leader's incoming link is congested: packets from one voter arrive 120 ms
#   late, and from the other 540 ms. Weir hands the leadership over by itself. The link then stalls for about 60 ms, while a client
#   creates a tag on the new leader, sees it there, and then lists the refs on the former leader. (Without the stall it takes
#   about 50 handovers.) The script repeats this for up to 150 s. Needs /dev/net/tun.
# Expected: the former leader lists the tag, waits, or answers 503.
# Failure: it answers 200 without the tag. etcd takes a late acknowledgement of a repeated ReadIndex request for a new one, and
#   StaleReadGuard trusts that read, because a handover needs less than an election timeout.
# CONTROL=1: both delays are 120 ms. The leadership is still handed over, but etcd repeats no ReadIndex request.
source "$(dirname "$0")/lib.sh"
# Short syncs let the push end before the former leader has heard of the election.
mkdir $WORK/cluster
mount -t tmpfs -o size=1g tmpfs $WORK/cluster || fail_setup "no tmpfs"
start_cluster 3 0
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
is_control && delay_arguments="100 0.12 0.12" || delay_arguments="150 0.12 0.54"
python3 $CASES/delay_leader_and_read.py $WORK $(git rev-parse main) $delay_arguments ${PID[voter1.namespace]} ${PID[voter2.namespace]} ${PID[voter3.namespace]}
case $? in
  0) ;;
  3) report_wrong "the former leader listed the refs without a tag that was acknowledged, and listed by another voter, before that read began" ;;
  *) fail_setup "delay_leader_and_read.py failed" ;;
esac
