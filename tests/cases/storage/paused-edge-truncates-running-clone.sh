#!/usr/bin/env bash
# A fetch is never truncated, and compaction does not break it.
# Trigger: an edge is paused during a slow clone, for longer than the voters wait for it (10 minutes by default; retention = 20s
#   shortens that to 2 s). Meanwhile two pushes make the voter merge the segments that the clone reads.
# Expected: the clone completes after the pause.
# Failure: the pack ends early, since the voter has removed the replaced segments.
# CONTROL=1 leaves out the pause.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 1 "retention = '20s'" "cache.edge_disk = '8MiB'"
touch $WORK/is-slow
start_process link python3 $HELPERS/slow_link.py $WORK/is-slow $((PORT + 62)):$((PORT + 2))
commit_files() {
  for index in $(seq 14); do head -c 3000000 /dev/urandom >$1$index; done
  git add .
  git commit -qm $1
}
commit_files first
git push -q $REMOTE main || fail_setup "first push"
sleep 4
old_segment=$(ls -S $WORK/voter1/repositories/*/segments/*.segment | head -1)
commit_files second
commit_files third

git -c transfer.unpackLimit=1 clone -q --bare http://127.0.0.1:$((PORT + 62))/game.git $WORK/clone 2>$WORK/clone.log &
clone_process=$!
has_pack_started() { compgen -G "$WORK/clone/objects/pack/tmp_pack_*"; }
wait_until 20 has_pack_started || fail_setup "the clone has not started"
[ $CONTROL = 1 ] || kill -STOP ${PID[edge1]}
git push -q $REMOTE main~1:refs/heads/main && git push -q $REMOTE main || fail_setup "later pushes"
if [ $CONTROL = 0 ]; then
  wait_until 40 test ! -e $old_segment
  kill -CONT ${PID[edge1]}
fi
wait $clone_process || report_wrong "the clone failed: $(head -c 300 $WORK/clone.log | tr '\n' ' ')"
echo "the clone completed"
