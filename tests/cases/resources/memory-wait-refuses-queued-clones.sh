#!/usr/bin/env bash
# Promise: "Stock Git waits for as long as the queue has room".
# Trigger: 10 clones by Git wait in the `bulk` queue. One read of another repository fails to allocate a tree of 60 MB, while 48 MiB
#   are free. A slot becomes free, and the shortage ends 2 s later.
# Expected: the clones wait, or are served from the free memory, as in 0.3.0.
# Failure: each clone in turn gets the slot, is refused as "out of memory" and passes it on. The whole queue fails at once.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_cluster 1 0 "admission.bulk.max_admitted = 1"
weir admin repo create wide >/dev/null
commit_random_file small 100
git push -q $REMOTE main || fail_setup "the first push failed"
commit_random_file large 30000000
git push -q $REMOTE main:large || fail_setup "the second push failed"
wide_ids=$(python3 -c '
import sys
from packs import *
pack = Pack()
blob_id = pack.add_object("blob", b"x")
tree_id = pack.add_tree([("100644", str(index).zfill(200), blob_id) for index in range(260000)])
root_id = pack.add_commit(pack.add_tree([("100644", "f", blob_id)]))
assert send_push(sys.argv[1], [(ZERO_ID, pack.add_commit(tree_id, [root_id]), "refs/heads/main")], pack)[0]
print(tree_id, root_id)' $WEIR_URL/wide.git) || fail_setup "the third push failed"
stop_node voter1
start_node voter1
wait_until 30 is_ready voter1 || fail_setup "voter1 did not restart"
read -r tree_id root_id <<<"$wide_ids"
printf '0011command=fetch00010031want %s0008done0000' "$(git rev-parse HEAD)" >$WORK/large-request
printf '0011command=fetch00010031want %s0031have %s0008done0000' $tree_id $root_id >$WORK/wide-request
FETCH=(curl -s -o /dev/null -H 'Git-Protocol: version=2')
start_process reader "${FETCH[@]}" --limit-rate 10k --data-binary @$WORK/large-request $REMOTE/git-upload-pack
sleep 1
for index in {1..10}; do git clone -q --single-branch $REMOTE $WORK/clone$index 2>>$WORK/errors & done
sleep 3
((CONTROL)) || set_free_memory voter1 48
start_process wide "${FETCH[@]}" --data-binary @$WORK/wide-request $WEIR_URL/wide.git/git-upload-pack
sleep 1
kill_process reader
sleep 1
prlimit --pid ${PID[voter1]} --data=$((2 << 30)):
wait
clone_count=$(find $WORK/clone*/small 2>/dev/null | wc -l)
((clone_count == 10)) || report_wrong "$((10 - clone_count)) of 10 queued clones failed: $(head -1 $WORK/errors)"
