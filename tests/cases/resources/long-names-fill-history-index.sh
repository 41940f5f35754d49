#!/usr/bin/env bash
# Promise: operations.md, "Sizing": about 22 bytes of memory for each object, with the history index.
# Trigger: one push of 200 KB and 2,000 objects, within every limit. One directory has 1,000 names of 4,096 bytes, and each of 1,000
#   commits has it under another name. The tip has one file. Each voter has a memory limit of 2 GiB.
# Expected: the push is refused, or the cluster goes on serving.
# Failure: the push is acknowledged. The history index bounds its paths by count only, and keeps a copy of the name for each: 4 GB on
#   every node. All voters run out of memory, also after a restart.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_cluster 3 0
weir admin repo create other >/dev/null
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the first push failed"
((CONTROL)) && name_length=8 || name_length=4096
python3 - $REMOTE $(git rev-parse HEAD) $name_length <<'END' || fail_setup "the pack was not sent"
import sys
from packs import *
url, commit_id, name_length = sys.argv[1], sys.argv[2], int(sys.argv[3])
pack = Pack()
blob_id = pack.add_object("blob", b"x")
directory_id = pack.add_tree([("100644", str(index).zfill(name_length), blob_id) for index in range(1000)])
for index in range(1000):
    commit_id = pack.add_commit(pack.add_tree([("40000", f"d{index}", directory_id)]), [commit_id])
tip_id = pack.add_commit(pack.add_tree([("100644", "f", blob_id)]), [commit_id])
print(len(pack.encode()), "bytes:", send_push(url, [(ZERO_ID, tip_id, "refs/heads/topic")], pack))
END
sleep 15
kill_process "${NODES[@]}"
start_node "${NODES[@]}"
sleep 15
if ! wait_until 30 is_ready "${NODES[@]}"; then
  dead_count=$(for name in "${NODES[@]}"; do is_running $name || echo; done | wc -l)
  push_output=$(timeout 30 git push -q ${URL[voter2]}/other.git main 2>&1 | head -1)
  report_wrong "45 s after a restart the voters are not ready, and $dead_count have died; $(cat $WORK/voter?.log | grep -c bad_alloc) times" \
    "std::bad_alloc; a push to another repository: ${push_output:-accepted}"
fi
git push -q ${URL[voter2]}/other.git main || report_wrong "a push to another repository fails"
