#!/bin/bash
# Promise: crashes lose nothing acknowledged. No disk is damaged.
# Trigger: etcd's NOSPACE alarm refuses the appends of a push until it times out, and etcd takes its periodic Raft snapshot during
#   the alarm. The alarm is cleared, a second push to the ref is acknowledged, and the voters crash at once. All start again.
# Expected: the ref has the acknowledged value, or the voters refuse.
# Failure: two members replay the refused appends, so the acknowledged update fails its compare-and-swap in the replay.
#   They agree with each other, so the third voter's member, which is right, is replaced.
# The crash must precede etcd's next commit of its database, which comes every 100 ms, or else the race is missed.
# CONTROL=1: the crash comes 1 s after the acknowledgement.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
REF_TIMEOUT_SECONDS=20
read_etcd_status() { curl -s -d '{}' http://127.0.0.1:$((PORT + 40 + ${1#voter}))/v3/maintenance/status | grep -oP "\"$2\":\"?\\K[^\",]+"; } # NODE FIELD
# The deletion of an absent key is a Raft entry that changes no data, and that an alarm does not refuse.
add_raft_entries() { curl -s -m 5 -d '{"key": "YWJzZW50"}' "http://127.0.0.1:$((PORT + 40 + ${1#voter}))/v3/kv/deleterange?n=[1-30]" >/dev/null; } # NODE
restart_with_quota() { stop_node $1 && echo "etcd.quota = '$2'" >>$WORK/$1.toml && start_node $1; } # NODE QUOTA
has_raft_index() { (($(read_etcd_status $leader raftIndex) >= $1)); } # MIN_INDEX
has_raft_snapshot() { compgen -G "$WORK/$leader/etcd/member/snap/*.snap" >/dev/null; }
report_missed_race() {
  echo "The race was missed: $*"
  exit 0
}
start_cluster 3 0
leader=$(get_leader)
for name in voter1 voter2 voter3; do [ $name = $leader ] || followers+=("$name"); done
writer=${followers[0]} full=${followers[1]}
commit_random_file first 1000
git push -q $REMOTE main main:refs/heads/topic "$(create_commit main refused):refs/heads/next" "$(create_commit main acknowledged):refs/heads/other" || fail_setup "the first push failed"
weir admin repo create tags >/dev/null
long_name=$(printf '%0240d' 0) base=$(git rev-parse main)
for index in {1..6000}; do echo "$base refs/tags/$long_name/$long_name/$long_name/$index"; done >.git/packed-refs
git push -q ${URL[$leader]}/tags.git 'refs/tags/*:refs/tags/*' || fail_setup "the push of the tags failed"
rm .git/packed-refs
until has_raft_index 4100; do
  for name in voter1 voter2 voter3; do add_raft_entries $name & done
  wait
done
# The database has 4.5 MiB. With under 1/16 of its quota free, the writer proposes appends but does not clear the alarm.
restart_with_quota $writer 4780KiB
wait_until 30 is_healthy && wait_until 10 grep -q defragmenting $WORK/$writer.log || fail_setup "$writer did not restart"
[ "$(get_leader)" = $leader ] || report_missed_race "the leader has changed"
kill -STOP ${PID[$leader]}
restart_with_quota $full 4MiB
wait_until 20 get_ref $full main
start_process appender python3 $HELPERS/append_entries.py ${URL[$full]} 1
wait_until 10 read_etcd_status $writer errors || report_missed_race "no alarm"
has_raft_index 4750 && report_missed_race "the alarm came too late"
until has_raft_index 4750; do add_raft_entries $writer; done
start_process pusher git push -q ${URL[$writer]}/game.git "$(get_ref $writer next):refs/heads/topic"
# After the snapshot, no voter may raise the alarm again, since the replay would repeat that.
wait_until 5 has_raft_index 4930
kill -STOP ${PID[$full]}
wait_until 8 has_raft_snapshot || report_missed_race "no Raft snapshot"
sleep .5
kill_process $full pusher
sleep 12
kill -CONT ${PID[$leader]}
wait_until 10 grep -q "clearing etcd's NOSPACE" $WORK/$leader.log || report_missed_race "the alarm was not cleared"
sleep 2
commit=$(get_ref $leader other)
is_control && delay=1 || delay=0
python3 - ${URL[$leader]} "$base $commit refs/heads/topic" $delay ${PID[$leader]} ${PID[$writer]} <<'END' || report_missed_race "the second push failed"
import hashlib, os, sys, time, urllib.request
line, pack = sys.argv[2].encode() + b"\0report-status", b"PACK\0\0\0\2\0\0\0\0"
body = b"%04x%s0000%s%s" % (len(line) + 4, line, pack, hashlib.sha1(pack).digest())
headers = {"Content-Type": "application/x-git-receive-pack-request"}
report = urllib.request.urlopen(urllib.request.Request(sys.argv[1] + "/game.git/git-receive-pack", body, headers)).read()
assert b"ok refs/heads/topic" in report, report
time.sleep(int(sys.argv[3]))
for pid in sys.argv[4:]:
    os.killpg(int(pid), 9)
END
sleep .5
for name in $leader $writer; do
  is_control || [ "$(python3 $HELPERS/etcd_database.py get-index $WORK/$name/etcd/member/snap/db)" = 5001 ] ||
    report_missed_race "$name committed its database before the crash"
done
sed -i /etcd.quota/d $WORK/*.toml
start_node voter1 voter2 voter3
wait_until 20 is_healthy || weir admin status
for name in voter1 voter2 voter3; do
  listed_value=$(get_ref $name topic)
  [ "${listed_value:-$commit}" = $commit ] || lacking+=" $name"
done
[ -z "${lacking:-}" ] || report_wrong "the push of $commit to topic was acknowledged, and topic has another value on$lacking"
