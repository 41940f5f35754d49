#!/bin/bash
# Promise: "A merge is refused if it has a removed commit that no branch reaches"; a replayed one "is also recognised by the id that was submitted".
# Trigger: a commit of a local topic branch is replayed by a submit, an administrator removes it from main, and its author merges the topic branch and submits.
# Expected: the submit is refused, as it is if the commit had kept its id.
# Failure: it is accepted without reapply, and the removed file is on main again.
# CONTROL=1: the first submit is not replayed, since main has not moved.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_git ada bob
use_identity bob
is_control || {
  commit_file other.txt 1
  git push -q || fail_setup "no push"
}
use_identity ada
git switch -qc topic
commit_file secret.key hunter2
git push -q origin HEAD:refs/submit/main || fail_setup "no first submit"
run_admin ref restore game main >/dev/null || fail_setup "no restore"
[ "$(read_remote_file main secret.key)" = absent ] || fail_setup "secret.key was not removed"
commit_file feature.c 1
git switch -q main
git pull -q
git merge -q --no-ff --no-edit topic || fail_setup "no merge"
git push origin HEAD:refs/submit/main || exit 0
[ "$(read_remote_file main secret.key)" = absent ] || report_wrong "secret.key is on main again, without reapply"
