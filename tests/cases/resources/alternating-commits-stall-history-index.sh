#!/usr/bin/env bash
# Promise: a history is served at a cost that follows its object count.
# Trigger: one push of 4 MB, within every limit: 20,000 commits that alternate between a tree of 500,000 files and a tree of one.
# Expected: the push is refused, or later commits can be fetched, and the node is ready after a restart.
# Failure: the push is acknowledged in a second. The history indexer then holds its lock while it compares 10^10 tree entries,
#   since its budget does not count the entries that it compares. No later commit of the repository can be fetched
#   meanwhile, and after a restart the node is not ready. Every node does the same work.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
restrict_cores
start_cluster 1 0
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the first push failed"
((CONTROL)) && file_count=50 || file_count=500000
python3 - $REMOTE $(git rev-parse HEAD) $file_count <<'END' || fail_setup "the pack was not sent"
import sys
from packs import *
url, commit_id, file_count = sys.argv[1], sys.argv[2], int(sys.argv[3])
pack = Pack()
blob_id = pack.add_object("blob", b"x")
tree_ids = [pack.add_tree([("100644", f"{index:06x}", blob_id) for index in range(file_count)]), pack.add_tree([("100644", "f", blob_id)])]
for index in range(20000):
    commit_id = pack.add_commit(tree_ids[index % 2], [commit_id], time=1700000000 + index)
print(len(pack.encode()), "bytes:", send_push(url, [(ZERO_ID, commit_id, "refs/heads/topic")], pack))
END
sleep 2
commit_random_file b 100
timeout 60 git push -q $REMOTE main || report_wrong "a later push does not finish in 60 s"
timeout 60 git clone -q --single-branch -b main $REMOTE $WORK/clone && exit 0
cpu_seconds=$(get_cpu_seconds voter1)
kill_process voter1
start_node voter1
wait_until 60 is_ready voter1 && readiness=ready || readiness="not ready"
report_wrong "a clone of main, which has 2 commits, does not finish in 60 s ($cpu_seconds s of CPU time); 60 s after a restart the node is $readiness"
