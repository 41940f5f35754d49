#!/bin/bash
# Promise: L8, `weir unlock` exits with 3 if a local branch has an unsubmitted edit of the file.
# Trigger: ada has an unrelated unpushed commit, merges bob's version of hero.psd with `git pull`, locks the file,
#   and commits `git revert` of bob's change. EDIT=rename instead renames a file that bob has added.
# Expected: exit code 3, and the lock stays.
# Failure: the lock is released with no warning. bob locks and submits the file, and ada's commit conflicts.
# CONTROL=1 pulls with --rebase.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
[ "${EDIT:-revert}" = rename ] && path=villain.psd || path=hero.psd
commit_file notes.txt unpushed || fail_setup "no local commit"
(cd "$WORK/bob" && commit_file $path v2 && git push -q origin main) || fail_setup "no push of bob"
is_control && option=--rebase || option=--no-rebase
git pull -q --no-edit $option && weir -q lock $path >/dev/null || fail_setup "no pull or no lock"
if [ $path = hero.psd ]; then git revert --no-edit origin/main >/dev/null; else git mv $path boss.psd && git commit -qm rename; fi || fail_setup "no edit"
git diff --quiet origin/main HEAD -- $path && fail_setup "HEAD has the version of origin/main"
output=$(weir unlock $path 2>&1)
exit_code=$?
[ $exit_code = 3 ] && is_locked $path && report_right "the unlock was refused"
[ $exit_code = 0 ] || fail_setup "the unlock exited with $exit_code: $output"
(cd "$WORK/bob" && weir -q lock $path && commit_file $path v3 && weir -q submit --unlock) >/dev/null || fail_setup "bob cannot edit $path"
weir -q submit >/dev/null 2>&1
report_wrong "'$output' beside an unpushed edit of $path on main; bob has submitted it since, and ada's submit exits with $?"
