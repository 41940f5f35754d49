#!/bin/bash
# Known issue: the history index has no mode changes or gitlinks.
# Promise: L6, and docs/users/locks.md: an edit branch ends when the trunk includes its version, also after a squash or a rebase.
# Trigger: the edit branch art makes build.sh executable. A copy of that commit and a later edit of the file are pushed to the
#   branch review, and main is then fast-forwarded to it. EDIT=gitlink moves a submodule twice instead.
# Expected: bob gets the lock at main's version, which is the newest.
# Failure: the lock is refused, and names art. list_missing_paths() asks only the history index about stored commits.
# CONTROL=1 changes the file's content instead of its mode.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
path=build.sh edit_kind=${EDIT:-mode}
is_control && edit_kind=content
set_gitlink() { git update-index --add --cacheinfo "160000,${1}111111111111111111111111111111111111111,$path"; }
commit_version() {
  case $edit_kind$1 in
  gitlink*) set_gitlink $1 ;;
  mode2) chmod +x $path && git add $path ;;
  *) echo v$1 >$path && git add $path ;;
  esac && git commit -qm "version $1"
}
commit_version 1
start_lock_project
git switch -qc art && weir -q lock $path >/dev/null || fail_setup "no lock"
commit_version 2 && git push -q origin art && weir -q unlock $path >/dev/null || fail_setup "no edit branch"
git switch -q main && git cherry-pick -x art >/dev/null && commit_version 3 || fail_setup "no copy"
git push -q origin main:review && git push -q origin main || fail_setup "no push"
cd "$WORK/bob" && git fetch -q && git reset -q --hard origin/main || fail_setup "no sync"
output=$(weir lock $path 2>&1) && report_right "the lock is granted"
grep -q 'on branch art' <<<"$output" || fail_setup "$output"
report_wrong "main has a copy of art's edit and a later edit, and the lock is refused: $output"
