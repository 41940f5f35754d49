#!/bin/bash
# Trigger: a job pushes to main without a pause, while 5,000 commits are submitted to it.
# Expected: the submit lands.
# Failure: each replay is outdated before it is committed, and the submit fails after 30 s.
# Control: the job pushes once.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file file 0
git push -q $REMOTE main || fail_setup "no push"
for index in $(seq 5000); do
  printf 'commit refs/heads/long\ncommitter t <t@example.invalid> 1700000000 +0000\ndata 1\nc\n'
  ((index > 1)) || echo 'from refs/heads/main'
  printf 'M 100644 inline submitted\ndata %d\n%d\n' ${#index} $index
done | git fast-import --quiet || fail_setup "no commits"
commit_file file 1 && git push -q $REMOTE main || fail_setup "no second push"
is_control || start_process job bash -c "while git commit -q --allow-empty -m job; do git push -q $REMOTE main; done"
git push -q $REMOTE long:refs/submit/main 2>$WORK/submit.log && report_right "the submit has landed"
grep -q 'came first' $WORK/submit.log || fail_setup "$(cat $WORK/submit.log)"
report_wrong "$(grep -m1 'came first' $WORK/submit.log)"
