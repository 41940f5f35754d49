#!/bin/bash
# Promise: an unforced sync is refused only for local work.
# Trigger: negated patterns make weir write out/.gitignore in an output directory. A later commit adds a file with that path.
# Expected: the sync succeeds, since the user has changed nothing. Failure: it exits with 3 and calls weir's file local work.
# Control: the root's .gitignore has no negated pattern.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
if is_control; then commit_file .gitignore '*.log'; else commit_file .gitignore $'*\n!*/\n!*.c\n!.gitignore'; fi
git push -q $REMOTE main
weir -q clone --virtual --output-directory out $REMOTE $WORK/workspace || fail_setup "no mount"
commit_file out/.gitignore $'*\n!.gitignore'
git push -q $REMOTE main
output=$(weir -q -C $WORK/workspace sync 2>&1) || report_wrong "exit code $?: $output"
report_right "the sync succeeds"
