#!/usr/bin/env bash
# Any node serves a retained object; one that is behind waits or reads through a voter.
# Trigger: an edge at a remote site (40 ms round trip, 20 Mbit/s) is stopped with SIGTERM. Meanwhile ordinary pushes make
#   the voters merge a segment and remove its file (after 10 minutes by default; retention = 60s shortens that to 6 s).
#   The edge starts again and reports that it is ready, while it still downloads the 30 MB of history that it missed.
# Expected: a lazy fetch through the edge returns a blob that main reaches, at once or after a wait.
# Failure: each fetch fails until the whole download ends: "none of 3 peers supplied bytes of segment ...".
# CONTROL=1 leaves out the small pushes, so the old segment is not merged. The downtime and the download are the same.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
VOTER_LISTEN_OFFSET=60
start_process link python3 $HELPERS/slow_link.py $WORK/is-slow $(for index in 1 2 3; do echo $((PORT + index)):$((PORT + 60 + index)); done)
start_cluster 3 1 "retention = '60s'"
commit_random_file old.bin 200000
git push -q $REMOTE main || fail_setup "first push"
blob=$(git rev-parse HEAD:old.bin) old_segment=$(list_segment_ids voter1 | head -1)
git clone -q --filter=blob:none --no-checkout ${URL[edge1]}/game.git ../developer || fail_setup "clone"
wait_for_replication
stop_node edge1

if [ $CONTROL = 0 ]; then
  for index in $(seq 12); do
    commit_random_file file$index 200000
    git push -q $REMOTE main || fail_setup "push $index"
  done
  is_old_segment_removed() { ! compgen -G "$WORK/voter*/repositories/*/segments/$old_segment.*"; }
  wait_until 60 is_old_segment_removed || fail_setup "segment $old_segment was not merged"
else
  sleep 10
fi
commit_large_history 30000000
git push -q $REMOTE main || fail_setup "large push"

touch $WORK/is-slow
start_node edge1
wait_until 30 is_ready edge1 || fail_setup "edge1 is not ready"
start_time=$SECONDS failure_count=0
until timeout 100 git -C ../developer cat-file -e $blob 2>$WORK/attempt.log; do
  ((failure_count++)) || cp $WORK/attempt.log $WORK/first-failure.log
  ((SECONDS < start_time + 90)) || break
  sleep .5
done
((failure_count == 0)) ||
  report_wrong "the ready edge failed $failure_count fetches of a blob of main in $((SECONDS - start_time)) s: $(head -c 600 $WORK/first-failure.log | tr '\n' ' ')"
echo "the edge served the blob after $((SECONDS - start_time)) s"
