#!/bin/bash
# Known issue: the README describes it.
# Promise: an acknowledged push is in the cluster that the URL names.
# Trigger: the name in the remote's URL (here a proxy) moves to another cluster while the old one runs, and does not answer during a push.
# Expected: the push fails, or is in the new cluster.
# Failure: it goes to a remembered node of the old cluster, and exits with 0.
# Control: the name answers.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
configure_voter 2 2
start_node voter2
wait_until 40 is_healthy ${URL[voter2]} && weir admin --url ${URL[voter2]} repo create game >/dev/null || fail_setup "no second cluster"
commit_file a first
git push -q $REMOTE main && push_commit ${URL[voter2]} main || fail_setup "no push"
start_relay $((PORT + 10)) $((PORT + 1))
ALIAS_URL=http://127.0.0.1:$((PORT + 10))
weir -q clone $ALIAS_URL/game.git $WORK/workspace && cd $WORK/workspace || fail_setup "no clone"
commit_file a second
if is_control; then set_relay_target $((PORT + 2)); else set_relay_target 0; fi
weir -q push origin HEAD:refs/heads/topic || report_right "the push failed"
set_relay_target $((PORT + 2))
[ "$(read_ref $ALIAS_URL topic)" = "$(git rev-parse HEAD)" ] || report_wrong "an acknowledged push is absent at the remote's URL"
report_right "the push is at the remote's URL"
