#!/usr/bin/env bash
# Expired objects are deleted also on a full disk, the files of replaced segments are removed
#   within minutes, and an edge does not affect pushes.
# Trigger: an idle edge's disk is full, so it cannot apply new catalogs. The voter is at storage.reserved_space, and a deleted
#   branch of 60 MB expires. Needs root, for two tmpfs mounts.
# Expected: garbage collection frees the 60 MB on the voter, and a push of 30 MB succeeds.
# Failure: the edge reports every segment of its old catalog as borrowed, although it has no reader. The voter keeps the replaced
#   files (for 24 hours, by the source), and refuses the push. The space is freed within seconds once the edge is killed.
# CONTROL=1 does not fill the edge's disk.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
mount_small_disk voter1 400M
mount_small_disk edge1 32M
start_cluster 1 1 "retention = '8s'" "storage.reserved_space = '32MiB'"
commit_random_file readme 100
git push -q $REMOTE main || fail_setup "push of main"
git checkout -qb scratch
commit_random_file scratch.bin 60000000
git push -q $REMOTE scratch || fail_setup "push of scratch"
git checkout -q main
commit_random_file level.bin 30000000
git clone -q --filter=blob:none --no-checkout ${URL[edge1]}/game.git ../probe || fail_setup "clone from the edge"
sleep 2

[ $CONTROL = 1 ] || fill_disk edge1 0
fill_disk voter1 $((42 * 1024 * 1024))
! git push -q $REMOTE main 2>/dev/null || fail_setup "the voter's disk is not full"
git push -q $REMOTE :scratch || fail_setup "deletion of scratch"

try_push() { git push -q $REMOTE main 2>$WORK/push.log || {
  sleep 5
  false
}; }
start_time=$SECONDS
wait_until ${PUSH_TIMEOUT:-180} try_push && {
  echo "the push succeeded $((SECONDS - start_time)) s after the deletion"
  exit 0
}
grep -q "rewrote" $WORK/voter1.log || fail_setup "garbage collection has not run"
duration=$((SECONDS - start_time)) cause=$(grep -m1 -o 'the disk is full.*' $WORK/push.log)
weir admin status
kill_process edge1
start_time=$SECONDS
wait_until 60 try_push || fail_setup "the push fails without the edge too: $(cat $WORK/push.log)"
report_wrong "$duration s after the deletion, with retention 8 s, the push still failed ($cause); it succeeded $((SECONDS - start_time)) s after the edge was killed"
