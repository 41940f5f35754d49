#!/usr/bin/env bash
# An acknowledged push becomes visible everywhere within 5 seconds, and an edge serves what it has without a voter's bytes.
# Trigger: an edge behind a slow link downloads 45 MB of history of another branch. A small commit is pushed to main.
# Expected: `weir sync` and a fetch with protocol version 0 get it through a voter. A clone of an older tag is not passed on.
# Failure: they wait for the whole download, so the edge passes on nothing; or it passes on the old tag too.
# CONTROL=1 leaves out the large push, and does not expect that anything is passed on.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
VOTER_LISTEN_OFFSET=60
start_process link python3 $HELPERS/slow_link.py $WORK/is-slow $((PORT + 1)):$((PORT + 61))
start_cluster 1 1
VOTER=http://127.0.0.1:$((PORT + 61))/game.git
EDGE=${URL[edge1]}/game.git
commit_random_file readme 100
git push -q $VOTER main main:refs/tags/old || fail_setup "push of main"
weir clone -q $EDGE ../workspace && git clone -q --single-branch $EDGE ../developer || fail_setup "clone"
git checkout -qb import
commit_large_history 45000000
git checkout -q main
commit_random_file fix 100
count_relayed_requests() { curl -s ${URL[edge1]}/metrics | awk '$1 == "weir_edge_read_through_requests_total" { print $2 }'; }

touch $WORK/is-slow
[ $CONTROL = 1 ] || git push -q $VOTER import || fail_setup "large push"
git push -q $VOTER main || fail_setup "small push"
initial_count=$(count_relayed_requests)
git -C ../developer -c protocol.version=0 pull -q && cmp fix ../developer/fix || report_wrong "the pull failed"
count=$(count_relayed_requests)
((CONTROL || count > initial_count)) || report_wrong "the pull waited for the large push"
git clone -q --bare --single-branch --branch old $EDGE ../old.git || report_wrong "the clone of the old tag failed"
[ "$(count_relayed_requests)" = "$count" ] || report_wrong "the edge passed on a clone of objects that it indexes"
(cd ../workspace && weir sync -q) && cmp fix ../workspace/fix || report_wrong "the sync failed"
echo "requests that the edge passed on: $initial_count, $count, $(count_relayed_requests)"
