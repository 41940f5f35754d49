#!/bin/bash
# Known issue: the README describes it.
# Trigger: `git fsck` in a workspace with a profile and `--filter tree:0`.
# Expected: it passes. Failure: it reports missing trees, which Git computes from a partly expanded sparse index.
# Control: `--filter blob:none`.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file in/file 1
commit_file out/sub/deep/file 2
commit_file out/file 3
git push -q $REMOTE main
echo in >$WORK/directories
if is_control; then filter=blob:none; else filter=tree:0; fi
weir -q clone --filter $filter --sparse-file $WORK/directories $REMOTE $WORK/workspace || fail_setup "no workspace"
output=$(git -C $WORK/workspace fsck 2>&1) || report_wrong "git fsck failed: $output"
report_right "git fsck passes"
