#!/bin/bash
# Known issue: the README describes it.
# Trigger: a .gitignore has `!*/`, and a build writes to an output directory of a mount.
# Expected: Git ignores the outputs. Failure: it lists them as untracked.
# Control: the .gitignore has no negated pattern.
. "$(dirname "$0")/lib.sh"
start_cluster 1
if is_control; then commit_file .gitignore '*.log'; else commit_file .gitignore '!*/'; fi
git push -q $REMOTE main
git config --global weir.outputDirectory out
weir -q clone --virtual $REMOTE $WORK/workspace && echo 1 >$WORK/workspace/out/file || fail_setup "no output directory"
status=$(git -C $WORK/workspace status --short) || fail_setup "no status"
[ -z "$status" ] || report_wrong "git status lists: $status"
report_right "the outputs are ignored"
