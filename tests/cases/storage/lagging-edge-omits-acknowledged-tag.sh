#!/usr/bin/env bash
# An acknowledged push is visible at once on each node that answers, and `include-tag` works.
# Trigger: an edge at a remote site (40 ms round trip, 20 Mbit/s) still downloads a large push to another branch. An annotated
#   tag of main's tip is pushed and acknowledged. 6 s later a build agent runs `git clone --depth 1` from the edge.
# Expected: the clone has the tag, at once or after a wait, as it has from a voter.
# Failure: the edge lists the tag but leaves its object out of the pack. Git exits with 0 and no tag, and `git describe` fails.
# CONTROL=1 leaves out the large push.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
VOTER_LISTEN_OFFSET=60
start_process link python3 $HELPERS/slow_link.py $WORK/is-slow $((PORT + 1)):$((PORT + 61))
start_cluster 1 1
EDGE=${URL[edge1]}/game.git VOTER=http://127.0.0.1:$((PORT + 61))/game.git
commit_random_file readme 100
git push -q $VOTER main || fail_setup "push of main"
git clone -q $EDGE ../warm || fail_setup "first clone"
sleep 1
git tag -a -m release v1.0
git checkout -qb import
commit_large_history 45000000

touch $WORK/is-slow
[ $CONTROL = 1 ] || git push -q $VOTER import || fail_setup "large push"
git push -q $VOTER v1.0 || fail_setup "push of the tag"
wait_until 30 git ls-remote --exit-code $EDGE refs/tags/v1.0 || fail_setup "the edge does not list the tag"
git clone -q --depth 1 $VOTER ../from-voter && git -C ../from-voter describe >/dev/null || fail_setup "the voter's clone lacks the tag"
git clone -q --depth 1 $EDGE ../from-edge || {
  echo "the edge refused the clone"
  exit 0
}
git -C ../from-edge describe >$WORK/describe.log 2>&1 ||
  report_wrong "the clone from the edge exited with 0, but lacks the listed tag v1.0: $(head -1 $WORK/describe.log)"
echo "the clone has the tag"
