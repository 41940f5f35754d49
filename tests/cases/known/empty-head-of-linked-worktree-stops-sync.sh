#!/bin/bash
# Trigger: the HEAD file of a linked worktree is empty, as after a power loss in `git worktree add`. The main worktree then syncs.
# Expected: an unforced and a forced sync succeed, as `git pull` does. Failure: they exit with 8.
# Control: the HEAD file is intact.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme 1
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
git -C $WORK/workspace worktree add -q $WORK/linked || fail_setup "no worktree"
is_control || : >$WORK/workspace/.git/worktrees/linked/HEAD
for options in "" "--force" "--force --clean"; do
  commit_file readme "sync$options"
  git push -q $REMOTE main
  output=$(weir -q -C $WORK/workspace sync $options 2>&1) || report_wrong "sync $options: $output"
  [ "$(cat $WORK/workspace/readme)" = "sync$options" ] || report_wrong "sync $options has left the old file"
done
report_right "the main worktree syncs"
