#!/usr/bin/env bash
# Promise: stock Git works in a workspace, with the result that it has in any partial clone.
# Trigger: a workspace fetches a vendor's repository with --filter=blob:none, merges it, and pushes the merge to Weir.
# Expected: the push succeeds, as it does from a plain partial clone, where Git fetches the vendor's absent blobs first.
# Failure: the helper omits every object that is absent locally. The push fails with "refers to the missing blob" each time.
# CONTROL=1 pushes from a plain partial clone of the same cluster.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
commit_file game/main.cpp 1
git push -q $REMOTE main || fail_setup "first push"
git init -q $WORK/vendor
cd $WORK/vendor || exit 2
git config uploadpack.allowFilter true
git config uploadpack.allowAnySHA1InWant true
for version in 1 2 3; do commit_file engine/core.cpp "version $version"; done
cd $WORK || exit 2
if is_control; then git clone -q --filter=blob:none $REMOTE workspace; else weir clone -q $REMOTE workspace; fi || fail_setup clone
cd workspace || exit 2
git remote add vendor file://$WORK/vendor
git fetch -q --filter=blob:none vendor && git merge -q --allow-unrelated-histories -m merge vendor/main 2>/dev/null || fail_setup merge
output=$(git push origin main 2>&1) || report_wrong "git push failed: $(grep -m1 missing <<<"$output")"
[ "$(git ls-remote $REMOTE main | cut -f1)" = "$(git rev-parse HEAD)" ] || report_wrong "main did not move"
