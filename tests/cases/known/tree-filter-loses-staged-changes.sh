#!/bin/bash
# Known issue: the README describes it.
# Trigger: in a workspace with a profile and `--filter tree:0`, a file is added with `git add -N`, and `git mv` renames another.
# Expected: the index keeps the staged change. Failure: Git before 2.56 damages the sparse index that this filter needs.
# Control: the default filter.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
for path in art/a art/b engine/a engine/b engine/c tools/a README; do commit_file $path $path; done
commit_file .weir/profiles/engine engine
git push -q $REMOTE main
is_control && filter=blob:none || filter=tree:0
weir -q clone --profile engine --filter $filter $REMOTE $WORK/workspace || fail_setup "no clone"
cd $WORK/workspace || exit 2
git ls-files >/dev/null # It fetches the trees outside the profile.
echo staged >engine/c
git add engine/c
echo later >engine/c
echo new >engine/new
git add -N engine/new
git mv engine/a engine/renamed
[ "$(git show :engine/c 2>&1)" = staged ] && [ -z "$(git ls-files | uniq -d)" ] && weir status >/dev/null && report_right "the index is intact"
report_wrong "$(git --version): the staged engine/c is '$(git show :engine/c 2>&1 | head -1)'; index: $(git ls-files | xargs)"
