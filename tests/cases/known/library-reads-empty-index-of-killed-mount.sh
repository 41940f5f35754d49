#!/bin/bash
# Known issue: the README describes it.
# Trigger: libgit2 has a mount open whose index is not yet written, and reads it while the mount's process is dead.
# Expected: it fails, or finds the files. Failure: the index is empty.
# Control: the process is not killed.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
commit_file file 1
start_mount
daemon_pid=$(ps -o ppid= -p $MOUNT_PID)
kill -STOP $daemon_pid # It would start the process again within milliseconds.
entry_count=$(
  /usr/bin/python3 - $WORK/workspace $MOUNT_PID <<'PYTHON'
import os, pygit2, select, signal, sys
repository = pygit2.Repository(sys.argv[1])
if os.environ.get("CONTROL") != "1":
    process = os.pidfd_open(int(sys.argv[2]))
    signal.pidfd_send_signal(process, signal.SIGKILL)
    select.select([process], [], [], 20)
try:
    print(len(repository.index))
except (OSError, pygit2.GitError):
    print("unreadable")
PYTHON
)
kill -CONT $daemon_pid
[ -n "$entry_count" ] || fail_setup "libgit2 cannot open the workspace"
[ "$entry_count" != 0 ] || report_wrong "libgit2 reads an empty index"
report_right "the entry count of the index is: $entry_count"
