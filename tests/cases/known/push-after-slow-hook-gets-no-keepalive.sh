#!/bin/bash
# Known issue (race): the barrier that checks a token precedes the keepalives.
# Promise: a node sends a keepalive each second while it holds a request, so that no proxy closes the connection, and a push
#   that waits for a quorum gets them too (docs/operators/limits.md).
# Trigger: stock Git pushes a small commit with a token, through a TCP proxy with an idle timeout of 4 s. Both other voters pause
#   for 11 s after the ref listing. Git sends the push 4.5 s into the pause, as after a slow hook or pack-objects.
# Expected: the node sends keepalives until the voters continue, or refuses the push with a cause.
# Failure: the node's state is too old for the token, so it waits for a read barrier before it reads the request. The proxy
#   closes the connection.
# Control: the voters pause for the same 6.5 s of the request, but not before it.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
start_process proxy socat -T 4 "TCP-LISTEN:22450,bind=$CLIENT_HOST,reuseaddr,fork" "TCP:${URL[voter1]#https://}"
proxy_remote=https://$CLIENT_HOST:22450/game.git
commit_random_file first 100
wait_until 10 git push -q "$proxy_remote" main || fail_setup "the first push failed"
commit_random_file second 100
is_control && delay_seconds=0 || delay_seconds=4.5
# The hook pauses only the servers, so etcd keeps its quorum.
cat >.git/hooks/pre-push <<END
#!/bin/sh
kill -STOP ${PID[voter2]} ${PID[voter3]}
sleep $delay_seconds
(sleep 6.5; kill -CONT ${PID[voter2]} ${PID[voter3]}) >/dev/null 2>&1 </dev/null &
END
chmod +x .git/hooks/pre-push
if output=$(git push "$proxy_remote" main 2>&1); then
  echo "OK: the push was acknowledged"
elif grep -q 'RPC failed; curl' <<<"$output"; then
  report_wrong "the proxy closed the push: $(head -1 <<<"$output")"
else
  echo "OK: the push was refused: $output"
fi
