#!/bin/bash
# Known issue: the README describes it.
# Trigger: `weir sync --force` runs in another PID namespace while `git commit -a` waits in its hook.
# Expected: the branch keeps its files. Failure: the sync removes index.lock, and Git commits the deletion of every file.
# Control: the sync runs in Git's PID namespace.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
mkdir -p .git/hooks
printf '%s\n' '#!/bin/sh' "touch $WORK/started" "until [ -e $WORK/released ]; do sleep .05; done" >.git/hooks/pre-commit
chmod +x .git/hooks/pre-commit
echo edit >readme
start_process commit git commit -am edit
wait_until 30 test -e $WORK/started || fail_setup "the hook did not start"
is_control && container=() || container=(unshare --pid --fork --mount-proc)
"${container[@]}" weir -q sync --force
touch $WORK/released
wait_until 30 has_exited ${PID[commit]} || fail_setup "Git did not end"
git cat-file -e HEAD:readme || report_wrong "the branch has lost its files"
report_right "the branch has its files"
