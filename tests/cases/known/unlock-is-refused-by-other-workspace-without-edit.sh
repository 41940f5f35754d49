#!/bin/bash
# Promise: the owner can release a lock from any workspace.
# Trigger: the workspace that took the lock has no edit; or it has one, and --force is given, or it is broken or deleted.
# Expected: each unlock succeeds.
# Control: only the first of these.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
states=(unedited forced broken deleted)
! is_control || states=(unedited)
for state in "${states[@]}"; do
  workspace=$WORK/$state
  weir -q clone "$(git config remote.origin.url)" "$workspace" && weir -q -C "$workspace" lock hero.psd || fail_setup "no lock in $state"
  options=()
  [ "$state" = unedited ] || echo edit >"$workspace/hero.psd"
  case $state in
    forced) options=(--force) ;;
    broken) echo damage >"$workspace/.git/index" ;;
    deleted) rm -rf "$workspace" ;;
  esac
  output=$(weir unlock "${options[@]}" hero.psd 2>&1) && ! is_locked hero.psd || report_wrong "$state: $output"
done
report_right "each lock was released"
