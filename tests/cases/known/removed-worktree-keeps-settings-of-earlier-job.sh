#!/bin/bash
# Promise: with --clean-ignored the files are those of a fresh clone. Only a setting that a linked worktree uses is kept.
# Trigger: the last job has set core.autocrlf, and has added a linked worktree below the workspace, which this sync removes.
# Expected: the file has LF. Failure: the sync exits with 0 and no warning, keeps the setting for the removed worktree, and writes CRLF.
# Control: there is no linked worktree.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file run.sh old
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
commit_file run.sh new
git push -q $REMOTE main
cd $WORK/workspace || exit 2
git config core.autocrlf true
is_control || git worktree add -q --detach baseline || fail_setup "no worktree"
weir -q sync --force --clean --clean-ignored main || fail_setup "no sync"
[ ! -e baseline ] || fail_setup "the worktree remains"
[ "$(cat run.sh)" = new ] || report_wrong "run.sh has CRLF, and no other worktree exists"
report_right "run.sh has LF"
