#!/bin/bash
# Known issue: the README describes it.
# Trigger: an administrator removes a commit with a secret from main. After the retention period, a stock clone that has it pulls and submits.
# Expected: the submit is refused, as it is within that period. Failure: the secret is on main again.
# CONTROL=1: the retention period is a day.
. "$(dirname "$0")/../lib.sh"
start_cluster 1 0 "retention = '$(is_control && echo 1d || echo 1s)'"
commit_file readme 1
commit_file secret.key password
push_source
run_step git clone -q $REMOTE $WORK/old
git reset -q --hard HEAD~
commit_file readme 2
run_step weir admin ref unprotect game HEAD
push_source +main
cd $WORK/old || exit 2
run_step git pull -q --no-rebase --no-edit
is_submitted() { weir admin gc game && git push -q origin HEAD:refs/submit/main; }
wait_until 20 is_submitted || report_right "the submit is refused"
run_step git fetch -q
git cat-file -e origin/main:secret.key || fail_setup "the submit has landed without the secret"
report_wrong "secret.key is on main again"
