#!/usr/bin/env bash
# Known issue: any unmarked chunk may be in the lost list, so none is deleted until the repair.
# Promise: expired objects are deleted automatically.
# Trigger: the only copy of the chunk list of a large file of main is damaged. A branch with another large file then expires.
# Expected: the chunks of the expired file are erased.
# Failure: they stay, and `weir admin gc` fails.
# CONTROL=1: the list is not damaged.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0 "retention = '1s'"
push_large_file() { # BRANCH
  head -c 6M /dev/urandom >file
  { git add file && git commit -qm file && git push -q "$REMOTE" "HEAD:refs/heads/$1"; } || fail_setup "the push failed"
}
list_segments() { find "$WORK/voter1/repositories" -name '*.segment' "$@"; }
push_large_file main
segment=$(list_segments -size -1000k)
stop_node voter1
is_control || printf XXXX | dd of="$segment" bs=1 seek=20 conv=notrunc status=none
start_node voter1
wait_until 30 git ls-remote "$REMOTE" || fail_setup "the voter did not start"
git checkout -q --orphan expired
push_large_file expired
git push -q "$REMOTE" :expired || fail_setup "the branch was not deleted"
is_erased() {
  weir admin gc game --erase >"$WORK/gc.log" 2>&1
  [ "$(list_segments -size +1M | wc -l)" = 1 ]
}
wait_until 15 is_erased && exit 0
grep -q 'no chunk' "$WORK/gc.log" || fail_setup "the file did not expire: $(cat "$WORK/gc.log")"
report_wrong "the expired chunks stay: $(cat "$WORK/gc.log")"
