#!/usr/bin/env bash
# Promise: five voters tolerate the loss of two, which catch up with no operator.
# Trigger: voter1 and voter2 of five are down while the log is trimmed past their position, and start together.
#   (For the first 4 s their calls to the others' node port are reset, so that both need a snapshot at the same time.)
# Expected: each installs a state snapshot from a current voter, and serves the push that it missed.
# Failure: each asks the other first, gets a snapshot as old as its own state, and never asks a third voter.
# CONTROL=1: voter2 starts only after voter1 has caught up.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 5 0 'retained_log_entries = 100'
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
export WEIR_URL=${URL[voter3]}
sleep 2
kill_process voter1 voter2
wait_until 20 git push -q $WEIR_URL/game.git main:refs/tags/missed || fail_setup "the push of the tag failed"
python3 $HELPERS/append_entries.py $WEIR_URL 200 || fail_setup "cannot append the entries"
sleep 3
for name in voter1 voter2; do
  run_on_node $name nft "table ip faults { chain output { type filter hook output priority 0;
    ip daddr 10.9.0.3-10.9.0.5 tcp dport 7443 reject with tcp reset; }; }" || fail_setup "nft failed"
done
start_node voter1
is_control || start_node voter2
sleep 4
restore_network voter1
restore_network voter2
is_control && wait_until 20 is_ready voter1 && start_node voter2
wait_until 20 is_healthy && exit 0
weir admin status
tail -n 2 $WORK/voter[12].log
report_wrong "20 s after the network was restored, voter1 and voter2 have not caught up"
