# shellcheck shell=bash
# For the scripts that kill a mount's process. Source it after lib.sh.
get_mount_pid() { weir --json daemon status | python3 -c 'import json, sys; print(json.load(sys.stdin)["mounts"][0]["pid"])'; }
start_mount() { # Pushes the current directory's main, and mounts it at $WORK/workspace.
  start_cluster 1
  git push -q $REMOTE main
  weir -q clone --virtual $REMOTE $WORK/workspace && MOUNT_PID=$(get_mount_pid) || fail_setup "no mount"
}
has_new_mount_process() {
  local pid
  pid=$(get_mount_pid) && [ $pid != $MOUNT_PID ]
}
wait_for_remount() { wait_until 20 has_new_mount_process || fail_setup "no new mount process"; }
