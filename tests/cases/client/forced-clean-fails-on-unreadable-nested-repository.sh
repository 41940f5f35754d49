#!/bin/bash
# Promise: a forced sync succeeds whatever the last job left, and --clean removes nested repositories.
# Trigger: a job of a user other than root leaves its own nested repository, whose .git directory has the mode MODE (default 000).
# Expected: `weir sync --force --clean --clean-ignored` removes it, as it does other directories with that mode.
# Failure: each such sync fails with "cannot open directory 'nested/.git/': Permission denied".
# CONTROL=1 gives that mode to another directory. Needs root and setpriv.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
run_as_user() {
  HOME=$WORK/user XDG_CACHE_HOME=$WORK/user/cache XDG_STATE_HOME=$WORK/user/state \
    XDG_RUNTIME_DIR=$WORK/user/run setpriv --reuid 60010 --regid 60010 --clear-groups "$@"
}
start_dev_cluster 1
echo 1 >source/file && commit_all source first
git -C source push -q "$REMOTE" main || fail_setup push
chmod 755 . && mkdir -m 700 user user/run && chown -R 60010:60010 user
cd user || exit 2
run_as_user weir -q clone "$REMOTE" workspace || fail_setup clone
run_as_user git init -q workspace/nested 2>/dev/null || fail_setup init
run_as_user mkdir -p workspace/nested/other/directory
name=.git
[ "$CONTROL" = 0 ] || name=other
chmod "${MODE:-000}" "workspace/nested/$name"
output=$(run_as_user weir -C workspace sync --force --clean --clean-ignored 2>&1) || report_wrong "the sync exited with $?: $output"
[ ! -e workspace/nested ] || report_wrong "the nested repository remains"
exit 0
