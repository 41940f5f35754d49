#!/bin/bash
# Known issue: the README describes it.
# Trigger: `git commit -a` of the last job waits for its signing program.
# Expected: a forced sync succeeds. Failure: it exits with 3, since nothing proves that this Git holds index.lock.
# Control: Git waits for its pre-commit hook.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
mkdir -p .git/hooks
printf '%s\n' '#!/bin/sh' "touch $WORK/started" "until [ -e $WORK/released ]; do sleep .05; done" >$WORK/signer
chmod +x $WORK/signer
is_control && cp $WORK/signer .git/hooks/pre-commit
echo edit >readme
start_process commit git -c gpg.program=$WORK/signer commit -Skey -am edit
wait_until 30 test -e $WORK/started || fail_setup "Git does not wait"
output=$(weir -q sync --force 2>&1) || report_wrong "$output"
report_right "the sync succeeds"
