#!/bin/bash
# Promise: every weir command works in a mount, which needs no root, and the user who mounted it can enter it.
# Trigger: the user's daemon runs. The same user clones with --virtual under another primary group, as after `newgrp`.
# Expected: a usable mount, which `weir daemon stop` removes under either group.
# Failure: the mount gets the daemon's group. The clone exits with 7, the mount stays, and `weir unmount` exits with 7 too.
# CONTROL=1 keeps the group. Needs root and setpriv.
# shellcheck disable=SC2016 # The inner shell expands it.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
run_as_user() { # GROUP_ID COMMAND...: as the user nobody.
  local group_id=$1
  shift
  HOME=$WORK/user XDG_CACHE_HOME=$WORK/user/cache XDG_STATE_HOME=$WORK/user/state XDG_RUNTIME_DIR=$WORK/user/run \
    setpriv --reuid 65534 --regid "$group_id" --clear-groups "$@"
}
start_cluster 1 0
commit_file file 1
git push -q "$REMOTE" main || fail_setup "no push"
cd "$WORK" && chmod 755 . && mkdir -m 700 device user user/run && chown -R 65534 user || fail_setup "no directories"
# The device node is the case's own, as in test_user_who_is_not_root.
mount -t tmpfs none device && mknod -m 600 device/fuse c 10 229 && chown 65534 device/fuse &&
  mount --bind device/fuse /dev/fuse || fail_setup "no device node"
cd user || exit 2
run_as_user 65534 weir -q clone --virtual "$REMOTE" first || fail_setup "no first mount"
is_control && group_id=65534 || group_id=100
output=$(run_as_user $group_id weir -q clone --virtual "$REMOTE" second 2>&1)
exit_code=$?
if run_as_user $group_id cat second/file >/dev/null 2>&1; then
  run_as_user 65534 cat first/file >/dev/null || report_wrong "the first mount is not usable"
  run_as_user 65534 weir -q daemon stop || report_wrong "the daemon did not stop"
  ! grep -F " $WORK/user/" /proc/self/mounts || report_wrong "a mount has outlived 'weir daemon stop'"
  report_right "the mount is usable"
fi
run_as_user $group_id weir -q unmount second 2>/dev/null
report_wrong "the clone exited with $exit_code, and its user cannot enter the mount; the unmount exited with $?: $output"
