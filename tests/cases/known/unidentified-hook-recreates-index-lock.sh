#!/bin/bash
# Known issue: the README describes it.
# Trigger: `git commit -a` is to start an editor, and its pre-commit hook has replaced itself by a program that runs `git add` later.
# Expected: Git works after a forced sync. Failure: the sync spares that program as a possible editor, and it creates index.lock again.
# Control: the hook runs the program as its child.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
mkdir -p .git/hooks
is_control && exec_command='' || exec_command='exec'
printf '%s\n' '#!/bin/sh' "$exec_command sh -c 'touch $WORK/started; until [ -e $WORK/released ]; do sleep .05; done; git add readme'" \
  exit >.git/hooks/pre-commit
chmod +x .git/hooks/pre-commit
echo edit >readme
start_process commit env GIT_EDITOR=true git commit -a
wait_until 30 test -e $WORK/started || fail_setup "the hook did not start"
output=$(weir -q sync --force 2>&1) || report_wrong "$output"
touch $WORK/released
wait_until 30 has_exited ${PID[commit]} || fail_setup "the hook did not end"
echo next >readme
output=$(git add readme 2>&1) || report_wrong "${output%%$'\n'*}"
report_right "Git can write the index"
