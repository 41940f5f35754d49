#!/usr/bin/env bash
# Promise: docs/operators/limits.md (a free slot goes to the sync that began first).
# Trigger: stock Git checks out 25,000 files in a partial clone, while three other clients keep fetching a large blob for 40 s.
#   Git sends a request of that size (above 1 MiB) with chunked encoding.
# Expected: the checkout's fetch gets its slot after the requests that were queued before it, within a few seconds.
# Failure: its last chunk is never parsed, so it counts as an unfinished upload. Each later request passes it until the load ends.
# CONTROL=1 checks out 2,000 files, which wait in the same queue.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0 'admission.bulk = {max_running = 1, max_admitted = 1}'
is_control && file_count=2000 || file_count=25000
python3 -c 'import sys
print("commit refs/heads/main\ncommitter t <t@t> 1 +0000\ndata 0")
for index in range(int(sys.argv[1])): print(f"M 644 inline {index % 100}/{index}\ndata 6\n{index:06}")' $file_count | git fast-import --quiet
large_blob=$(head -c 40000000 /dev/urandom | git -c core.compression=0 hash-object -w --stdin)
git tag large $large_blob
git -c core.compression=0 push -q $REMOTE main large || fail_setup push
git clone -q --no-checkout --no-tags --filter=blob:none $REMOTE $WORK/clone || fail_setup clone
for index in 1 2 3; do # Each holds the slot for half a second at a time, and appends a line to WORK/served.
  start_process load$index python3 -c 'import socket, sys, time
body = b"0011command=fetch00010032want %s\n0009done\n0000" % sys.argv[2].encode(); end_time = time.time() + 40
while time.time() < end_time:
    with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as connection:
        connection.sendall(b"POST /game.git/git-upload-pack HTTP/1.1\r\nHost: weir\r\nGit-Protocol: version=2\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        connection.recv(100000, socket.MSG_WAITALL); time.sleep(.5)
    print(file=open(sys.argv[3], "a"))' $((PORT + 1)) $large_blob $WORK/served
done
wait_until 10 test -s $WORK/served || fail_setup "no load"
git -C $WORK/clone checkout -q main >$WORK/checkout.log 2>&1 &
checkout_pid=$!
has_blobs() { (($(ls $WORK/clone/.git/objects/pack/*.idx | wc -l) > 1)); }
wait_until 15 eval "has_metric_line 'queued.*\"bulk\".* 3\$' || has_blobs" || fail_setup "the fetch was not queued"
first_count=$(wc -l <$WORK/served)
start_time=$SECONDS
wait_until 120 has_blobs || report_wrong "the fetch did not finish: $(head -1 $WORK/checkout.log)"
served_count=$(($(wc -l <$WORK/served) - first_count))
((served_count < 30)) || report_wrong "the fetch waited $((SECONDS - start_time)) s, while $served_count later requests were served"
wait $checkout_pid || fail_setup "checkout: $(head -1 $WORK/checkout.log)"
