#!/bin/bash
# Promise: a submit is refused as "removed" only if the branch has dropped the commit or its copy. One fix may be on two branches.
# Trigger: one fix is submitted to team and to main. A later, unrelated push to main is undone by `weir admin ref restore`, and the fix stays on main.
#   team then merges main, and is submitted to main.
# Expected: the submit lands.
# Failure: it is refused, since the fix "was removed from main".
# Control: the unrelated push is not undone.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file fix.c v1
git push -q "$REMOTE" main || fail_setup "no push"
git remote add origin "$REMOTE"
git switch -qc team && commit_file feature.c 1 && git push -q origin team &&
  git switch -qc fix main && commit_file fix.c v2 &&
  git switch -q main && commit_file other.c 1 && git push -q origin main || fail_setup "no branches"
for branch in team main; do git push -q origin "fix:refs/submit/$branch" 2>"$WORK/push.log" || fail_setup "no submit to $branch"; done
git pull -q --ff-only origin main && commit_file mistake.c 1 && git push -q origin main || fail_setup "no later push"
is_control || weir admin ref restore game main >/dev/null || fail_setup "no restoration"
git fetch -q && git switch -q team && git merge -q --ff-only origin/team && git merge -q --no-edit origin/main || fail_setup "no merge"
[ "$(git show origin/main:fix.c)" = v2 ] || fail_setup "main has lost the fix"
git push -q origin team:refs/submit/main 2>"$WORK/push.log" || report_wrong "main has the fix, but: $(tr '\n' ' ' <"$WORK/push.log")"
report_right "the submit has landed"
