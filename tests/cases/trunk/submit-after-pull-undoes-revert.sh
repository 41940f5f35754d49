#!/bin/bash
# Promise: "A commit lands a second time only if it is amended, or with --reapply"; also "after a revert".
# Trigger: ada's commit is replayed by a submit with stock Git, bob reverts it, and ada runs `git pull` (a merge) and submits her next commit.
# Expected: the reverted commit does not land again, or the submit is refused.
# Failure: the submit is a fast-forward, so the original commit lands beside its replayed copy and silently undoes bob's revert.
# CONTROL=1: ada's first submit is not replayed, since main has not moved.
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
commit_file src/a.c broken "break the build"
git push -q origin HEAD:refs/submit/main || fail_setup "no first submit"
use_identity bob
git pull -q
git revert --no-edit HEAD >/dev/null
git push -q || fail_setup "no revert"
[ "$(read_remote_file main src/a.c)" = v0 ] || fail_setup "the revert is not on main"
use_identity ada
git pull -q --no-edit || fail_setup "no pull"
commit_file notes.txt 1 "unrelated work"
git push origin HEAD:refs/submit/main || exit 0
content=$(read_remote_file main src/a.c)
copy_count=$(git -C "$WORK/seed" log --format=%s FETCH_HEAD | grep -cx 'break the build')
[ "$content $copy_count" = "v0 1" ] || report_wrong "src/a.c is '$content' on main after the revert, and main has the commit $copy_count times"
