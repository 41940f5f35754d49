#!/bin/bash
# Known issue: the README describes it.
# Trigger: the pre-commit hook of `git commit -a` has started an editor, and waits for it. A forced sync kills Git and the hook.
# Expected: the editor runs on. Failure: it gets SIGKILL with the hook.
# Control: the editor has its own session.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
mkdir -p .git/hooks
is_control && launcher='setsid -w' || launcher=
printf '%s\n' '#!/bin/sh' "touch $WORK/started" "until [ -e $WORK/released ]; do sleep .05; done" "touch $WORK/saved" >$WORK/editor
printf '%s\n' '#!/bin/sh' "$launcher $WORK/editor" true >.git/hooks/pre-commit
chmod +x $WORK/editor .git/hooks/pre-commit
echo edit >readme
start_process commit git commit -am edit
wait_until 30 test -e $WORK/started || fail_setup "the editor did not start"
weir -q sync --force || fail_setup "the sync has failed"
touch $WORK/released
wait_until 5 test -e $WORK/saved || report_wrong "the editor was killed"
report_right "the editor ran on"
