#!/bin/bash
# Promise: a forced sync kills a Git process of the same user that still holds the lock of the index, or exits with 3.
# Trigger: the pre-commit hook of `git commit -a` copies the index, and executes a slow check with GIT_INDEX_FILE set to the copy.
# Expected: the branch keeps its files. Failure: the sync takes that variable as proof that Git holds no lock, removes index.lock
#   and exits with 0. Git then commits the deletion of every file.
# Control: the check keeps the variable.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
mkdir -p .git/hooks
is_control && export_command=true || export_command="export GIT_INDEX_FILE=$WORK/index-copy"
printf '%s\n' '#!/bin/sh' "cp \"\$GIT_INDEX_FILE\" $WORK/index-copy" "$export_command" \
  "exec sh -c 'touch $WORK/started; until [ -e $WORK/released ]; do sleep .05; done'" >.git/hooks/pre-commit
chmod +x .git/hooks/pre-commit
echo edit >readme
start_process commit git commit -am edit
wait_until 30 test -e $WORK/started || fail_setup "the hook did not start"
weir -q sync --force
touch $WORK/released
wait_until 30 has_exited ${PID[commit]} || fail_setup "Git did not end"
git cat-file -e HEAD:readme || report_wrong "the branch has lost its files"
report_right "the branch has its files"
