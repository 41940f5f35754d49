#!/usr/bin/env bash
# Promise: `remote rejected` means that the ref has not changed; an uncertain outcome is reported as such, or as a cut connection.
# Trigger: a load balancer closes the connection after the node has committed a push by stock Git, and somebody pushes on top of it.
#   Git's HTTP library sends the request again by itself, since the connection was a reused one.
# Expected: success, a cut connection, or "may or may not have taken effect".
# Failure: "[remote rejected]", although the push took effect and its commit is on main.
# CONTROL=1 omits the other push.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
start_process proxy python3 $HELPERS/drop_proxy.py $((PORT + 100)) $((PORT + 1)) response $WORK
commit_file file 1
git push -q $REMOTE main || fail_setup "first push"
wait_until 10 git ls-remote http://127.0.0.1:$((PORT + 100))/game.git || fail_setup proxy
commit_file file 2
pushed_commit=$(git rev-parse HEAD)
git push http://127.0.0.1:$((PORT + 100))/game.git $pushed_commit:refs/heads/main >$WORK/push.log 2>&1 &
push_pid=$!
wait_until 30 test -e $WORK/intercepted && [ "$(git ls-remote $REMOTE main | cut -f1)" = $pushed_commit ] || fail_setup "the push did not land"
is_control || {
  commit_file other 1
  git push -q $REMOTE main
} || fail_setup "other push"
touch $WORK/close
wait $push_pid
rejection=$(grep -m1 'remote rejected' $WORK/push.log) || exit 0
report_wrong "the push took effect, but Git printed:$rejection"
