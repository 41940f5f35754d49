#!/usr/bin/env bash
# Promise: after damage to the journal, commits are safe, and the error and the manual say to run `weir sync --force HEAD`.
# Trigger: the journal is damaged while HEAD is a commit that has not been pushed.
# Expected: that command restores the tree of HEAD.
# Failure: it exits with 4 ("object ... is not in the repository"), because a forced sync needs the revision on the server. The mount stays
#   empty, and every Git command that reads the index fails. `weir sync --force main` works, and drops the commit from the branch.
# CONTROL=1 pushes the commit first.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo old >source/file
commit_and_push_source
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null || fail_setup clone
echo committed >game/file
timeout 30 git -C game commit -qam local || fail_setup commit
commit=$(timeout 20 git -C game rev-parse HEAD)
! is_control || timeout 60 weir -C game push >/dev/null || fail_setup push
timeout 60 weir unmount game >/dev/null || fail_setup unmount
printf XXXX | dd of="$(echo game/.weir-*/weir-virtual/journal)" bs=1 seek=100 conv=notrunc status=none
timeout 60 weir mount game >mount.log 2>&1
remedy=$(sed -n "s/.*Run '\(weir [^']*\)' to restore.*/\1/p" mount.log)
[ -n "$remedy" ] || fail_setup "no remedy in: $(cat mount.log)"
(cd game && timeout 60 $remedy) >repair.log 2>&1 || report_wrong "'$remedy' exited with $?: $(tail -n 1 repair.log)"
[ "$(timeout 20 git -C game rev-parse HEAD)" = "$commit" ] && [ "$(timeout 20 cat game/file)" = committed ] ||
  report_wrong "'$remedy' did not restore the local commit's tree"
echo "OK: the tree is restored"
