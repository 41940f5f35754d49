#!/usr/bin/env bash
# Promise: the loss of the history index costs only time.
# Trigger: one block of a stopped voter's history-index file gives EIO. Needs root and a loop device.
# Expected: the voter logs that the index will be rebuilt, and becomes ready.
# Failure: it reads the file through mmap, and dies of SIGBUS at every start, with no line in its log that names the file.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
mount_voter_disk
start_cluster 3 0 "storage.reserved_space = '20MiB'"
python3 - $REMOTE <<'END' || fail_setup "the push failed"
import sys
from packs import *
pack, parent_ids = Pack(), []
for index in range(600):
    parent_ids = [pack.add_commit(pack.add_tree([("100644", "f", pack.add_object("blob", b"%d" % index))]), parent_ids)]
sys.exit(not send_push(sys.argv[1], [(ZERO_ID, parent_ids[0], "refs/heads/main")], pack)[0])
END
index_file=$WORK/voter1/data/repositories/1/history-index
wait_until 30 test -s $index_file || fail_setup "no history index"
stop_node voter1
# The control damages the same block, but leaves it readable.
if ((CONTROL)); then flip_bit $index_file 5000; else make_block_unreadable $index_file 1; fi
for _ in 1 2 3; do
  start_node voter1
  wait_until 15 is_ready voter1 && exit 0
  is_running voter1 && report_wrong "voter1 runs, but is not ready"
done
report_wrong "voter1 has died at each of 3 starts; the last line of its log: $(tail -1 $WORK/voter1.log | cut -c1-150)"
