#!/usr/bin/env bash
# Promise: pushed commits survive `git gc`. Needs Git 2.39 as `git`; Git 2.56 repairs this itself.
# Trigger: in a `weir clone --depth 1` workspace, push a feature branch, pull main after the merge, and run `git gc` three weeks later.
# Expected: the objects of the local branch `feature` stay, and `git fsck` and `weir verify` pass.
# Failure: `git gc` deletes trees and blobs of the pushed commits. `git fsck` reports broken links, and `weir verify` exits with 8.
# CONTROL=1 clones without --depth.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
for version in 1 2 3; do commit_file file "version $version"; done
is_control && depth_option= || depth_option=--depth=1
git push -q $REMOTE main && weir clone -q $depth_option $REMOTE $WORK/workspace || fail_setup clone
cd $WORK/workspace || exit 2
git switch -qc feature
for version in 1 2 3; do commit_file mine "work $version"; done
git push -q origin feature || fail_setup "push of feature"
(
  cd $WORK/source || exit 2
  git fetch -q $REMOTE feature
  git merge -q --no-ff -m merge FETCH_HEAD
  git push -q $REMOTE main
) || fail_setup merge
git switch -q main && git pull -q && weir verify >/dev/null || fail_setup pull
find .git/objects -type f -exec touch -d '3 weeks ago' {} +
git gc -q || fail_setup "git gc"
output=$(weir verify 2>&1) || report_wrong "after git gc, weir verify exits with $?: $(tr '\n' ' ' <<<"$output")"
output=$(git fsck --no-dangling 2>&1) || report_wrong "after git gc, git fsck fails: $(tail -1 <<<"$output")"
