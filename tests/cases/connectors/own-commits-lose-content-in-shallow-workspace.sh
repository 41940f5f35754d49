#!/usr/bin/env bash
# Known issue: N51.
# Promise: W24 (pushed commits survive `git gc`), B10; docs: after expiry "local commits and files are intact". Needs Git 2.39 as `git`.
# Trigger: in a `weir clone --depth 1` workspace, commit on a branch and push it, and fetch a colleague's commit on top of it into
#   a review branch. `git gc` runs three weeks later (here: aged files). The review branch and the server's branch are deleted, and the retention (8 s) passes.
# Expected: the files of the user's own commits can be read from the local branch, as in any clone.
# Failure: `git gc` has deleted them locally, nothing pinned them, and the server says "expired". The content is lost.
# CONTROL=1 clones without --depth.
. "$(dirname "$0")/lib.sh"
start_cluster 1 0 "retention = '8s'"
commit_file file 1
commit_file file 2
is_control && depth_option= || depth_option=--depth=1
git push -q $REMOTE main && weir clone -q $depth_option $REMOTE $WORK/workspace || fail_setup clone
cd $WORK/workspace || exit 2
git switch -qc feature
commit_file mine "my work"
my_blob=$(git rev-parse HEAD:mine)
commit_file mine "my later work"
git push -q origin feature && git switch -q main || fail_setup "push of feature"
(
  cd $WORK/source || exit 2
  git fetch -q $REMOTE feature
  git switch -q --detach FETCH_HEAD
  commit_file theirs 1
  git push -q $REMOTE HEAD:feature
) || fail_setup colleague
git fetch -q origin feature:review || fail_setup fetch
find .git/objects -type f -exec touch -d '3 weeks ago' {} +
git gc -q || fail_setup "git gc"
git branch -qD review && git -C $WORK/source push -q $REMOTE :feature || fail_setup deletion
for index in $( # The user keeps working, which renews the pins.
  seq 20
); do
  weir sync -q
  git fetch -q
  sleep 1
done 2>$WORK/sync.log
weir admin gc game >/dev/null || fail_setup "weir admin gc"
[ "$(git show feature~1:mine 2>/dev/null)" = "my work" ] && exit 0
git init -q $WORK/probe
answer=$(git -C $WORK/probe fetch -q $REMOTE $my_blob 2>&1) && answer="it has the blob"
report_wrong "a file of the user's own commit is unreadable. The server: $answer. The sync: $(sort -u $WORK/sync.log | head -1)"
