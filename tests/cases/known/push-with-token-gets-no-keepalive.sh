#!/bin/bash
# Promise: a node sends a keepalive each second while it holds a request, so that no proxy closes the connection, and a push
#   that waits for the other voters gets them too (docs/operators/limits.md).
# Trigger: stock Git pushes a small commit with a token, through a TCP proxy with an idle timeout of 4 s. Both other voters pause
#   for 7 s, from just before the request.
# Expected, as in 0.4.0: the node sends keepalives until the voters continue.
# Failure: the check of the token waits for a read barrier before the request is read. The proxy closes the connection.
# Control: the voters do not pause.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
start_process proxy socat -T 4 "TCP-LISTEN:28443,bind=$CLIENT_HOST,reuseaddr,fork" "TCP:${URL[voter1]#https://}"
proxy_remote=https://$CLIENT_HOST:28443/game.git
commit_random_file first 100
wait_until 10 git push -q "$proxy_remote" main || fail_setup "the first push failed"
commit_random_file second "${FILE_BYTES:-100}"
if ! is_control; then
  # The hook runs after the ref listing. It pauses only the servers, so etcd keeps its quorum.
  printf '#!/bin/sh\nkill -STOP %s; (sleep 7; kill -CONT %s) >/dev/null 2>&1 </dev/null &\n' \
    "${PID[voter2]} ${PID[voter3]}" "${PID[voter2]} ${PID[voter3]}" >.git/hooks/pre-push
  chmod +x .git/hooks/pre-push
fi
if output=$(git push "$proxy_remote" main 2>&1); then
  echo "OK: the push was acknowledged"
elif grep -q 'RPC failed; curl\|unexpected disconnect' <<<"$output"; then
  report_wrong "the proxy closed the push: $(head -1 <<<"$output")"
else
  echo "OK: the push was refused: $output"
fi
