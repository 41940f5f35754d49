#!/usr/bin/env bash
# Promise: a malformed request is refused.
# Trigger: a Git LFS lock request of 800 KB, below the limit of 1 MiB, whose field "ref" holds 400,000 nested arrays. It needs write
#   scope. It is sent three times to an edge.
# Expected: status 400.
# Failure: the voter that gets it dies of SIGSEGV (stack overflow in the copy that nlohmann::json::value makes). The edge passes each
#   repetition to the next voter, until no quorum is left.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_cluster 3 1
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the first push failed"
((CONTROL)) && depth=100 || depth=400000
python3 -c "print('{\"ref\":' + '[' * $depth + ']' * $depth + '}')" >$WORK/body
for _ in 1 2 3; do
  curl -s -m 20 -o /dev/null -w '%{http_code} ' --data-binary @$WORK/body ${URL[edge1]}/game.git/info/lfs/locks/verify
  sleep 3
done
echo
dead_nodes=$(for name in "${NODES[@]}"; do is_running $name || echo $name; done)
[ -z "$dead_nodes" ] || report_wrong "these nodes have died:" $dead_nodes
