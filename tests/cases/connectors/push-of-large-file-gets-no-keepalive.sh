#!/usr/bin/env bash
# Promise: a node that has a whole request sends a keepalive each second, so that no proxy closes the connection.
# Trigger: stock Git pushes a file of 6 MB through a TCP proxy with an idle timeout of 4 s, while both other voters pause for 7 s.
# Expected: the node sends keepalives until the voters continue, and Git gets the report.
# Failure: after a last pack entry above 4 MiB the node does not parse the last HTTP chunk, and sends no keepalive. The proxy closes the connection.
# CONTROL=1 pushes a file of 3 MB, which is chunked too.
. "$(dirname "$0")/lib.sh"
start_cluster 3 0
start_process proxy socat -T 4 TCP-LISTEN:$((PORT + 100)),bind=127.0.0.1,reuseaddr,fork TCP:127.0.0.1:$((PORT + 1))
commit_file file 1
git push -q $REMOTE main || fail_setup "first push"
is_control && size=3000000 || size=6000000
head -c $size /dev/urandom >large
git add large
git commit -qm large
# The hook runs after the ref listing. It pauses only the servers, so etcd keeps its quorum.
printf '#!/bin/sh\nkill -STOP %s; (sleep 7; kill -CONT %s) >/dev/null 2>&1 </dev/null &\n' \
  "${PID[voter2]} ${PID[voter3]}" "${PID[voter2]} ${PID[voter3]}" >.git/hooks/pre-push
chmod +x .git/hooks/pre-push
start_time=$SECONDS
output=$(git push http://127.0.0.1:$((PORT + 100))/game.git main 2>&1) && exit 0
grep -q 'RPC failed\|unexpected disconnect' <<<"$output" || exit 0
report_wrong "the proxy closed the push after $((SECONDS - start_time)) s: $(head -1 <<<"$output")"
