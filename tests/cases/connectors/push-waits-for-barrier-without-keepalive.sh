#!/usr/bin/env bash
# Promise: a node sends a keepalive each second while it holds a request, so that no proxy closes the connection.
# Trigger: stock Git pushes a file of 3 MB through a TCP proxy with an idle timeout of 4 s, while both other voters pause for 7 s.
# Expected, as in 0.3.0: the node reads the request and sends keepalives until the voters continue.
# Failure: the push waits for its read barrier before it reads the body, so it gets no keepalive. The proxy closes the connection.
# CONTROL=1 pushes a file of 100 bytes.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 3 0
start_process proxy socat -T 4 TCP-LISTEN:$((PORT + 100)),bind=127.0.0.1,reuseaddr,fork TCP:127.0.0.1:$((PORT + 1))
commit_file file 1
git push -q "$REMOTE" main || fail_setup "no first push"
is_control && size=100 || size=3000000
head -c "$size" /dev/urandom >large
git add large
git commit -qm large
# The hook runs after the ref listing. It pauses only the servers, so etcd keeps its quorum.
printf '#!/bin/sh\nkill -STOP %s; (sleep 7; kill -CONT %s) >/dev/null 2>&1 </dev/null &\n' \
  "${PID[voter2]} ${PID[voter3]}" "${PID[voter2]} ${PID[voter3]}" >.git/hooks/pre-push
chmod +x .git/hooks/pre-push
output=$(git push "http://127.0.0.1:$((PORT + 100))/game.git" main 2>&1) && exit 0
! grep -q 'RPC failed\|unexpected disconnect' <<<"$output" || report_wrong "the proxy closed the push: $(head -1 <<<"$output")"
