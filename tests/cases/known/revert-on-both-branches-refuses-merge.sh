#!/bin/bash
# Known issue: check_siblings recognizes a revert only by the whole file.
# Promise: "a merge of any branch" lands. A second id of a commit is refused only "if it would undo a revert" (docs/users/submit.md).
# Trigger: a commit of team is replayed on main, and main edits another line of its file. The commit is then reverted on both
#   branches. team merges main with no conflict, and submits the merge.
# Expected, as in 0.4.0: the submit lands, since neither branch nor the merge has the reverted line.
# Failure: it is refused as a second landing. No commit of main after the copy has team's version of the whole file.
# Control: main reverts the commit before it edits the other line. The merge has the same files.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
git remote add origin "$REMOTE"
edit_last_line() { commit_file feature.c "$(sed '$s/.*/edited/' feature.c)"; }
{ commit_file feature.c "$(seq 9)" && git branch team && commit_file other.c 1 && git push -q origin main; } || fail_setup "no push"
{ git switch -q team && commit_file feature.c "$(seq 9 | sed 1s/.*/broken/)" && git push -q origin team; } || fail_setup "no edit"
git push -q origin team:refs/submit/main 2>"$WORK/push.log" || fail_setup "no submit to main"
{ git revert --no-edit HEAD >/dev/null && git push -q origin team; } || fail_setup "no revert on team"
{ git switch -q main && git pull -q --ff-only origin main; } || fail_setup "no pull"
copy_id=$(git rev-parse HEAD)
is_control || edit_last_line
git revert --no-edit "$copy_id" >/dev/null || fail_setup "no revert on main"
! is_control || edit_last_line
{ git push -q origin main && git switch -q team && git merge -q --no-edit main >/dev/null; } || fail_setup "no merge"
[ "$(cat feature.c)" = "$(seq 8; echo edited)" ] || fail_setup "the merge has unexpected content"
git push -q origin team:refs/submit/team 2>"$WORK/push.log" || report_wrong "the merge keeps the revert, but: $(tr '\n' ' ' <"$WORK/push.log")"
report_right "the submit has landed"
