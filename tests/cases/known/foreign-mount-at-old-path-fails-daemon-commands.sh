#!/bin/bash
# Promise: a deleted workspace only makes `weir daemon renew-pins` and `weir daemon restore-mounts` warn.
# Trigger: another user has since mounted a workspace at its path. Here that user has another group and state directory.
# Expected: both exit with 0. Failure: they take that mount for the registered workspace, and exit with 6.
# CONTROL=1 mounts it at another path. Needs root and setpriv.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
workspace=$WORK/workspace
git push -q "$REMOTE" main && weir -q clone --virtual "$REMOTE" "$workspace" && weir -q daemon stop || fail_setup "no workspace"
rm -rf "$workspace"
mkdir -m 700 "$WORK/other-run"
run_as_other_user() { XDG_STATE_HOME=$WORK/other-state XDG_RUNTIME_DIR=$WORK/other-run setpriv --regid=65534 --clear-groups "$@"; }
! is_control || workspace=$WORK/other
run_as_other_user weir -q clone --virtual "$REMOTE" "$workspace" || fail_setup "no second mount"
for command in renew-pins restore-mounts; do
  output=$(weir daemon $command 2>&1) || report_wrong "$command exited with $?: $output"
done
report_right "both commands succeed"
