#!/usr/bin/env bash
# Trigger: the file system of one of three voters has free blocks, but no free inode. Needs root and a loop device.
# Expected: as on a full disk, the voter forwards pushes, or /readyz fails and the status names the cause.
# Failure: it refuses pushes, and after the next push elsewhere it answers 503 to every clone by Git, while /readyz says 200 and the status
#   shows it as ready. A load balancer keeps sending clients to it.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
mount_voter_disk -N 2000
start_cluster 3 0 "storage.reserved_space = '20MiB'"
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the first push failed"
wait_for_replication
mkdir $WORK/voter1/other
((CONTROL)) || for index in $(seq 2100); do touch $WORK/voter1/other/$index 2>/dev/null || break; done
commit_random_file b 100
git push -q ${URL[voter2]}/game.git main || fail_setup "the push to another voter failed"
sleep 15
is_ready voter1 || exit 0
clone_output=$(timeout 30 git clone -q $REMOTE $WORK/clone 2>&1) ||
  report_wrong "voter1 is ready, but a clone fails: $(head -1 <<<"$clone_output"); status: $(weir admin status | grep '^voter1' | xargs)"
commit_random_file c 100
git push -q $REMOTE main || report_wrong "voter1 is ready, but refuses a push"
