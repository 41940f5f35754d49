#!/bin/bash
# Promise: "An unlocked edit elsewhere blocks nobody".
# Trigger: ada deletes her unmerged edit branch `repaint`. bob later pushes an unlocked edit of the file to a new branch of that name.
# Expected: ada, whose HEAD is the trunk, is granted the lock.
# Failure: it is refused, and names bob's branch.
# Control: bob's branch has another name.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd && commit_file hero.psd ada && git push -q origin HEAD:refs/heads/repaint && weir -q unlock hero.psd &&
  git push -q origin :repaint && git reset -q --hard origin/main || fail_setup "no abandoned edit branch"
is_control && branch=experiment || branch=repaint
cd $WORK/bob || exit 2
commit_file hero.psd bob
git push -q origin HEAD:refs/heads/$branch || fail_setup "no push"
weir -C $WORK/ada lock hero.psd >$WORK/lock.log 2>&1 || report_wrong "$(tr '\n' ' ' <$WORK/lock.log)"
report_right "the lock is granted"
