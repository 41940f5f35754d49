#!/usr/bin/env bash
# Known issue: N52.
# Promise: W28 (fetches and "weir pin" cover what stopped operations need).
# Trigger: "git cherry-pick A B" stops at A with a conflict, and the server's branch with both commits is deleted.
#          The user fetches and pins for longer than the retention period. In the control a local branch names B.
# Expected: "git cherry-pick --continue" applies B.
# Failure: only CHERRY_PICK_HEAD is pinned, and not the commits of sequencer/todo. The files of B have expired.
. "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster --retention 6s
echo 1 >source/file
commit_source first
git -C source branch feature
echo main >source/file
commit_source main
git -C source switch -q feature
echo feature >source/file
commit_source A
echo second >source/other
commit_source B
push_source main feature
weir -q clone "$REPOSITORY_URL" game || fail_setup clone
cd game || exit 2
[ "$CONTROL" != 1 ] || git branch -q keep origin/feature
git cherry-pick origin/feature~1 origin/feature >/dev/null 2>&1 && fail_setup "no conflict"
push_source :feature
for round in $(seq 18); do
  weir -q fetch && weir -q pin && weir -q admin gc game >/dev/null || fail_setup "round $round"
  sleep 1
done
echo resolved >file
git add file
output=$(GIT_EDITOR=true git cherry-pick --continue 2>&1) || report_wrong "git cherry-pick --continue failed: $output"
