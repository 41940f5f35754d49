#!/bin/bash
# Promise: a forced sync ends at the server's commit whatever the last job left.
# Trigger: the last job has set core.autocrlf, and has left a linked worktree below the workspace whose .git file is empty, as after
#   a full disk or a kill in `git worktree add`.
# Expected: `sync --force --clean --clean-ignored` succeeds and removes the worktree. Failure: every such sync exits with 2.
# Control: the .git file is intact.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
git config core.autocrlf input && git worktree add -q --detach baseline || fail_setup "no worktree"
is_control || : >baseline/.git
weir -q sync --force --clean --clean-ignored main 2>/dev/null
output=$(weir -q sync --force --clean --clean-ignored main 2>&1) || report_wrong "the second sync exits with $? too: $output"
[ ! -e baseline ] || report_wrong "the worktree remains"
report_right "the sync succeeds"
