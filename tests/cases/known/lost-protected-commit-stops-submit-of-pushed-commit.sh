#!/bin/bash
# Known issue: the README describes it.
# Promise: a lost object fails only the requests that need it.
# Trigger: the only copy of a protected branch's commit is damaged. An unrelated commit is pushed to a topic branch, and then submitted to main.
# Expected: it lands.
# Failure: the submit is refused, since the damaged branch might have that commit.
# Control: the commit is not pushed before its submit.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
git config --global core.compression 0
start_cluster 1 0
git checkout -q --orphan release && commit_file lost subject-of-lost-commit && git push -q $REMOTE release || fail_setup "no push"
segment=$(echo "$WORK"/voter1/repositories/*/segments/*.segment)
git checkout -q --orphan main && git rm -qrf . && commit_file file 1 && git push -q $REMOTE main || fail_setup "no second push"
weir -q admin ref protect game release || fail_setup "no protection"
stop_node voter1
offset=$(grep -abo 'lost: subject-of' "$segment" | head -1 | cut -d: -f1)
[ -n "$offset" ] || fail_setup "the commit is not in $segment"
printf X | dd of="$segment" bs=1 seek="$offset" conv=notrunc status=none
rm -rf "$WORK"/voter1/repositories/*/history-index
start_node voter1
wait_until 30 git ls-remote $REMOTE || fail_setup "the voter did not start"
commit_file file 2
is_control || git push -q $REMOTE HEAD:refs/heads/topic || fail_setup "no topic"
git push -q $REMOTE HEAD:refs/submit/main 2>$WORK/submit.log && report_right "the submit has landed"
grep -q 'unreadable commit' $WORK/submit.log || fail_setup "$(cat $WORK/submit.log)"
report_wrong "$(grep -m1 'unreadable commit' $WORK/submit.log)"
