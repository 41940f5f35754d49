#!/bin/bash
# Known issue: the README describes it.
# Trigger: `git clone --reference` borrows from a read-only mount of a workspace, into another file system. `weir evict` then runs in a container that lacks that file system.
# Expected: the clone stays intact, as it does under `git gc`, since refs still reach those blobs.
# Failure: it lacks blobs, and has no promisor remote to fetch them from.
# Control: `git gc --prune=now` in place of `weir evict`.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
for version in 1 2 3; do
  head -c 200k /dev/urandom >art.psd
  git add .
  git commit -qm $version
done
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace && weir -q -C $WORK/workspace hydrate --history || fail_setup "no workspace"
mkdir $WORK/other-disk && mount -t tmpfs -o size=16m tmpfs $WORK/other-disk || fail_setup "no mount"
# shellcheck disable=SC2016 # The inner shell expands its arguments.
unshare --mount sh -c 'mount --bind -o ro "$1" "$1" && git clone -q --reference "$1" "$2" "$3"' - $WORK/workspace $REMOTE $WORK/other-disk/borrower || fail_setup "no clone"
git -C $WORK/other-disk/borrower fsck --full || fail_setup "no intact clone"
if is_control; then command=(git gc -q --prune=now); else command=(weir evict); fi
# shellcheck disable=SC2016 # The inner shell expands its arguments.
(cd $WORK/workspace && unshare --mount sh -c 'umount ../other-disk && "$@"' - "${command[@]}") || fail_setup "the command has failed"
git -C $WORK/other-disk/borrower fsck --full >$WORK/fsck.log 2>&1 && git -C $WORK/other-disk/borrower checkout -q HEAD~2 || report_wrong "the clone is damaged: $(grep -m1 missing $WORK/fsck.log)"
report_right "the clone is intact"
