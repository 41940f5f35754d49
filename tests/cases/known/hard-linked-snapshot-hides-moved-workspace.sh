#!/bin/bash
# Promise: W28, and docs/users/moving-workspaces.md: `weir daemon renew-pins` "registers every copy that it finds there, backups too".
# Trigger: the workspace moves to DISK/work/game, and `cp -al` makes a snapshot at DISK/snapshot before the timer runs.
# Expected: the moved workspace is renewed. Failure: the snapshot's registered-id is rewritten in place, which also changes
#   the workspace's hard link, so the search skips the workspace. The command warns once.
# CONTROL=1 copies with `cp -a`.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main || fail_setup "no push"
mkdir $WORK/disk && mount -t tmpfs none $WORK/disk && mkdir $WORK/disk/work || fail_setup "no file system"
weir -q clone $REMOTE $WORK/game && weir -q -C $WORK/game fetch || fail_setup "no workspace"
mv $WORK/game $WORK/disk/work/
if is_control; then options=-a; else options=-al; fi
cp $options $WORK/disk/work/game $WORK/disk/snapshot
weir daemon renew-pins >/dev/null 2>&1
output=$(weir --json daemon renew-pins 2>&1)
grep -qF "$WORK/disk/work/game" <<<"$output" || report_wrong "the moved workspace is not renewed: $(xargs <<<"$output")"
report_right "the moved workspace is renewed"
