#!/usr/bin/env bash
# Promise: a missing history index "costs only time"; git-compatibility.md: `sparse:oid` is supported.
# Trigger: a branch changes all 10,000 files of a directory, and then merges main 1,800 times. Each commit on main changes one
#   other file of that directory.
# Expected: a clone with a `sparse:oid` filter succeeds, as in 0.3.0.
# Failure: each merge is charged for its 10,000 differences from main, so the index's budget runs out, and the clone is refused.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_cluster 1 0
((CONTROL)) && merge_count=300 || merge_count=1800
python3 - $REMOTE $merge_count <<'END' || fail_setup "the push failed"
import sys
from packs import *
pack = Pack()
patterns_id = pack.add_object("blob", b"/assets/f0001*\n")
def encode_entry(name, content):
    return b"100644 %s\0" % name + bytes.fromhex(pack.add_object("blob", content))
def add_commit(side, entry, parent_ids, time):
    content = files[side] + entry
    if side in base_ids:
        copy_instruction = b"\xf0" + len(files[side]).to_bytes(3, "little")
        pack.add_delta(base_ids[side], encode_varint(len(content)) * 2 + copy_instruction + bytes([len(entry)]) + entry)
    else:
        base_ids[side] = pack.add_object("tree", content)
    root_id = pack.add_tree([("40000", "assets", hash_object("tree", content)), ("100644", "patterns", patterns_id)])
    return pack.add_commit(root_id, parent_ids, time=1700000000 + time)
files = [b"".join(encode_entry(b"f%05d" % index, b"%d %d" % (side, index)) for index in range(10000)) for side in (0, 1)]
base_ids, main_ids, topic_ids = {}, [], []
for index in range(int(sys.argv[2])):
    entry = encode_entry(b"version", b"%d" % index)
    main_ids = [add_commit(0, entry, main_ids, 2 * index)]
    topic_ids = [add_commit(1, entry, topic_ids + main_ids, 2 * index + 1)]
assert send_push(sys.argv[1], [(ZERO_ID, main_ids[0], "refs/heads/main"), (ZERO_ID, topic_ids[0], "refs/heads/topic")], pack)[0]
END
output=$(git clone -q --bare --filter=sparse:oid=main:patterns $REMOTE $WORK/clone 2>&1) || report_wrong "the clone failed: $(head -1 <<<"$output")"
