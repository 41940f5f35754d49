#!/usr/bin/env bash
# Known issue: any unmarked tree or blob may be below the lost tree, so none is deleted until the repair.
# Promise: expired objects are deleted automatically.
# Trigger: the only copy of a tree of main is damaged, and the history index is lost too. Another branch then expires.
# Expected: the blob of the expired branch is deleted.
# Failure: each cycle fails.
# CONTROL=1: the tree is not damaged.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
git config --global core.compression 0
start_cluster 1 0 "retention = '1s'"
commit_file name-in-lost-tree live
git push -q "$REMOTE" main || fail_setup "the push failed"
segment=$(echo "$WORK"/voter1/repositories/*/segments/*.segment)
git checkout -q --orphan expired && git rm -qrf . && commit_file expired content
git push -q "$REMOTE" expired || fail_setup "the push failed"
stop_node voter1
offset=$(grep -abo name-in-lost-tree "$segment" | head -1 | cut -d: -f1)
[ -n "$offset" ] || fail_setup "the tree is not in $segment"
is_control || printf X | dd of="$segment" bs=1 seek="$offset" conv=notrunc status=none
rm -rf "$WORK"/voter1/repositories/*/history-index
start_node voter1
wait_until 30 git ls-remote "$REMOTE" || fail_setup "the voter did not start"
git push -q "$REMOTE" :expired || fail_setup "the branch was not deleted"
blob=$(git rev-parse expired:expired)
is_collected() {
  weir admin gc game >"$WORK/gc.log" 2>&1
  rm -rf "$WORK/reader" && git init -q "$WORK/reader"
  git -C "$WORK/reader" fetch "$REMOTE" "$blob" 2>&1 | grep 'has expired'
}
wait_until 12 is_collected && exit 0
grep -q "peers supplied" "$WORK/gc.log" || fail_setup "the blob did not expire: $(cat "$WORK/gc.log")"
report_wrong "the expired blob stays: $(cat "$WORK/gc.log")"
