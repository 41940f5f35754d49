#!/usr/bin/env bash
# A pack ends early only if its node has a fault, the quorum is lost or the store returns wrong bytes.
# Trigger: two branches are pushed, the older commit last, and voter2 rejoins with an empty disk. Nothing is merged.
#   Stock Git makes a shallow clone of all branches from an edge that reads through voter2, which is then killed.
# Expected: the edge continues from another voter, whose pack has the same bytes.
# Failure: each voter sorts the "shallow" lines by its own commit positions, so the responses differ and the clone fails.
# CONTROL=1 leaves out --depth.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 1
kill_process edge1
rm -rf $WORK/cluster/edge1/data
for index in $(seq 8); do commit_random_file file$index 3000000; done
git push -q $REMOTE main || fail_setup "the first push failed"
older=$(create_commit main older)
sleep 1
git push -q $REMOTE $(create_commit main newer):refs/heads/newer && sleep 2 &&
  git push -q $REMOTE $older:refs/heads/older || fail_setup "a push of a branch failed"
kill_process voter2
rm -rf $WORK/cluster/voter2/{data,runtime}
start_node voter2
wait_until 40 git clone -q --bare --filter=blob:none ${URL[voter2]}/game.git $WORK/probe.git || fail_setup "voter2 did not catch up"
# A ref that the clone does not fetch keeps the edge loading.
commit=main
for index in $(seq 40); do commit=$(head -c 1000000 /dev/urandom | base64 | git commit-tree -p $commit 'main^{tree}'); done
git push -q $REMOTE $commit:refs/review/large || fail_setup "the large push failed"
limit_download_rate edge1 30mbit
start_node edge1
wait_until 60 is_ready edge1 || fail_setup "the edge is not ready"
is_control && options=() || options=(--depth 1 --no-single-branch)
timeout --kill-after=2 100 git clone -q --bare "${options[@]}" ${URL[edge1]}/game.git $WORK/clone.git >$WORK/clone.out 2>&1 &
clone_pid=$!
has_received_pack_bytes() { [ -n "$(find $WORK/clone.git/objects/pack -size +3M)" ]; }
wait_until 60 has_received_pack_bytes && kill -0 $clone_pid || fail_setup "the clone is not running: $(cat $WORK/clone.out)"
kill_process voter2
wait $clone_pid || report_wrong "the death of voter2 cut a clone from edge1: $(tail -2 $WORK/clone.out | xargs -d '\n'); $(grep -m1 -o 'a fetch.*differs.*' $WORK/edge1.log)"
grep -q 'through voter voter2 is repeated' $WORK/edge1.log || fail_setup "the edge did not read through voter2"
