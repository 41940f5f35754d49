#!/usr/bin/env bash
# Trigger: a workspace fetches a second promisor remote with --filter=tree:0.
# Expected: exit code 0, as from `git fsck`. The defect: exit code 8, "the repository is damaged".
# CONTROL=1 fetches with --filter=blob:none.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
create_vendor() { # create_vendor NAME: a repository with three commits and the tag NAME-release.
  git init -q "$1" && git -C "$1" config uploadpack.allowFilter true && git -C "$1" config uploadpack.allowAnySHA1InWant true
  for version in 1 2 3; do
    echo "$1 $version" >"$1/$1.cpp"
    git -C "$1" add . && git -C "$1" commit -qm "$version" || fail_setup "commit in $1"
  done
  git -C "$1" tag "$1-release"
}
create_vendor engine
weir clone -q "$REMOTE" workspace && cd workspace || fail_setup clone
[ "$CONTROL" = 1 ] && filter=blob:none || filter=tree:0
git remote add engine "file://$WORK/engine" && git fetch -q --filter=$filter engine || fail_setup fetch
output=$(weir verify 2>&1) || report_wrong "weir verify exits with $?: $output"
