#!/bin/bash
# Promise: a forced sync ends at the server's commit whatever the last job left, and no lock file needs manual removal.
# Trigger: the pre-commit hook of `git commit -a` runs `git add` after the sync has killed that Git, as a formatter's hook does.
# Expected: Git works after the sync. Failure: the hook creates index.lock again, which no process holds or removes.
# Control: the hook does not run `git add`.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
mkdir -p .git/hooks
is_control && last_command=true || last_command='git add readme'
printf '%s\n' '#!/bin/sh' "touch $WORK/started" "until [ -e $WORK/released ]; do sleep .05; done" "$last_command" >.git/hooks/pre-commit
chmod +x .git/hooks/pre-commit
echo edit >readme
start_process commit git commit -am edit
wait_until 30 test -e $WORK/started || fail_setup "the hook did not start"
output=$(weir -q sync --force 2>&1) || report_wrong "$output"
touch $WORK/released
wait_until 30 has_exited ${PID[commit]} || fail_setup "the hook did not end"
echo next >readme
output=$(git add readme 2>&1) || report_wrong "${output%%$'\n'*}"
report_right "Git can write the index"
