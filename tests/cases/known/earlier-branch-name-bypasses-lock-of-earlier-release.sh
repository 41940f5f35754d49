#!/bin/bash
# Trigger: under 0.2.0, a repository has `trunk` and no default branch, bob has an edit on `unlocked-edit`, and ada locks the file.
#   After the upgrade, bob copies `unlocked-edit` to `aaa`, which sorts first, and pushes it to `trunk`.
# Expected: a push of his is refused.
# Failure: `trunk` gets his version while she holds the lock.
# Control: `trunk` is made the default branch after the upgrade.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
lock_without_default_branch() {
  start_cluster 1 0
  commit_file hero.psd v1
  git push -q $REMOTE HEAD:refs/heads/trunk 2>/dev/null || fail_setup "no push"
  clone_as ada
  clone_as bob
  cd $WORK/bob || exit 2
  commit_file hero.psd bob
  git push -q origin HEAD:refs/heads/unlocked-edit 2>/dev/null || fail_setup "no push"
  weir -q -C $WORK/ada lock hero.psd || fail_setup "no lock"
  weir daemon stop >/dev/null 2>&1
  stop_node voter1
}
load_release_data 0.2.0 lock_without_default_branch
cd $WORK/bob || exit 2
configure_voter 1 1
export WEIR_URL=${URL[voter1]}
start_node voter1
wait_until 40 is_healthy || fail_setup "no upgrade"
has_highest_level() { ! weir admin status | grep -q "^Format level: 2"; }
wait_until 40 has_highest_level || fail_setup "the format level does not rise"
! is_control || weir admin repo set-default-branch game trunk >/dev/null
for branch in aaa trunk; do git push -q origin HEAD:refs/heads/$branch 2>$WORK/push.log || report_right "$(grep rejected $WORK/push.log)"; done
is_locked hero.psd || fail_setup "no lock"
report_wrong "ada holds the lock, but bob moved trunk to his version '$(git show origin/trunk:hero.psd)'"
