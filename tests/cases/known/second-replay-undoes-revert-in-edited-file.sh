#!/bin/bash
# Known issue: the server compares whole files, so it misses a revert in a file that has other edits too.
# Trigger: one commit is replayed on both team and main. main reverts its copy, edits another line of the file, and merges team.
# Expected: the revert stays, or the submit of the merge is refused.
# Failure: Git's merge makes the change again, and the submit lands.
# Control: main does not edit the other line.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
git remote add origin "$REMOTE"
commit_file feature.c "$(seq 9)" && git branch fix && commit_file other.c 1 && git push -q origin main main:team || fail_setup "no push"
git switch -q fix && commit_file feature.c "$(seq 9 | sed 1s/.*/broken/)" || fail_setup "no edit"
git switch -q main && commit_file other.c 2 && git push -q origin main || fail_setup "no second push"
for branch in team main; do git push -q origin "fix:refs/submit/$branch" 2>"$WORK/push.log" || fail_setup "no replay"; done
git fetch -q && git merge -q origin/main && git revert --no-edit HEAD >/dev/null || fail_setup "no revert"
is_control || commit_file feature.c "$(seq 10)"
git push -q origin main && git merge -q --no-edit origin/team >/dev/null || fail_setup "no merge"
git push -q origin main:refs/submit/main 2>"$WORK/push.log" || grep -q "a second time" "$WORK/push.log" || fail_setup "$(cat "$WORK/push.log")"
git fetch -q
! git show origin/main:feature.c | grep -q broken || report_wrong "the submit has undone the revert on main"
report_right "the revert stays"
