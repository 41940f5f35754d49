#!/bin/bash
# Promise: `remote rejected` and `unpack failed` mean that the ref has not changed.
# Trigger: a proxy that keeps connections alive closes one after a push by stock Git has been committed. The two other
#   voters are paused when Git sends the push again.
# Expected: success, a cut connection, or "may or may not have taken effect".
# Failure: Git prints a definite refusal, although the ref has the pushed value.
# CONTROL=1 pauses no voter.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file file 1
git push -q "$REMOTE" main || fail_setup "no push"
start_process proxy python3 "$HELPERS/push_proxy.py" $((PORT + 12)) drop-response "$WORK"
wait_until 10 test -e "$WORK/proxy.ready" || fail_setup "no proxy"
commit_file file 2
git -c http.proxy="http://127.0.0.1:$((PORT + 12))" push "$REMOTE" main >"$WORK/push.log" 2>&1 &
push_pid=$!
wait_until 20 test -e "$WORK/held" || fail_setup "the proxy holds no push"
[ "$(read_ref "$WEIR_URL" main)" = "$(git rev-parse HEAD)" ] || fail_setup "the push did not land"
is_control || kill -STOP -- "-${PID[voter2]}" "-${PID[voter3]}"
touch "$WORK/resume"
wait $push_pid
grep -qE 'remote rejected|unpack failed' "$WORK/push.log" &&
  report_wrong "the push took effect, but Git printed: $(tr '\n' ' ' <"$WORK/push.log")"
report_right "$(tr '\n' ' ' <"$WORK/push.log")"
