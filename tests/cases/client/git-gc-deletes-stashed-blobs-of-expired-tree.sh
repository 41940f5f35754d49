#!/usr/bin/env bash
# Known issue: N50.
# Promise: W29 (after expiry, local commits and files are intact), W1, W30.
# Trigger: the workspace has fetched the trees of a branch that has since been deleted and has expired. The user then creates a directory
#          with the same content as one of that branch, stashes it, and runs "weir fetch". Two weeks later a plain "git gc" runs.
#          No pin can help, since the server's copy was deleted before the stash. In the control the content differs.
# Expected: "git stash pop" restores the file.
# Failure: Git does not traverse the tree, which is in a promisor pack, and prunes the only copy of the blob. "weir verify" exits with 0.
. "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster --retention 5s
echo 1 >source/README
commit_source first
push_source
git -C source switch -qc abandoned
mkdir source/levels
seq $((1 + CONTROL)) 1000 >source/levels/harbor.map
commit_source "Add a level"
push_source abandoned
weir -q clone "$REPOSITORY_URL" game || fail_setup clone
push_source :abandoned
for round in $(seq 16); do
  weir -q admin gc game >/dev/null || fail_setup "round $round"
  sleep 1
done
cd game || exit 2
mkdir levels
seq 1000 >levels/harbor.map
git stash -qu && weir -q fetch || fail_setup stash
find .git/objects/?? -type f -exec touch -d '15 days ago' {} + # Older than gc.pruneExpire.
git gc -q || fail_setup gc
verify_output=$(weir verify 2>&1)
output=$(git stash pop -q 2>&1)
[ "$(cat levels/harbor.map 2>/dev/null)" = "$(seq 1000)" ] || report_wrong "the stashed file is lost: $(grep -m1 fatal <<<"$output"); weir verify: $verify_output"
