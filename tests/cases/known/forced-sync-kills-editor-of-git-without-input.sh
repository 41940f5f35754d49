#!/bin/bash
# Promise: a forced sync kills the Git process that holds the lock of the index, with its hook. It spares the user's editor, which
#   may have unsaved files of other projects.
# Trigger: `git commit -a` waits for an editor, and has /dev/null as its standard input, as when a desktop program starts it.
# Expected: the editor runs on. Failure: the sync takes it for a hook and sends it SIGKILL, and its warning names only Git.
# Control: the standard input of Git is a file.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
printf '%s\n' '#!/bin/sh' "touch $WORK/started" "until [ -e $WORK/released ]; do sleep .05; done" "touch $WORK/saved" >$WORK/editor
chmod +x $WORK/editor
is_control && input_path=$WORK/editor || input_path=/dev/null
echo edit >readme
start_process commit sh -c "GIT_EDITOR=$WORK/editor exec git commit -a <$input_path"
wait_until 30 test -e $WORK/started || fail_setup "the editor did not start"
output=$(weir -q sync --force 2>&1)
touch $WORK/released
wait_until 5 test -e $WORK/saved || report_wrong "the editor was killed: $output"
report_right "the editor ran on"
