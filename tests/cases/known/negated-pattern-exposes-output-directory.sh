#!/bin/bash
# Trigger: a .gitignore has `!*/`, and a build writes to an output directory of a mount.
# Expected: Git ignores the outputs. Failure: it lists them as untracked.
# Control: the .gitignore has no negated pattern.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
if is_control; then commit_file .gitignore '*.log'; else commit_file .gitignore '!*/'; fi
git push -q $REMOTE main
git config --global weir.outputDirectory out
weir -q clone --virtual $REMOTE $WORK/workspace && echo 1 >$WORK/workspace/out/file || fail_setup "no output directory"
status=$(git -C $WORK/workspace status --short) || fail_setup "no status"
[ -z "$status" ] || report_wrong "git status lists: $status"
is_control || commit_file .gitignore $'*\n!*/\n!*.c\n!.gitignore'
git push -q $REMOTE main
weir -q -C $WORK/workspace sync && mkdir $WORK/workspace/out/src && echo 1 >$WORK/workspace/out/src/generated.c || fail_setup "no sync"
status=$(git -C $WORK/workspace status --short) || fail_setup "no status"
[ -z "$status" ] || report_wrong "with a negated pattern for files, git status lists: $status"
report_right "the outputs are ignored"
