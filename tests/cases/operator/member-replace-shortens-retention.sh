#!/usr/bin/env bash
# Trigger: the period was lengthened on one voter, as the manual allows. That voter is replaced by one with the others' setting, as
#   `init` writes it. 4s and 14d stand for the default and a longer period. No fault is needed.
# Expected: the period stays, or the command refuses or warns. Failure: it succeeds silently, and superseded values expire at once.
# CONTROL=1: another voter is replaced.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
start_named_nodes "a b c" "" "retention = '4s'"
create_repository game
stop_node c
write_config c "a b c" "retention = '14d'"
start_node c
has_long_retention() { weir admin status | grep -q 'Retention: 14d'; }
wait_until 40 has_long_retention && wait_until 40 is_healthy || fail_setup "the period is not 14d"
commit_random_file first 100
git push -q $REMOTE main
commit_random_file second 100
git push -q $REMOTE HEAD:refs/heads/topic && git push -q $REMOTE :topic || fail_setup "push failed"
declare_nodes d
write_config d "a b c" "retention = '4s'"
start_node d
wait_until 10 curl -sf ${URL[d]}/healthz
[ $CONTROL = 0 ] && old_voter=c || old_voter=b
output=$(timeout 60 weir admin member replace $old_voter ${URL[d]} 2>&1) || {
  grep -qi retention <<<"$output" && exit 0
  fail_setup "$output"
}
grep -qi retention <<<"$output" && exit 0
sleep 12
git init -q --bare $WORK/probe
fetch_error=$(git -C $WORK/probe fetch -q $REMOTE $(git rev-parse HEAD) 2>&1) || report_wrong "$(head -1 <<<"$fetch_error")"
