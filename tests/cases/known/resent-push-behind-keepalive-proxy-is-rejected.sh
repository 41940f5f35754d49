#!/bin/bash
# Promise: `remote rejected` means that the ref has not changed.
# Trigger: a proxy that keeps connections alive closes one after the node has committed a push by stock Git, and somebody pushes on top.
# Expected: success, a cut connection, or "may or may not have taken effect".
# Failure: Git's HTTP library sends the push again, and Git prints "remote rejected".
# Control: nobody pushes on top.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file file 1
git push -q $REMOTE main || fail_setup "no push"
start_process proxy python3 $HELPERS/push_proxy.py $((PORT + 12)) drop-response $WORK
wait_until 10 test -e $WORK/proxy.ready && git config http.proxy http://127.0.0.1:$((PORT + 12)) || fail_setup "no proxy"
commit_file file 2
git push $REMOTE "$(git rev-parse HEAD):refs/heads/main" >$WORK/push.log 2>&1 &
push_pid=$!
wait_until 20 test -e $WORK/held || fail_setup "the push did not land"
is_control || { commit_file file 3 && git push -q $REMOTE main; } || fail_setup "no push on top"
touch $WORK/resume
wait $push_pid
rejection=$(grep -m1 'remote rejected' $WORK/push.log) && report_wrong "the push took effect, but Git printed:$rejection"
report_right "$(tr '\n' ' ' <$WORK/push.log)"
