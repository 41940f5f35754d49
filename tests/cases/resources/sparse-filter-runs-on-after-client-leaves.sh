#!/usr/bin/env bash
# Promise: work ends when its client leaves; limits.md: "a sparse:oid pattern file: 16 MiB".
# Trigger: 16 clones with --filter=sparse:oid=main:list.txt, where that file has 15 MB, in a repository of 100,000 paths. It needs only
#   read scope, and such a file in the repository. Each client leaves after 8 s. The node has two cores, and so 16
#   running bulk slots.
# Expected: the work ends when its client has left, or the filter is refused. SIGTERM ends the node after drain_timeout.
# Failure: each request matches 100,000 paths against 1,400,000 patterns, and keeps its slot. No clone is served meanwhile, although
#   /readyz says 200, and SIGTERM does not end the node.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
restrict_cores
start_cluster 1 0 "drain_timeout = '3s'"
((CONTROL)) && pattern_count=10 || pattern_count=1400000
python3 - $REMOTE $pattern_count <<'END' || fail_setup "the push failed"
import sys
from packs import *
pack = Pack()
blob_id = pack.add_object("blob", b"x")
directory_id = pack.add_tree([("100644", f"file{index:04}.cpp", blob_id) for index in range(500)])
list_id = pack.add_object("blob", b"".join(b"*.e%07d\n" % index for index in range(int(sys.argv[2]))))
root_id = pack.add_tree([("40000", f"d{index:03}", directory_id) for index in range(200)] + [("100644", "list.txt", list_id)])
sys.exit(not send_push(sys.argv[1], [(ZERO_ID, pack.add_commit(root_id), "refs/heads/main")], pack)[0])
END
for index in $(seq 16); do
  timeout --kill-after=2 8 git clone -q --bare --filter=sparse:oid=main:list.txt $REMOTE $WORK/clone$index 2>/dev/null &
  sleep .3
done
wait
sleep 10
failures=()
timeout 40 git clone -q --bare $REMOTE $WORK/plain || failures+=("a plain clone, begun 10 s after the last client has left, does not finish in 40 s;")
kill -TERM ${PID[voter1]}
wait_until 30 is_down voter1 || failures+=("the node still runs 30 s after SIGTERM, with a drain_timeout of 3 s")
((${#failures[@]} == 0)) || report_wrong "${failures[*]}"
