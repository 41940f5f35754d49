#!/usr/bin/env bash
# A deleted object that is pushed again is present again, and `include-tag` works.
# Trigger: an annotated tag is deleted and expires. A node restarts. Then the same tag is pushed again, and a build agent runs
#   `git clone --depth 1` from that node.
# Expected: the clone has the tag.
# Failure: the node lists the tag but leaves its object out of the pack. Git exits with 0 and no tag, and `git describe` fails.
# CONTROL=1 leaves out the restart.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 1 "retention = '4s'"
EDGE=${URL[edge1]}/game.git
commit_random_file readme 100
git tag -a -m release v1.0
git push -q $REMOTE main v1.0 || fail_setup "first push"
wait_for_replication
git push -q $REMOTE :v1.0 || fail_setup "deletion of the tag"
is_tag_expired() {
  rm -rf $WORK/probe
  git init -q --bare $WORK/probe
  git -C $WORK/probe fetch -q $EDGE $(git rev-parse v1.0) 2>&1 | grep -q expired
}
sleep 4
wait_until 30 is_tag_expired || fail_setup "the tag did not expire"
sleep 2
[ $CONTROL = 1 ] || {
  stop_node edge1
  start_node edge1
  wait_until 30 is_ready edge1 || fail_setup "edge1 is not ready"
}
sleep 2
git push -q $REMOTE v1.0 || fail_setup "second push of the tag"
sleep 12
git ls-remote $EDGE | grep -q refs/tags/v1.0 || fail_setup "the edge does not list the tag"
git clone -q --depth 1 $EDGE ../clone || fail_setup "clone"
git -C ../clone describe >$WORK/describe.log 2>&1 ||
  report_wrong "12 s after the push, the clone exited with 0 but lacks the listed tag v1.0: $(head -1 $WORK/describe.log)"
echo "the clone has the tag"
