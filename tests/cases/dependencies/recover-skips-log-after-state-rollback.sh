#!/bin/bash
# Promises: a recovery gives every entry of that voter's log, and damage never changes an answer.
# Trigger: voter3 rejoins after a reboot, by a Raft snapshot. A push is acknowledged. One bit flips in the first record
#   of voter3's RocksDB write-ahead log, and the other voters are lost. The operator runs `weir-server recover`.
# Expected: the recovered cluster has the push, which is in voter3's etcd log, or `recover` reports the damage.
# Failure: RocksDB's default recovery mode drops that record and all later ones with no error. etcd's write-ahead log starts
#   after the resulting position, so `recover` replays nothing, reports no damage, and the push is lost.
# CONTROL=1 flips no bit.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
REF_TIMEOUT_SECONDS=20
start_cluster 3 0
commit_random_file first 1000
git push -q $REMOTE main || fail_setup "the first push failed"
timeout 450 python3 $HELPERS/append_entries.py ${URL[voter1]} 5100 || fail_setup "cannot append the entries"
sleep 2
stop_node voter3
rm -r $WORK/voter3.run
wait_until 20 is_ready voter1
git push -q $REMOTE main:refs/heads/other || fail_setup "the push during the reboot failed"
start_node voter3
wait_until 60 is_healthy || fail_setup "voter3 did not rejoin"
commit_random_file second 1000
git push -q $REMOTE main || fail_setup "the second push failed"
sleep 3
wait_until 20 is_healthy
kill_process voter1 voter2 voter3
is_control || python3 -c 'import sys
with open(sys.argv[1], "r+b") as file:
    file.seek(40); byte = file.read(1)[0]; file.seek(40); file.write(bytes([byte ^ 16]))' "$(ls $WORK/voter3/state/*.log | head -1)"
weir-server recover --config $WORK/voter3.toml --accept-data-loss --replace >$WORK/recover.log 2>&1 || {
  cat $WORK/recover.log
  exit 0
}
head -3 $WORK/recover.log
grep -qi damage $WORK/recover.log && exit 0
start_node voter3
wait_until 40 is_ready voter3 || fail_setup "the recovered voter is not ready"
[ "$(get_ref voter3 main)" = "$(git rev-parse main)" ] || report_wrong "recover dropped an acknowledged push that is in the voter's etcd log, and reported no damage"
