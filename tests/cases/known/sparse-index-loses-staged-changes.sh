#!/bin/bash
# Trigger: in a workspace with a profile and default settings, a file is added with `git add -N`, and `git mv` renames another.
# Expected: the index keeps its entries and the staged change.
# Failure: Git damages the sparse index that weir turned on, and the staged change is lost.
# Control: index.sparse=false.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
for path in art/a art/b engine/a engine/b engine/c tools/a README; do commit_file $path $path; done
commit_file .weir/profiles/engine engine
git push -q $REMOTE main
weir -q clone --profile engine $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
! is_control || {
  git config index.sparse false
  git config --worktree index.sparse false
}
echo staged >engine/c
git add engine/c
echo later >engine/c
echo new >engine/new
git add -N engine/new
git mv engine/a engine/renamed
[ "$(git show :engine/c 2>&1)" = staged ] && [ -z "$(git ls-files | uniq -d)" ] && weir status >/dev/null && report_right "the index is intact with $(git --version)"
report_wrong "$(git --version): the staged engine/c is '$(git show :engine/c 2>&1 | head -1)'; index: $(git ls-files | sort | uniq -c | xargs); weir status exits with $(
  weir status >/dev/null 2>&1
  echo $?
)"
