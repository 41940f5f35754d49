#!/usr/bin/env bash
# Promise: every overload refusal has status 429 or 503, Retry-After and Weir-Error.
# Trigger: a Git LFS client lists the locks while the slots and the queue of the class `small` are full.
# Expected: 429 with Retry-After and Weir-Error. Failure: 429 with neither header.
# CONTROL=1 omits the overload.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0 'admission.small = {max_running = 1, max_admitted = 1, max_queued = 1}'
commit_file file 1
git push -q $REMOTE main || fail_setup push
is_control || for name in holder waiter; do
  start_process $name python3 -c 'import socket, sys, time
lines = b"0032have %040d\n" % 1 * 1000
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
connection.sendall(b"POST /game.git/git-upload-pack HTTP/1.1\r\nHost: weir\r\nGit-Protocol: version=2\r\nContent-Length: 9000000\r\n\r\n0011command=fetch0001" + lines * 2)
for _ in range(60): time.sleep(1); connection.sendall(lines)' $((PORT + 1))
done
is_control || wait_until 10 has_metric_line 'queued.*"small".* 1$' || fail_setup "the queue is not full"
headers=$(curl -s -m 30 -o /dev/null -D - $REMOTE/info/lfs/locks)
grep -q '^HTTP/1.1 200' <<<"$headers" && exit 0
grep -qE '^HTTP/1.1 (429|503)' <<<"$headers" || fail_setup "not refused: $(head -1 <<<"$headers")"
grep -qi '^Retry-After' <<<"$headers" && grep -qi '^Weir-Error' <<<"$headers" || report_wrong "the refusal has no Retry-After or Weir-Error: $(tr -d '\r' <<<"$headers" | tr '\n' ';')"
