#!/usr/bin/env bash
# Trigger: a workspace with two further promisor remotes fetches only a release tag of one, merges it, and pushes.
# Expected: the push succeeds. The defect: "refers to the missing blob", since no remote-tracking ref of that remote reaches the blobs.
# CONTROL=1 pushes from a plain partial clone.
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
create_vendor audio
if [ "$CONTROL" = 1 ]; then git clone -q --filter=blob:none "$REMOTE" workspace; else weir clone -q "$REMOTE" workspace; fi || fail_setup clone
cd workspace || exit 2
for name in engine audio; do git remote add $name "file://$WORK/$name"; done
git fetch -q --filter=blob:none audio && git fetch -q --filter=blob:none engine tag engine-release || fail_setup fetch
git merge -q --allow-unrelated-histories -m merge engine-release 2>/dev/null || fail_setup merge
output=$(git push origin main 2>&1) || report_wrong "git push failed: $output"
