#!/usr/bin/env bash
# Promise: a queued request gets a keepalive each second, so that no proxy closes the connection.
# Trigger: stock Git fetches one blob through nginx (proxy_read_timeout 4s) while the slots of the class `small` are taken for 12 s.
# Expected: the fetch waits with keepalives and succeeds, as it does in the queue of the class `bulk`.
# Failure: the node sends nothing while the request is queued, and nginx answers 504.
# CONTROL=1 sets proxy_read_timeout to 60 s.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0 'admission.small = {max_running = 1, max_admitted = 1}'
is_control && read_timeout=60s || read_timeout=4s
cat >$WORK/nginx.conf <<END
daemon off; master_process off; pid $WORK/nginx.pid; error_log stderr; events {}
http { access_log off; client_body_temp_path $WORK/nginx; proxy_temp_path $WORK/nginx; fastcgi_temp_path $WORK/nginx; uwsgi_temp_path $WORK/nginx; scgi_temp_path $WORK/nginx;
  server { listen 127.0.0.1:$((PORT + 100)); location / { proxy_pass $WEIR_URL; proxy_http_version 1.1; proxy_buffering off; proxy_read_timeout $read_timeout; } } }
END
start_process nginx nginx -e stderr -c $WORK/nginx.conf
commit_file file 1
blob=$(git rev-parse HEAD:file)
git push -q $REMOTE main || fail_setup push
wait_until 10 git clone -q --no-checkout --filter=blob:none http://127.0.0.1:$((PORT + 100))/game.git $WORK/clone || fail_setup clone
# A client on a slow link sends a request of 600 KB at 50 KB/s, which is not a stalled upload.
start_process slow_client python3 -c 'import socket, sys, time
lines = b"0032have %040d\n" % 1 * 1000
head = b"0011command=fetch0001"; count = 14
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
connection.sendall(b"POST /game.git/git-upload-pack HTTP/1.1\r\nHost: weir\r\nGit-Protocol: version=2\r\nContent-Length: %d\r\n\r\n" % (len(head) + count * len(lines) + 4) + head + lines * 2)
for _ in range(count - 2): time.sleep(1); connection.sendall(lines)
connection.sendall(b"0000"); connection.recv(1000)' $((PORT + 1))
sleep 1
start_time=$SECONDS
output=$(git -C $WORK/clone cat-file -p $blob 2>&1) || {
  grep -q 504 <<<"$output" || fail_setup "unexpected failure: $output"
  report_wrong "the proxy closed the queued fetch after $((SECONDS - start_time)) s: $(head -1 <<<"$output")"
}
((SECONDS - start_time >= 5)) || fail_setup "the fetch was not queued"
