#!/bin/bash
# Known issue: the README describes it.
# Promise: a push takes effect at most once.
# Trigger: a proxy that keeps connections alive closes one after the node has committed a new branch from stock Git, and somebody deletes the branch.
# Expected: the branch stays deleted.
# Failure: Git's HTTP library sends the push again, and the branch is back.
# Control: the proxy closes each connection after one request.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file file 1
git push -q $REMOTE main || fail_setup "no push"
start_process proxy python3 $HELPERS/push_proxy.py $((PORT + 12)) drop-response $WORK
wait_until 10 test -e $WORK/proxy.ready && git config http.proxy http://127.0.0.1:$((PORT + 12)) || fail_setup "no proxy"
! is_control || git config http.extraHeader 'Connection: close'
git push $REMOTE main:refs/heads/topic >$WORK/push.log 2>&1 &
push_pid=$!
wait_until 20 test -e $WORK/held && git push -q $REMOTE :topic || fail_setup "no deletion"
touch $WORK/resume
wait $push_pid
[ -z "$(read_ref $WEIR_URL topic)" ] || report_wrong "one push has created the branch twice"
report_right "the branch stays deleted"
