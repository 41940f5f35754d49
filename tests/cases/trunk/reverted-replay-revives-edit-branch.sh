#!/bin/bash
# Promise: an edit branch counts only until the trunk includes its version.
# Trigger: ada pushes a locked edit to the branch paint and unlocks. cy submits that branch, which is replayed, and then reverts the edit on main.
# Expected: bob, at the tip of main, can lock the file, since main has merged the edit.
# Failure: paint counts again. The lock is refused, and the message tells bob to merge the edit that was reverted.
# CONTROL=1: the submit is not replayed, since main has not moved.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob
clone_with_git cy
use_identity ada
git switch -qc paint
weir lock art/hero.psd || fail_setup "no lock"
commit_file art/hero.psd v1
git push -q -o unlock origin paint || fail_setup "no push"
use_identity cy
git fetch -q
is_control || {
  commit_file other.txt 1
  git push -q || fail_setup "main has not moved"
}
git push -q origin origin/paint:refs/submit/main || fail_setup "no submit"
git pull -q
git revert --no-edit HEAD >/dev/null
git push -q || fail_setup "no revert"
use_identity bob
weir sync -q || fail_setup "no sync"
output=$(weir lock art/hero.psd 2>&1) || report_wrong "$(tr -s '\n ' ' ' <<<"$output")"
