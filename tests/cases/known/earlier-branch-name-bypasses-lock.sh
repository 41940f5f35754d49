#!/bin/bash
# Trigger: ada locks a new file in an empty repository, and pushes two versions to `trunk`, so no default branch is set. bob creates
#   the branch `aaa`, which sorts first, from her first version, merges `trunk` with `-s ours`, and pushes that to both.
# Expected: a push of his is refused, and `trunk` keeps her latest version.
# Failure: `trunk` goes back to the superseded version while she holds the lock.
# Control: `trunk` is the default branch.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
clone_as ada
cd $WORK/ada || exit 2
weir -q lock --new hero.psd || report_right "an empty repository grants no lock"
git switch -qc trunk
commit_file readme base
git push -q origin trunk 2>/dev/null
commit_file hero.psd v1
commit_file hero.psd v2
git push -q origin trunk 2>/dev/null || fail_setup "no push"
! is_control || weir admin repo set-default-branch game trunk >/dev/null
clone_as bob
cd $WORK/bob || exit 2
git switch -qc aaa origin/trunk~1
commit_file notes bob
git push -q origin aaa 2>$WORK/push.log || report_right "$(grep rejected $WORK/push.log)"
git merge -q -s ours -m merge origin/trunk
for branch in aaa trunk; do git push -q origin HEAD:$branch 2>$WORK/push.log || report_right "$(grep rejected $WORK/push.log)"; done
is_locked hero.psd || fail_setup "no lock"
report_wrong "ada holds the lock and pushed v2, but bob moved trunk to '$(git show origin/trunk:hero.psd)'"
