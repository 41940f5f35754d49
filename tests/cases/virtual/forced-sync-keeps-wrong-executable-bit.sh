#!/usr/bin/env bash
# Promise: `sync --force` gives correct permissions whatever the last job left, in a mount as in real files.
# Trigger: core.fileMode=false, and the next commit makes a script executable that the last job has rewritten with the same bytes.
# Expected: the script has mode 755, as in a workspace of real files.
# Failure: the sync exits with 0 and the script has mode 644. keep_name() resets the mode from the node's own bits, not from the commit.
# CONTROL=1 uses a workspace of real files.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
umask 022
printf '#!/bin/sh\necho built\n' >source/build.sh
commit_and_push_source
option=--virtual
! is_control || option=
timeout 60 weir clone $option "$REMOTE" game >/dev/null || fail_setup clone
cd game || exit 2
timeout 20 git config core.fileMode false
timeout 20 cp ../source/build.sh build.sh || fail_setup cp
chmod +x ../source/build.sh
commit_and_push_source
timeout 60 weir sync --force --clean >/dev/null || {
  echo "OK: the sync failed"
  exit 0
}
mode=$(timeout 20 stat -c %a build.sh)
[ "$mode" = 755 ] || report_wrong "build.sh has mode $mode after a forced sync to a commit with mode 755"
echo "OK: build.sh has mode 755"
