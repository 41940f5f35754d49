#!/bin/bash
# Known issue: the README describes it.
# Trigger: a local commit adds a directory that a fetched branch had too. That branch has expired, and `git gc --prune=now` runs.
# Expected: the commit's file stays readable. Failure: Git has deleted its only copy.
# Control: `weir pin` runs first.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0 "retention = '1s'"
commit_file readme text
git switch -qc abandoned
commit_file library/file shared
git push -q $REMOTE main abandoned || fail_setup "no push"
weir -q clone $REMOTE $WORK/workspace || fail_setup "no workspace"
git push -q $REMOTE :abandoned
blob=$(git rev-parse abandoned:library/file)
is_blob_expired() {
  weir admin gc game
  rm -rf $WORK/probe
  git init -q $WORK/probe
  git -C $WORK/probe fetch $REMOTE $blob 2>&1 | grep -q expired
}
wait_until 60 is_blob_expired || fail_setup "the branch did not expire"
cd $WORK/workspace || exit 2
git switch -qc topic
commit_file library/file shared
git switch -q main
! is_control || weir -q pin
git gc -q --prune=now
output=$(git show topic:library/file 2>&1)
[ "$output" = shared ] || report_wrong "the committed file is gone: $output"
report_right "the committed file is readable"
