#!/usr/bin/env bash
# Promises: retention.md ("`recover` refuse[s] to drop the only voters with the longest period"), and operations.md
#   (`recover` refuses if "the voter's `retention` is shorter than the cluster's").
# Trigger: the machine of the voter with the longest retention is lost. Its data disk is recovered with a new configuration that
#   keeps the name and has a shorter period, as `init` writes none. 14d and 4s stand for 90d and the default.
# Expected: `recover` refuses without --shorten-retention, as it does if the voter gets a new name.
# Failure: it says nothing. The deleted branch's commit expires, and the deleted repository is erased.
# CONTROL=1: the new configuration has a new name.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
cd "$WORK" || exit 2
declare_nodes a b
export WEIR_URL=${URL[a]}
commit_source_file() { (cd source && commit_random_file "$@"); } # FILE SIZE
write_config a a "retention = '14d'"
start_node a
wait_until 60 is_ready a || fail_setup "voter a is not ready"
commit_source_file first 100
for name in game tools; do
  { weir admin repo create $name && git -C source push -q "$WEIR_URL/$name.git" main; } >/dev/null || fail_setup "push failed"
done
commit_source_file second 100
{ git -C source push -q "$WEIR_URL/game.git" HEAD:refs/heads/topic && git -C source push -q "$WEIR_URL/game.git" :topic &&
  weir admin repo delete tools --yes; } >/dev/null || fail_setup "the deletions failed"
sleep 3 # The voter announces its setting within a second.
stop_node a
rm -r a.toml a.run
rm -f a.toml.membership
name=a
((CONTROL)) && name=b && mv a b
write_config $name $name "retention = '4s'"
if ! output=$(weir-server recover --config $name.toml --accept-data-loss --replace 2>&1); then
  grep -q shorten-retention <<<"$output" && exit 0
  fail_setup "$output"
fi
start_node $name
wait_until 60 is_ready $name || fail_setup "the recovered voter is not ready"
sleep 10
weir admin gc game >/dev/null
git init -q --bare probe
problems=
error=$(git -C probe fetch -q "$WEIR_URL/game.git" "$(git -C source rev-parse HEAD)" 2>&1) || problems+=" $error;"
error=$(weir admin repo restore tools 2>&1) || problems+=" $error"
[ -z "$problems" ] || report_wrong "recover did not refuse, and after $SECONDS s:$problems"
