#!/bin/bash
# Promise: in a mount, status takes the changed files from the file monitor, and does not visit the others
# (docs/users/virtual-workspaces.md).
# Trigger: `weir status` in a new mount of FILE_COUNT files with no edit, with Git before 2.42.1.
# Expected: a few hundred stat calls, as in earlier programs.
# Failure: Git calls lstat for every file, so the kernel and the mount's process load every inode.
# CONTROL=1 runs `git status` in its place.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
file_count=${FILE_COUNT:-5000}
start_dev_cluster 1
awk -v count="$file_count" 'BEGIN {
  print "commit refs/heads/main\ncommitter t <t@example.invalid> 1 +0000\ndata 1\nx"
  for (i = 0; i < count; i++) printf "M 100644 inline d%d/f%d\ndata %d\n%d\n", i / 200, i, length(i "") + 1, i
}' | git -C source fast-import --quiet
git -C source push -q "$REMOTE" main || fail_setup push
weir -q clone --virtual "$REMOTE" workspace || fail_setup clone
program=weir
[ "$CONTROL" = 0 ] || program=git
"$program" -C workspace status >/dev/null || fail_setup status
GIT_TRACE2_PERF=$WORK/trace "$program" -C workspace status >/dev/null || fail_setup status
lstat_count=$(grep -oP 'sum_lstat:\K[0-9]+' trace | awk '{ sum += $1 } END { print sum + 0 }')
summary="$program status: $lstat_count lstat calls by Git for $file_count files"
((lstat_count < file_count / 2)) || report_wrong "$summary"
echo "$summary"
