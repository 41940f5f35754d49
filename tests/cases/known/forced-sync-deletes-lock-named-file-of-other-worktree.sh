#!/bin/bash
# Promise: no command acts on another workspace, and linked worktrees are supported.
# Trigger: two linked worktrees are inside their bare repository's directory. One has an edited Cargo.lock, and the other runs a forced sync.
# Expected: the edit stays. Failure: the sync takes the file for a lock of Git, and deletes it.
# Control: the worktrees are beside the repository.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file Cargo.lock old
git push -q $REMOTE main main:topic
git clone -q --bare --filter=blob:none $REMOTE $WORK/game.git && cd $WORK/game.git || fail_setup "no clone"
git config remote.origin.fetch '+refs/heads/*:refs/remotes/origin/*'
is_control && parent=$WORK || parent=$WORK/game.git
git worktree add -q $parent/main main && git worktree add -q $parent/topic topic || fail_setup "no worktrees"
echo 'unsubmitted edit' >$parent/topic/Cargo.lock
weir -q -C $parent/main sync --force main || report_right "the sync is refused"
grep -qs 'unsubmitted edit' $parent/topic/Cargo.lock || report_wrong "the other worktree has lost its edit: $(git -C $parent/topic status --short)"
report_right "the edit is kept"
