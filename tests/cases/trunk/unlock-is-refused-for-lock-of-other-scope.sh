#!/bin/bash
# Promise: A lock of a scope covers only that branch; `submit --unlock` releases the locks of the edited files.
# Trigger: ada has locked a file on the scope release, and has an unpushed commit there. She submits an edit of the same
#          file to main with --unlock, under her separate lock of the default scope.
# Expected: the submit lands and releases main's lock. The lock and the edit on release are independent of it.
# Failure: "it would unlock 'art/hero.psd', which has a commit that is not being pushed, on refs/heads/release".
#         The submit to release is refused in the same way, because of main.
# CONTROL=1: no commit on release.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob cy
use_identity ada
run_step git push origin main:release
run_step run_admin rule set game lock-scope release
run_step git switch release
run_step weir lock art/hero.psd
is_control || run_step commit_file art/hero.psd hotfix
run_step git switch main
run_step weir lock art/hero.psd
run_step commit_file art/hero.psd v1
output=$(weir submit --unlock 2>&1) || report_wrong "$output"
weir locks | grep -q release || report_wrong "the lock of release was released"
