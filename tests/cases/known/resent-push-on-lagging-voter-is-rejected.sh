#!/bin/bash
# Promise: `remote rejected` and `unpack failed` mean that the ref has not changed.
# Trigger: a load balancer that keeps connections alive closes one after a push by stock Git has been committed. It gives the
#   second copy to a voter that has not applied the first, and that reaches no quorum.
# Expected: success, a cut connection, or "may or may not have taken effect".
# Failure: Git prints a definite refusal, although the ref has the pushed value.
# CONTROL=1 leaves that voter its quorum.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file file 1
git push -q "$REMOTE" main || fail_setup "no push"
wait_until 20 read_ref "${URL[voter3]}" main || fail_setup "voter3 does not serve the repository"
kill -STOP -- "-${PID[voter3]}"
commit_file file 2
wait_until 40 push_commit "$WEIR_URL" main || fail_setup "no push without voter3"
start_process proxy python3 "$HELPERS/push_proxy.py" $((PORT + 12)) drop-response "$WORK"
wait_until 10 test -e "$WORK/proxy.ready" || fail_setup "no proxy"
commit_file file 3
timeout --kill-after=2 90 git -c http.proxy="http://127.0.0.1:$((PORT + 12))" push "$REMOTE" main >"$WORK/push.log" 2>&1 &
push_pid=$!
wait_until 30 test -e "$WORK/held" || fail_setup "the proxy holds no push"
[ "$(read_ref "$WEIR_URL" main)" = "$(git rev-parse HEAD)" ] || fail_setup "the push did not land"
if is_control; then
  kill -CONT -- "-${PID[voter3]}"
else
  kill -STOP -- "-${PID[voter1]}" "-${PID[voter2]}"
  kill -CONT "${PID[voter3]}" # Its etcd stays paused, so it reads no entry from a socket buffer.
fi
echo $((PORT + 3)) >"$WORK/target-port"
touch "$WORK/resume"
wait $push_pid
grep -qE 'remote rejected|unpack failed' "$WORK/push.log" &&
  report_wrong "the push took effect, but Git printed: $(tr '\n' ' ' <"$WORK/push.log")"
report_right "$(tr '\n' ' ' <"$WORK/push.log")"
