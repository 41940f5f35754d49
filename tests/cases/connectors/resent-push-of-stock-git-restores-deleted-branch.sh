#!/usr/bin/env bash
# Promise: a repeated push takes effect at most once, and a late copy does not restore a branch that was deleted meanwhile.
# Trigger: a load balancer closes the connection after the node has committed a new branch from stock Git, and somebody deletes the
#   branch. Git's HTTP library sends the request again by itself, since the connection was a reused one.
# Expected: the branch stays deleted. Failure: one `git push` creates it twice.
# CONTROL=1 disables that repetition, with the header "Connection: close".
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
start_process proxy python3 $HELPERS/drop_proxy.py $((PORT + 100)) $((PORT + 1)) response $WORK
commit_file file 1
git push -q $REMOTE main || fail_setup "first push"
wait_until 10 git ls-remote http://127.0.0.1:$((PORT + 100))/game.git || fail_setup proxy
is_control && git config http.extraHeader 'Connection: close'
commit_file file 2
git push http://127.0.0.1:$((PORT + 100))/game.git main:refs/heads/topic >$WORK/push.log 2>&1 &
push_pid=$!
wait_until 30 test -e $WORK/intercepted && [ -n "$(git ls-remote $REMOTE topic)" ] || fail_setup "the push did not land"
git push -q $REMOTE :topic || fail_setup deletion
touch $WORK/close
wait $push_pid
[ -z "$(git ls-remote $REMOTE topic)" ] || report_wrong "the deleted branch exists again; its log has $(weir admin ref log game topic | grep -c topic) changes"
