#!/bin/bash
# Promise: a mount needs no root, and can be kept inside another repository.
# Trigger: a user other than root clones with --virtual inside another virtual workspace. That works for root.
# Expected: a mount, or a refusal that names the cause.
# Failure: exit code 2 with the advice to install fuse3, which is installed and has made the outer mount.
# CONTROL=1 clones beside the first mount. Needs root and setpriv.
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
is_control && directory=second || directory=first/second
output=$(run_as_user 65534 weir -q clone --virtual "$REMOTE" $directory 2>&1) && report_right mounted
[[ $output != *"package fuse3"* ]] || report_wrong "${output//$'\n'/ }"
report_right "refused: $output"
