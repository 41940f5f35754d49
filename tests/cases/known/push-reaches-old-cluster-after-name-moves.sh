#!/bin/bash
# Promise: an acknowledged push is in the cluster that the URL names.
# Trigger: the name in the remote's URL (here a proxy) moves to another cluster with the same repository, while the old one runs.
# Expected: an acknowledged push is in the cluster that the URL names.
# Failure: some workspaces push to a remembered node of the old cluster, and exit with 0.
# Control: the old cluster is stopped.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
configure_voter 4 4
start_node voter4
wait_until 40 is_healthy ${URL[voter4]} && weir admin --url ${URL[voter4]} repo create game >/dev/null || fail_setup "no second cluster"
commit_file a first
git push -q $REMOTE main && push_commit ${URL[voter4]} main || fail_setup "no push"
start_relay $((PORT + 10)) $((PORT + 1))
ALIAS_URL=http://127.0.0.1:$((PORT + 10))
for index in $(seq 12); do weir -q clone $ALIAS_URL/game.git $WORK/workspace$index || fail_setup "no clone"; done
set_relay_target $((PORT + 4))
! is_control || kill_process voter1 voter2 voter3
lost=()
for index in $(seq 12); do
  cd $WORK/workspace$index || exit 2
  commit_file a $index
  ((index % 2)) && program=weir || program=git
  $program push origin HEAD:refs/heads/topic$index >/dev/null 2>&1 || continue
  [ "$(read_ref $ALIAS_URL topic$index)" = $(git rev-parse HEAD) ] || lost+=("$program:topic$index")
done
((${#lost[@]} == 0)) || report_wrong "${#lost[@]} of 12 acknowledged pushes are absent at the remote's URL: ${lost[*]}"
report_right "every acknowledged push is at the remote's URL"
