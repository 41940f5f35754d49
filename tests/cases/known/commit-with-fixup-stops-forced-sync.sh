#!/bin/bash
# Promise: a forced sync removes a stale index.lock. It exits with 3 only if a `git commit` that may hold the lock waits for gpg,
#   or for a hook that has unset or changed GIT_INDEX_FILE.
# Trigger: `git commit --fixup=amend:HEAD` waits for its editor, holds no lock, and another Git has left index.lock behind.
#   --squash, --no-status and -u have the same effect.
# Expected: the sync succeeds. Failure: it exits with 3, since the option is not in the list of known options.
# CONTROL=1 uses --amend.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
printf '%s\n' '#!/bin/sh' "touch $WORK/started" "sleep 60" >"$WORK/editor"
chmod +x "$WORK/editor"
is_control && option=--amend || option=--fixup=amend:HEAD
echo new >readme && git add readme
start_process commit env GIT_EDITOR="$WORK/editor" git commit "$option"
wait_until 30 test -e "$WORK/started" || fail_setup "the editor did not start"
[ ! -e .git/index.lock ] || fail_setup "the commit holds the lock"
touch .git/index.lock
output=$(weir -q sync --force 2>&1) || report_wrong "the sync exited with $?: $output"
report_right "the sync succeeded"
