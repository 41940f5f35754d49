#!/usr/bin/env bash
# Promise: an acknowledged push becomes visible everywhere within 5 seconds.
# Trigger: the one link between the leader and one other voter is cut for 30 s. Each of the two still reaches the third voter.
# Expected: the voter takes its read barrier and the log through the third voter, as an edge does, or that voter becomes the leader.
# Failure: it shows no push, and answers 503, for as long as the link is cut.
# CONTROL=1: the link between the two followers is cut instead.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
leader=$(get_leader)
followers=($(printf '%s\n' voter1 voter2 voter3 | grep -v $leader))
is_control && peer=${followers[1]} || peer=$leader
run_on_node ${followers[0]} nft "table ip faults { chain input { type filter hook input priority 0; ip saddr ${HOST[$peer]} drop; };
  chain output { type filter hook output priority 0; ip daddr ${HOST[$peer]} drop; }; }" || fail_setup "nft failed"
sleep 5
commit_random_file second 100
git push -q ${URL[${followers[1]}]}/game.git main || fail_setup "the push failed"
start=$SECONDS
has_ref_value $leader refs/heads/main $(git rev-parse main) && ((SECONDS - start < 3)) || fail_setup "the machine is too slow"
wait_until 25 has_ref_value ${followers[0]} refs/heads/main $(git rev-parse main) && ((SECONDS - start <= 6)) ||
  report_wrong "${followers[0]}, which reaches a majority, did not show the push within $((SECONDS - start)) s"
