#!/bin/bash
# Promise: a pin restarts a commit's retention period.
# Trigger: voter1 is partitioned for about 2 s. `weir pin --remove` reaches it, and succeeds through another voter.
#   The same identity then pins the commit through voter2, and the partition ends.
# Expected: the pin that was acknowledged last exists.
# Actual: voter1 appends its copy of the removal, which deletes the later pin with no message.
# CONTROL=1: no partition.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file a.bin 100
git push -q "$REMOTE" main || fail_setup "no push"
commit=$(git rev-parse HEAD)
weir clone -q "$REMOTE" "$WORK/first" || fail_setup "no first clone"
weir clone -q "${URL[voter2]}/game.git" "$WORK/second" || fail_setup "no second clone"
weir -C "$WORK/first" pin "$commit" || fail_setup "no first pin"
is_control || partition_node voter1
weir -C "$WORK/first" pin --remove "$commit" || fail_setup "no removal"
weir -C "$WORK/second" pin "$commit" || fail_setup "no second pin"
restore_network voter1
wait_until 30 get_ref voter1 main
wait_until 30 is_healthy || fail_setup "voter1 has not returned"
sleep 3
pins=$(weir admin --json pin list game) || fail_setup "no list of pins"
grep -q "$commit" <<<"$pins" || report_wrong "the pin of $commit was acknowledged after the removal, and is gone after voter1 has returned"
