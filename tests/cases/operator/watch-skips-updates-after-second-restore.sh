#!/usr/bin/env bash
# Trigger: a snapshot is restored into a new cluster, which takes pushes and is lost before its next backup. The same snapshot
#   is restored into another new cluster at the same URL, which takes pushes too. A watcher resumes from its saved position.
# Expected: `weir watch --from POSITION` exits with 5, or prints every update of the second cluster.
# Failure: it accepts the position and skips updates. Each restore continues at the snapshot's last id plus a constant.
# CONTROL=1: the second cluster restores a snapshot that was taken from the first restored cluster.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
push_commits() {
  local index
  for index in $(seq $2); do
    commit_random_file $1$index 100
    git push -q $REMOTE main || fail_setup "push failed"
  done
}
rebuild_cluster() {
  kill_process a
  rm -rf $WORK/a $WORK/a.run
  start_node a
  wait_until 40 is_ready a || fail_setup "no new cluster"
  weir admin backup restore $WORK/backup >/dev/null || fail_setup "restore failed"
  git fetch -q $REMOTE main && git reset -q --hard FETCH_HEAD
}
start_named_nodes a ""
create_repository game
push_commits original 2
weir admin backup create $WORK/backup >/dev/null || fail_setup "backup failed"
rebuild_cluster
push_commits first 3
position=$(timeout 20 weir watch --url $REMOTE --from 0 --count 3 main | tail -1 | cut -d' ' -f1)
[ -n "$position" ] || fail_setup "no watch position"
[ $CONTROL = 0 ] || weir admin backup create $WORK/backup >/dev/null || fail_setup "backup failed"
rebuild_cluster
push_commits second 5
timeout 5 weir watch --url $REMOTE --from $position main >$WORK/updates
exit_code=$?
update_count=$(wc -l <$WORK/updates)
[ $exit_code = 5 ] || [ $update_count = 5 ] ||
  report_wrong "weir watch accepted position $position of the lost cluster, and printed $update_count of 5 updates"
