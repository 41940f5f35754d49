#!/bin/bash
# Promise: no weir command fails while a majority works, and a workspace uses the remembered nodes when the URL's node is down.
# Trigger: a submodule has a relative URL on the same cluster, and the one of three voters that is in the URL is killed.
# Expected: `weir sync --recurse-submodules` succeeds. Actual: HEAD moves, and the command exits with 3 (conflict), also with --force.
# CONTROL=1 kills another voter.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 3 --repo library
git init -q library
git -C library commit -q --allow-empty -m first
git -C library push -q "$WEIR_URL/library.git" main || fail_setup push
git -C source remote add origin "$REMOTE"
git -C source submodule -q add ../library.git library || fail_setup "submodule add"
commit_source first
push_source
weir -q clone --recurse-submodules "$REMOTE" workspace || fail_setup clone
git -C source/library commit -q --allow-empty -m second
git -C source/library push -q origin HEAD:main || fail_setup push
commit_source second
push_source
kill -9 "$(python3 -c "import json; print(json.load(open('cluster/cluster.json'))['nodes'][$CONTROL]['pid'])")" || fail_setup kill
cd workspace || fail_setup cd
weir -q fetch || fail_setup "the workspace's own fetch did not fail over"
output=$(weir -q sync --recurse-submodules 2>&1) || report_wrong "exit code $?: $(head -n 1 <<<"$output")"
