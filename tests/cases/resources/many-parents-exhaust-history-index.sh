#!/usr/bin/env bash
# Promise: limits.md: the history index holds "at most 1,000,000 paths plus 8 for each object".
# Trigger: a first push of 100 KB, within every limit, to a voter with 768 MiB. Each of its 300 commits names one parent 200,000 times.
# Expected: the push is refused, or the voter goes on serving.
# Failure: the push is acknowledged. The indexer keeps every parent in several lists, outside its budget, and fails at each attempt.
#   The voter is not ready again, also after a restart.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 768
start_cluster 1 0
weir admin repo create other >/dev/null
commit_random_file a 100
((CONTROL)) && parent_count=2 || parent_count=200000
python3 - $REMOTE $parent_count <<'END' || fail_setup "the pack was not sent"
import hashlib, sys
from packs import *
pack = Pack()
tree_id = pack.add_tree([("100644", "f", pack.add_object("blob", b"x"))])
tip_id, base_id = pack.add_commit(tree_id), None
prefix = (f"tree {tree_id}\n" + f"parent {tip_id}\n" * int(sys.argv[2])).encode()
for _ in range(300):
    suffix = f"parent {tip_id}\nauthor t <t@e> 1 +0000\ncommitter t <t@e> 1 +0000\n\nm\n".encode()
    size = len(prefix) + len(suffix)
    if base_id:
        pack.add_delta(base_id, encode_varint(size) * 2 + b"\xf0" + len(prefix).to_bytes(3, "little") + bytes([len(suffix)]) + suffix)
        digest = prefix_digest.copy()
        digest.update(suffix)
        tip_id = digest.hexdigest()
    else:
        tip_id = base_id = pack.add_object("commit", prefix + suffix)
        prefix_digest = hashlib.sha1(b"commit %d\0" % size + prefix)
print(len(pack.encode()), "bytes:", send_push(sys.argv[1], [(ZERO_ID, tip_id, "refs/heads/main")], pack))
END
kill_process voter1
start_node voter1
wait_until 25 is_ready voter1 || report_wrong "voter1 is not ready 25 s after a restart; $(grep -c bad_alloc $WORK/voter1.log) times std::bad_alloc"
git push -q $WEIR_URL/other.git main || report_wrong "a push to another repository fails"
