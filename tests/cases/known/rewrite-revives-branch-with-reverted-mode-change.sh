#!/bin/bash
# Promise: L6, and "A later revert does not bring it back" (docs/users/locks.md).
# Trigger: the edit branch art makes build.sh executable. It lands on main as a copy, in one push with a secret, and is reverted.
#   A force-push then drops only the secret, and keeps the copy and its revert. EDIT=gitlink moves a submodule instead.
# Expected: bob gets the lock at main's version. Failure: art is an edit branch again, and the lock is refused.
# CONTROL=1 changes the file's content instead of its mode.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
path=build.sh
set_gitlink() { git update-index --add --cacheinfo "160000,${1}111111111111111111111111111111111111111,$path"; }
if [ "${EDIT:-mode}" = gitlink ] && ! is_control; then set_gitlink 1 && git commit -qm gitlink; else commit_file $path v1; fi
start_lock_project
weir admin ref unprotect game HEAD >/dev/null && git switch -qc art && weir -q lock $path >/dev/null || fail_setup "no lock"
if is_control; then echo v2 >$path && git add $path; elif [ "${EDIT:-mode}" = gitlink ]; then set_gitlink 2; else chmod +x $path && git add $path; fi
git commit -qm edit && git push -q origin art && weir -q unlock $path >/dev/null || fail_setup "no edit branch"
git switch -q main && git cherry-pick -x art >/dev/null && copy=$(git rev-parse HEAD) && commit_file secret x && git push -q origin main || fail_setup "no copy"
git revert --no-edit $copy >/dev/null && git push -q origin main || fail_setup "no revert"
git rebase -q --onto $copy HEAD~1 && git push -qf origin main || fail_setup "no rewrite"
cd "$WORK/bob" && git fetch -q && git reset -q --hard origin/main || fail_setup "no sync"
output=$(weir lock $path 2>&1) && report_right "the lock is granted"
grep -q 'on branch art' <<<"$output" || fail_setup "$output"
report_wrong "main keeps the copy and its revert, and the lock is refused: $output"
