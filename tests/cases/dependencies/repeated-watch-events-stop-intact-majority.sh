#!/bin/bash
# Promise: three voters tolerate the loss of one; a member is replaced only if it is damaged or was removed.
# Trigger: with retained_log_entries = 20000, voter3 is partitioned while the others append 10,500 log entries, so that its
#   etcd needs a Raft snapshot. Voter2 dies, and the partition ends.
# Expected: voter3 catches up, and forms a quorum with voter1.
# Failure: etcd 3.4.23 repeats a watch's old events after a snapshot (etcd-io/etcd#15275). Voter3 reports a gap in the log
#   and damaged data, stops its intact member, and waits for voter2. The cluster refuses pushes and ref reads.
# CONTROL=1 appends 1,000 entries, which needs no snapshot.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
create_named_machines 3
configure_tls_cluster 10.9.0.{1,2,3}
for name in "${!URL[@]}"; do
  sed -i "1i retained_log_entries = ${RETAINED_ENTRY_COUNT:-20000}" $WORK/cluster/$name/node.toml
  start_tls_node $name
done
create_tls_repository
commit_random_file first 1000
git push -q $REMOTE main || fail_setup "the first push failed"
sleep 1
ip link set voter3 nomaster
sleep 8
is_control && entry_count=1000 || entry_count=10500
timeout 450 python3 $HELPERS/append_entries.py ${URL[voter1]} $entry_count || fail_setup "cannot append $entry_count entries"
sleep 2
kill_process voter2
ip link set voter3 master bridge0
sleep 20
wait_until 30 git push -q $REMOTE main:refs/heads/topic && exit 0
cat $WORK/voter3.log
report_wrong "two intact, connected voters of three refuse pushes for over 50 s"
