#!/bin/bash
# Known issue: the README describes it.
# Trigger: a mount's process is killed after a store to a shared mapping, without msync.
# Expected: the file has the store once it is mounted again. Failure: the store is lost.
# Control: the program calls msync first.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
commit_file file old
start_mount
python3 - $WORK/workspace/file $MOUNT_PID <<'PYTHON' || fail_setup "no store"
import mmap, os, signal, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:3] = b"new"
if os.environ.get("CONTROL") == "1":
    mapping.flush()
os.kill(int(sys.argv[2]), signal.SIGKILL)
PYTHON
wait_for_remount
content=$(cat $WORK/workspace/file) || fail_setup "the file is unreadable"
[ "$content" = new ] || report_wrong "the file has '$content'"
report_right "the store is kept"
