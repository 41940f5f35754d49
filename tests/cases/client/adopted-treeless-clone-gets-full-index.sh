#!/bin/bash
# Promise: "`--filter tree:0` with a profile fetches only the profile's trees"; Weir sets an unset index.sparse if the filter omits trees.
# Trigger: `git clone --filter=tree:0 --sparse`, `weir adopt`, and a sync with a profile.
# Expected: a sparse index, as in release 0.3.0. Failure: a full index, so every sync fetches the trees outside the profile.
# CONTROL=1 clones without --sparse.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
mkdir -p source/in source/out/level
echo 1 | tee source/in/file >source/out/level/file
commit_source first
push_source
options=(--sparse)
[ "$CONTROL" = 0 ] || options=()
git clone -q --filter=tree:0 "${options[@]}" "$REMOTE" workspace || fail_setup clone
echo in >directories
cd workspace || fail_setup cd
weir -q adopt && weir -q sync --sparse-file ../directories || fail_setup sync
echo 2 >../source/out/level/file
commit_source second
push_source
weir -q sync || fail_setup "second sync"
tree=$(git -C ../source rev-parse HEAD:out/level)
! git cat-file --batch-all-objects --batch-check 2>/dev/null | grep -q "$tree" || report_wrong "the sync fetched the tree out/level"
