#!/usr/bin/env bash
# Known issue: N25.
# Promise: C16 ("a damaged state database is rebuilt"), O22.
# Trigger: one block of the MANIFEST in a stopped voter's state/ gives EIO. Needs root and a loop device.
# Expected: the database is moved to state.damaged and rebuilt, or the status names the problem.
# Failure: RocksDB reports an IOError, which Weir takes for a full disk. The voter never saves its state again, and logs a warning twice a
#   second, while the status shows it as ready with no problem.
. "$(dirname "$0")/lib.sh"
mount_voter_disk
start_cluster 3 0 "storage.reserved_space = '20MiB'"
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the push failed"
sleep 2
shut_down_node voter1
manifest_file=$WORK/voter1/data/state/$(cat $WORK/voter1/data/state/CURRENT)
# The control damages the same block, but leaves it readable.
if ((CONTROL)); then flip_bit $manifest_file 10; else make_block_unreadable $manifest_file 0; fi
start_node voter1
sleep 20
count_failures() { grep -c 'state save failed' $WORK/voter1.log; }
earlier_count=$(count_failures)
sleep 10
(($(count_failures) > earlier_count)) || exit 0
weir admin status | grep -q '^voter1: ' && exit 0
report_wrong "voter1 has failed to save its state $(count_failures) times in 30 s, and the status says: $(weir admin status | awk '$1 == "voter1"' | xargs)"
