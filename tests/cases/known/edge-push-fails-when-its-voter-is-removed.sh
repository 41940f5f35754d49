#!/bin/bash
# Promise: C22: an edge "forwards writes to a voter, retries on another with one outcome". A change of members "is online"
#   (docs/operators/operations.md).
# Trigger: stock Git pushes through an edge. During the upload the operator runs `member remove` for the voter to which
#   the edge forwards. The edge and the other voters are healthy.
# Expected: the edge repeats the push on another voter, as it does when that voter is killed.
# Failure: "remote unpack failed: node voterN is not current: the cluster has no voter voterN".
# Control: the voter is killed, and not removed.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
edge_url=http://127.0.0.1:$((PORT + 10))
{ grep '^voters\|^no_auth' "$WORK/voter1.toml"; printf '%s\n' "name = 'edge'" "role = 'edge'" "url = '$edge_url'" "data_directory = 'edge'"; } >"$WORK/edge.toml"
start_node edge
commit_file file first
wait_until 40 push_commit "$edge_url" main || fail_setup "no push through the edge"
head -c 8M /dev/urandom >art.psd
git add art.psd && git commit -qm art
start_relay $((PORT + 11)) $((PORT + 10))
touch "$WORK/relay.hold"
start_process push sh -c "git push http://127.0.0.1:$((PORT + 11))/game.git main; echo \$? >$WORK/push-status"
find_receiving_voter() {
  for index in 1 2 3; do
    ss -tni "sport = :$((PORT + index))" | grep -Eq 'bytes_received:([5-9][0-9]{5}|[0-9]{7})' && receiver=voter$index && return
  done
  return 1
}
wait_until 30 find_receiving_voter || fail_setup "no voter receives the push"
[ "$receiver" != voter1 ] || WEIR_URL=${URL[voter2]}
if is_control; then
  kill_process "$receiver"
else
  weir admin member remove "$receiver" >"$WORK/remove.log" 2>&1 || fail_setup "$(cat "$WORK/remove.log")"
fi
rm "$WORK/relay.hold"
wait_until 120 test -s "$WORK/push-status" || report_wrong "the push hangs"
[ "$(cat "$WORK/push-status")" = 0 ] || report_wrong "the push through the edge failed: $(head -2 "$WORK/push.log" | xargs -d '\n')"
[ "$(read_ref "$edge_url" refs/heads/main)" = "$(git rev-parse HEAD)" ] || report_wrong "main lacks the push"
report_right "the push succeeded"
