#!/usr/bin/env bash
# Promise: docs/operators/migration.md: "Add --default-branch unless that is main or master".
# Trigger: the old repository's default branch is master, and it also has a stale branch main. The guide is followed as written.
# Expected: the default branch is master. Failure: it is main, with no warning. Clones get the stale branch, and master is unprotected.
# CONTROL=1: the stale branch has another name.
# IMPORT_SCRIPT names the import script; the default is weir-import-repository, or scripts/import-repository below the current directory.
IMPORT_SCRIPT=${IMPORT_SCRIPT:-$(command -v weir-import-repository || echo "$PWD/scripts/import-repository")}
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
[ -f "$IMPORT_SCRIPT" ] || fail_setup "set IMPORT_SCRIPT"
start_named_nodes a ""
git checkout -qb master
commit_random_file first 10
if [ $CONTROL = 0 ]; then git branch main; else git branch stale; fi
commit_random_file second 10
git clone -q --mirror . $WORK/game.git
create_repository game
bash "$IMPORT_SCRIPT" $WORK/game.git $REMOTE >/dev/null 2>&1 || exit 0
head_target=$(git ls-remote --symref $REMOTE HEAD | awk '/^ref:/ {print $2}')
[ "$head_target" = refs/heads/master ] && exit 0
git push -qf $REMOTE master~:master
report_wrong "the default branch is $head_target; a force-push of master exited with $?"
