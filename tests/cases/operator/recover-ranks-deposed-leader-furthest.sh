#!/usr/bin/env bash
# Trigger: the leader is partitioned during one administrative write. The other two voters acknowledge a push. All machines then
#   lose power, and one of those two never returns. The operator follows the runbook on the two intact voters.
# Expected: the voter that `recover` shows as furthest has the acknowledged push, or `recover` refuses the other one.
# Failure: `recover` prints only a count of entries, which includes the deposed leader's uncommitted retries, and no Raft term.
#   The runbook selects the deposed leader, and the push is lost although an intact voter has it.
# CONTROL=1: no write reaches the leader during the partition.
# Needs root, nft and setpriv. It creates its own network namespace.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
declare_nodes a b c
for name in a b c; do                                       # The group id identifies a voter's sockets to the firewall.
  write_config $name "a b c" "etcd.election_timeout = '2s'" # Leaves this script time to send the write.
  SERVER_PROGRAM="setpriv --regid $((42000 + INDEX[$name])) --clear-groups weir-server" start_node $name
done
export WEIR_URL=${URL[a]}
wait_until 60 is_ready a b c || fail_setup "no cluster"
create_repository game
commit_random_file first 100
git push -q $WEIR_URL/game.git main || fail_setup "push failed"
wait_until 20 is_healthy
sleep 2
leader=$(weir admin status | awk '/\(leader\)/ {print $1}')
read -r survivor lost_voter <<<"$(echo a b c | tr -d $leader)"
get_ports() {
  local name
  for name in "$@"; do printf '%s,' $((PORT + INDEX[$name])) $((PORT + 20 + INDEX[$name])); done
}
leader_group=$((42000 + ${INDEX[$leader]})) other_groups="$((42000 + INDEX[$survivor])), $((42000 + INDEX[$lost_voter]))"
start_process probe bash -c "for _ in {1..100}; do curl -sm 1 ${URL[$leader]}/readyz; sleep .1; done" # As a load balancer does.
sleep 1
nft -f - <<END || fail_setup "nft failed"
table inet partition { chain output { type filter hook output priority 0;
  meta skgid $leader_group tcp dport { $(get_ports $survivor $lost_voter) } drop
  meta skgid { $other_groups } tcp dport { $(get_ports $leader) } drop
  tcp sport $((PORT + 20 + ${INDEX[$leader]})) drop
}; }
END
[ $CONTROL = 1 ] || timeout 6 weir admin --url ${URL[$leader]} repo create tools >/dev/null 2>&1
wait_until 30 is_ready $survivor $lost_voter || fail_setup "no new leader"
commit_random_file second 100
git push -q ${URL[$survivor]}/game.git main || fail_setup "the majority refused the push"
kill_process a b c
rm -rf $WORK/*.run ${WORK:?}/$lost_voter
nft delete table inet partition

get_log_position() { weir-server recover --config $WORK/$1.toml 2>/dev/null | sed -n 's/.*up to entry \([0-9]*\).*/\1/p'; }
leader_position=$(get_log_position $leader) survivor_position=$(get_log_position $survivor)
[ -n "$survivor_position" ] || fail_setup "recover printed no position"
((${leader_position:-0} > survivor_position)) && furthest=$leader other=$survivor || furthest=$survivor other=$leader
echo "deposed leader $leader: entry $leader_position; voter $survivor: entry $survivor_position"
weir-server recover --config $WORK/$furthest.toml --accept-data-loss --replace >/dev/null || exit 0
start_node $furthest
export WEIR_URL=${URL[$furthest]}
wait_until 40 is_ready $furthest || fail_setup "the recovered voter is not ready"
rm -rf $WORK/$other/etcd
start_node $other
wait_until 40 weir admin member add ${URL[$other]} && wait_until 40 is_healthy || fail_setup "member add failed"
actual=$(git ls-remote $WEIR_URL/game.git main | cut -f1)
[ "$actual" = $(git rev-parse HEAD) ] ||
  report_wrong "the runbook selected $furthest (entry $leader_position) over $other (entry $survivor_position), which had the acknowledged push; main is at $actual"
