#!/bin/bash
# Promise: "a merge of any branch" lands. A copy is refused only where it would undo a revert on the target.
# Trigger: two commits that edit one file are pushed to team, and team is submitted to main, which replays both.
#   team then merges main with no conflict, gets a third edit of the file, and is submitted to team.
# Expected: the submit lands: main has a copy of every commit of team, so the merge can undo nothing.
# Failure: it is refused, since the second commit has changed the file after the first.
# Control: team has only one commit before its submit to main.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
git remote add origin "$REMOTE"
commit_file feature.c v0 && git branch team && commit_file other.c 1 && git push -q origin main || fail_setup "no push"
git switch -q team && commit_file feature.c v1 || fail_setup "no first edit"
is_control || commit_file feature.c v2
git push -q origin team && git push -q origin team:refs/submit/main 2>"$WORK/push.log" || fail_setup "no submit to main"
git fetch -q && git merge -q --no-edit origin/main && commit_file feature.c v3 || fail_setup "no merge"
git push -q origin team:refs/submit/team 2>"$WORK/push.log" || report_wrong "$(tr '\n' ' ' <"$WORK/push.log")"
report_right "the submit has landed"
