#!/bin/bash
# Promise: W28, and docs/users/moving-workspaces.md: pins follow a moved workspace, and the timer warns once.
# Trigger: a backup that excludes .git/objects is on an older local mount, and the workspace moves to another local disk.
# Expected: later runs of `weir daemon renew-pins` exit with 0. Failure: the backup is registered, and every run exits with 6.
# CONTROL=1 makes no backup.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main || fail_setup "no push"
mkdir $WORK/disk $WORK/backup
mount -t tmpfs none $WORK/backup && mount -t tmpfs none $WORK/disk || fail_setup "no file systems"
weir -q clone $REMOTE $WORK/workspace && weir -q -C $WORK/workspace fetch || fail_setup "no workspace"
is_control || tar -cC $WORK --exclude=.git/objects workspace | tar -xC $WORK/backup
mv $WORK/workspace $WORK/disk/
weir daemon renew-pins >/dev/null 2>&1
weir -q -C $WORK/disk/workspace fetch || fail_setup "no fetch"
weir daemon renew-pins >/dev/null 2>&1
output=$(weir daemon renew-pins 2>&1) || report_wrong "the third run exits with $?: $(head -1 <<<"$output")"
report_right "the renewal succeeds"
