#!/bin/bash
# Promise: a group cannot be deleted while a rule names it.
# Trigger: a repository whose push rule names @leads is deleted, the group is deleted and its name used again, and the repository is restored.
# Expected: the deletion of the group is refused, or the members of the new group gain nothing.
# Failure: it succeeds, and a member of the new group passes the restored repository's rule.
# CONTROL=1: the repository is not deleted.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_git bob
run_admin group create leads ada && run_admin rule set game push main @leads || fail_setup "no rule"
is_control || run_admin repo delete game --yes || fail_setup "no deletion"
run_admin group delete leads || exit 0
run_admin group create leads bob || exit 0
run_admin repo restore game || exit 0
use_identity bob
commit_file src/a.c v1
! git push -q || report_wrong "bob, of an unrelated group named leads, pushed to main"
