#!/bin/bash
# Promise: an acknowledged push becomes visible everywhere, and an edge that reaches the voters keeps every guarantee (B4, C22).
# Trigger: each voter has its own path to the edge, of 1.5 Mbit/s with a FIFO queue of 3 s, and uses Reno, which fills it. One push creates
#   20,000 tags, which is about 2 MB of log entries. Four clients list the edge's branches meanwhile. No node has a fault.
# Expected: the edge shows the push once the entries have crossed a path. The timeout is several times their transfer time.
# Failure: the hedged call to the selected voter waits over 1 s behind that voter's own transfer, while an idle voter answers
#   at once. The edge changes voter, which cancels the transfer, and refuses ref reads meanwhile.
# CONTROL=1: the same rate, with a queue of 0.2 s.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
RATE_KBIT=${RATE_KBIT:-1500} QUEUE_MS=${QUEUE_MS:-3000}
is_control && QUEUE_MS=200
start_tls_cluster 3 1
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 has_ref_value edge1 main "$(git rev-parse main)"; } || fail_setup "the first push failed"
# The paths lead through a router. On a bridge, TCP small queues would keep the senders from filling the queue.
kill_process edge1
echo 1 >/proc/sys/net/ipv4/ip_forward
for name in all bridge0; do echo 0 >/proc/sys/net/ipv4/conf/$name/send_redirects; done
tc qdisc add dev edge1 root handle 1: htb || fail_setup "no htb"
for index in 1 2 3; do
  run_on_node voter$index ip route add "${HOST[edge1]}/32" via $CLIENT_HOST congctl ${CONGESTION_CONTROL:-reno} &&
    tc class add dev edge1 parent 1: classid 1:$index htb rate ${RATE_KBIT}kbit quantum 1500 &&
    tc qdisc add dev edge1 parent 1:$index bfifo limit $((RATE_KBIT * QUEUE_MS / 8)) &&
    tc filter add dev edge1 parent 1: protocol ip u32 match ip src "${HOST[voter$index]}" flowid 1:$index || fail_setup "tc failed"
  run_on_node voter$index ip link set eth0 gso_max_segs 1
done
start_node edge1
{ wait_until 30 is_healthy && wait_until 20 has_ref_value edge1 main "$(git rev-parse main)"; } || fail_setup "the edge did not restart"
for ((index = 0; index < 4; index++)); do
  start_process "reader$index" sh -c "while :; do git ls-remote --heads ${URL[edge1]}/game.git; sleep .2; done"
done
python3 - "$(git rev-parse main)" >"$WORK/request" <<'END'
import hashlib, os, sys
names = ["refs/heads/imported\0report-status"] + [f"refs/tags/build/{os.urandom(20).hex()}" for _ in range(20000)]
lines = [f"{'0' * 40} {sys.argv[1]} {name}\n" for name in names]
pack = b"PACK\0\0\0\2\0\0\0\0"
sys.stdout.buffer.write("".join(f"{len(line) + 4:04x}{line}" for line in lines).encode() + b"0000" + pack + hashlib.sha1(pack).digest())
END
curl -s --cacert "$GIT_SSL_CAINFO" -H "Authorization: Bearer $WEIR_TOKEN" -H 'Content-Type: application/x-git-receive-pack-request' \
  --data-binary "@$WORK/request" -o "$WORK/response" "$REMOTE/git-receive-pack"
grep -aq 'ok refs/heads/imported' "$WORK/response" || fail_setup "the push of the tags failed"
is_visible() { git ls-remote --heads "${URL[edge1]}/game.git" imported 2>"$WORK/read.log" | grep -q .; }
get_received_bytes() { tc -s class show dev edge1 | awk '/Sent/ { sum += $2 } END { print sum }'; }
start_seconds=$SECONDS
wait_until "${TIMEOUT_SECONDS:-50}" is_visible ||
  report_wrong "edge1 refuses reads after $((SECONDS - start_seconds)) s and $(get_received_bytes) received bytes: $(head -1 "$WORK/read.log")"
echo "OK: edge1 showed the push after $((SECONDS - start_seconds)) s and $(get_received_bytes) received bytes"
