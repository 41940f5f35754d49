#!/usr/bin/env bash
# Promise: after a kill, the next sync, status or verify completes the checkout offline.
# Trigger: a sync is killed after it has written its intent log, within 5 s of an earlier sync that started the detached maintenance.
# Expected: with the cluster stopped, "weir status" completes the checkout.
# Failure: the maintenance has evicted the new version of the large file, so the completion fails with "no node is reachable",
#         "weir sync --no-fetch" exits with 6, and the working tree stays a mixture of two commits.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git config --global weir.cacheSize 0 # As when the host store is off, full or deleted.
write_version() {
  head -c 9M /dev/urandom >source/level.bin
  echo "$1" >source/a.txt
  commit_source "$1"
  push_source
}
write_version 1
weir -q clone "$REMOTE" game || fail_setup clone
write_version 2
second_commit=$(git -C source rev-parse HEAD)
write_version 3
cd game || exit 2
weir -q sync "$second_commit" || fail_setup "first sync"
[ "$CONTROL" != 1 ] || wait_for_maintenance .
run_until_system_call "$PWD" renameat2 weir sync main
[ -e .git/weir-checkout ] || fail_setup "the kill left no intent log"
wait_for_maintenance .
stop_dev_cluster
output=$(weir sync --no-fetch main 2>&1)
status=$?
[ $status = 0 ] && cmp -s level.bin ../source/level.bin || report_wrong "the offline completion exited with $status: $output"
