#!/bin/bash
# Known issue: the README describes it.
# Trigger: a mixed `git reset` compares a rewritten file whose blobs are stored, and then one whose old blob is absent.
# Expected: it resets the index. Failure: Git before 2.54 reads freed memory, crashes and leaves index.lock.
# Control: `git diff --cached --stat` has fetched the blobs.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file a "$(seq 1000)"
commit_file b old
commit_file a "$(seq 5000 6000)"
commit_file b new
git push -q $REMOTE main
weir -q clone --filter blob:none $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
git show HEAD~2:a >/dev/null
! is_control || git diff --cached --stat HEAD~2 >/dev/null
git reset -q HEAD~2
exit_code=$?
((exit_code == 0)) || report_wrong "$(git --version) exits with $exit_code, and leaves $(ls .git/*.lock)"
report_right "the index is reset"
