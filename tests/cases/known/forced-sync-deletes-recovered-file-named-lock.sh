#!/bin/bash
# Promise: after damage to a mount's journal, each edited file is saved in lost+found, to be copied back after `weir sync --force HEAD`.
# Trigger: the name of an edited file ends with .lock, as Cargo.lock and yarn.lock do.
# Expected: the copy is there after that sync. Failure: the sync takes it for a lock of Git, and deletes the only copy.
# Control: the file is Cargo.toml.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
is_control && name=Cargo.toml || name=Cargo.lock
commit_file $name old
commit_file other old
start_mount
echo 'unsubmitted edit' >$WORK/workspace/$name
echo 'second edit' >$WORK/workspace/other
sync $WORK/workspace/$name $WORK/workspace/other
weir -q unmount $WORK/workspace >/dev/null || fail_setup "no unmount"
state_directory=$(find $WORK/workspace -type d -name weir-virtual)
rm "$(grep -rl 'second edit' $state_directory/files)" || fail_setup "no edited file to remove"
weir mount $WORK/workspace >/dev/null 2>&1
has_saved_edit() { grep -qs 'unsubmitted edit' $WORK/.weir-*/weir-virtual/lost+found/*/files/$name; }
has_saved_edit || fail_setup "lost+found lacks $name"
weir -q -C $WORK/workspace sync --force HEAD 2>/dev/null || fail_setup "no sync"
has_saved_edit || report_wrong "the sync has deleted $name from lost+found"
report_right "lost+found has the edit"
