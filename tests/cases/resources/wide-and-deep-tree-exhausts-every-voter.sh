#!/usr/bin/env bash
# Promise: limits.md: "The history index: at most 1,000,000 paths plus 8 for each object. A commit
#   past that is served from its trees".
# Trigger: one push of 150 KB, within every limit. Its first commit has 1,000 nested directories of 30,000 files each
#   (1 MB for a tree), and its tip has one file. Each voter has a memory limit of 2 GiB.
# Expected: the push is refused, or the cluster goes on serving.
# Failure: the push is acknowledged. The history indexer of every voter then needs about 4 GB, and retries for ever. No voter
#   is ready again, also after a restart, and pushes to every repository fail.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_cluster 3 0
weir admin repo create other >/dev/null
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the first push failed"
((CONTROL)) && depth=3 || depth=1000
python3 - $REMOTE $(git rev-parse HEAD) $depth <<'END' || fail_setup "the pack was not sent"
import sys
from packs import *
url, parent_id, depth = sys.argv[1], sys.argv[2], int(sys.argv[3])
pack = Pack()
blob_id = pack.add_object("blob", b"x")
tree_id = small_tree_id = pack.add_tree([("100644", "f", blob_id)])
files = b"".join(b"100644 f%06x\0" % index + bytes.fromhex(blob_id) for index in range(30000))
base_id = None
for _ in range(depth):
    entry = b"40000 a\0" + bytes.fromhex(tree_id)
    tree_id = hash_object("tree", entry + files)
    if base_id:
        copy_instruction = b"\xf1" + bytes([len(entry)]) + len(files).to_bytes(3, "little")
        pack.add_delta(base_id, encode_varint(len(entry) + len(files)) * 2 + bytes([len(entry)]) + entry + copy_instruction)
    else:
        base_id = pack.add_object("tree", entry + files)
tip_id = pack.add_commit(small_tree_id, [pack.add_commit(tree_id, [parent_id])])
print(len(pack.encode()), "bytes:", send_push(url, [(ZERO_ID, tip_id, "refs/heads/topic")], pack))
END
sleep 15
kill_process "${NODES[@]}"
start_node "${NODES[@]}"
sleep 15
if ! wait_until 45 is_ready "${NODES[@]}"; then
  push_output=$(timeout 30 git push -q ${URL[voter2]}/other.git main 2>&1 | head -1)
  report_wrong "the voters are not ready 60 s after a restart: $(grep -h -c 'history indexing failed' $WORK/voter?.log | xargs) failures" \
    "of the history index; a push to another repository: ${push_output:-accepted}"
fi
git push -q ${URL[voter2]}/other.git main || report_wrong "a push to another repository fails"
