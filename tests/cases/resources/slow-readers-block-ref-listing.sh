#!/usr/bin/env bash
# Promise: "Slow readers delay nobody".
# Trigger: on a node with default settings and a memory limit of 1 GiB, 64 clients fetch a pack of 4 MB and read 32 KiB a second.
# Expected: a ref listing and a push succeed within 10 s, as in 0.3.0.
# Failure: the readers hold every `small` slot, which ref listings and the first request of a push also need.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 1024
start_cluster 1 0
commit_random_file base 100
commit_random_file art 4100000
git push -q $REMOTE main || fail_setup "the first push failed"
((CONTROL)) && reader_count=8 || reader_count=64
start_process readers python3 -c '
import socket, sys, time
from packs import encode_packet
port, count, tip_id, base_id = sys.argv[1:]
lines = (f"want {tip_id}", f"have {base_id}", "done")
body = encode_packet(b"command=fetch") + b"0001" + b"".join(encode_packet(line.encode()) for line in lines) + b"0000"
header = b"POST /game.git/git-upload-pack HTTP/1.1\r\nHost: x\r\nGit-Protocol: version=2\r\nContent-Length: %d\r\n\r\n" % len(body)
connections = [socket.create_connection(("127.0.0.1", int(port))) for _ in range(int(count))]
for connection in connections:
    connection.sendall(header + body)
while True:
    time.sleep(1)
    for connection in connections:
        try:
            connection.recv(32768, socket.MSG_DONTWAIT)
        except BlockingIOError:
            pass
' $((PORT + 1)) $reader_count "$(git rev-parse HEAD)" "$(git rev-parse HEAD~)"
sleep 4
commit_random_file next 100
failures=()
timeout 10 git ls-remote $REMOTE >/dev/null || failures+=("git ls-remote")
timeout 10 git push -q $REMOTE main || failures+=("git push")
((${#failures[@]} == 0)) || report_wrong "with $reader_count slow readers, no result in 10 s: ${failures[*]}"
