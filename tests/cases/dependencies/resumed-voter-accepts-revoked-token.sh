#!/bin/bash
# Promise: no node serves a request that starts more than 4 s after its token's revocation, after a pause of any length.
# Trigger: one voter's machine is suspended for 20 s, and a token is revoked meanwhile. CLOCK_MONOTONIC does not count a
#   suspension. The script stops the voter with SIGSTOP, disconnects it, and omits that time from that clock
#   (suspended_clock.c; needs cc).
# Expected: the resumed voter refuses the token.
# Failure: it takes its last read barrier for recent. It accepts a push that was sent over 15 s after the revocation.
# CONTROL=1 pauses the voter for as long, with a clock that advances.
# STOPS_ALL_CLOCKS=1 omits the time from every clock. SENDS_READ=1 sends a read instead of the push.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
REF_TIMEOUT_SECONDS=20
cc -shared -fPIC -O1 -o $WORK/suspended_clock.so $HELPERS/suspended_clock.c || fail_setup "cannot compile suspended_clock.c"
printf '\0' >$WORK/suspended-seconds
create_named_machines 3
configure_tls_cluster 10.9.0.{1,2,3}
start_tls_node voter1
start_tls_node voter2
start_tls_node voter3 LD_PRELOAD=$WORK/suspended_clock.so SUSPENDED_SECONDS_FILE=$WORK/suspended-seconds
create_tls_repository
commit_random_file first 1000
base=$(git rev-parse main)
git push -q $REMOTE main main:refs/heads/topic || fail_setup "the first push failed"
weir admin --json token create leaver --write game >$WORK/token.json || fail_setup "no token"
read -r token_id token < <(python3 -c 'import json, sys; token = json.load(sys.stdin); print(token["id"], token["token"])' <$WORK/token.json)
WEIR_TOKEN=$token git ls-remote ${URL[voter3]}/game.git >/dev/null || fail_setup "the valid token is refused"
commit=$(create_commit $base "pushed after the revocation")
line="$base $commit refs/heads/topic"
{
  printf '%04x%s\0report-status0000' $((${#line} + 18)) "$line"
  printf '%s\n' $commit ^$base | git pack-objects -q --revs --stdout
} >$WORK/push.request

kill -STOP -- -${PID[voter3]}
ip link set voter3 nomaster
sleep 20 &
suspension_pid=$!
wait_until 4 weir admin token revoke $token_id || fail_setup "the revocation failed"
wait $suspension_pid
is_control || printf '\24' | dd of=$WORK/suspended-seconds conv=notrunc status=none
WEIR_TOKEN=$token git ls-remote $REMOTE 2>/dev/null && fail_setup "voter1 accepts the revoked token"
[ -z "${SENDS_READ:-}" ] || kill -STOP -- -${PID[voter1]} -${PID[voter2]} # voter3 must not catch up before the read.
ip link set voter3 master bridge0
ip neigh flush dev bridge0
kill -CONT -- -${PID[voter3]}
if [ -n "${SENDS_READ:-}" ]; then
  status=$(curl -s -m 30 -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $token" ${URL[voter3]}/metrics)
  [ "$status" != 200 ] || report_wrong "voter3 served a read with a token that had been revoked over 15 s earlier"
  exit 0
fi
curl -s -m 30 -o $WORK/push.response -w '%{http_code}' -H "Authorization: Bearer $token" --data-binary @$WORK/push.request \
  -H 'Content-Type: application/x-git-receive-pack-request' ${URL[voter3]}/game.git/git-receive-pack >$WORK/push.status
echo "status $(cat $WORK/push.status): $(tr -d '\0\n' <$WORK/push.response)"
[ "$(get_ref voter1 topic)" = $base ] || report_wrong "voter3 accepted a push with a token that had been revoked over 15 s earlier"
