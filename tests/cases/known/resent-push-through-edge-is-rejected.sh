#!/bin/bash
# Promise: `remote rejected` means that the ref has not changed, and an edge keeps every guarantee.
# Trigger: stock Git pushes to an edge through a proxy that keeps connections alive. The proxy closes one after the push
#   has been committed, and somebody pushes on top.
# Expected: success, a cut connection, or "may or may not have taken effect".
# Failure: Git sends the push again and prints "remote rejected". The edge adds a new nonce to each copy, and the voter
#   looks for an earlier copy only if a push has no nonce.
# CONTROL=1 pushes to the voter.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
configure_voter 2 1 "role = 'edge'"
sed -i '/^etcd\./d' "$WORK/voter2.toml"
start_node voter2
commit_file file 1
git push -q "$REMOTE" main || fail_setup "no push"
wait_until 30 read_ref "${URL[voter2]}" main || fail_setup "no edge: $(tail -3 "$WORK/voter2.log")"
is_control && push_url=$REMOTE || push_url=${URL[voter2]}/game.git
start_process proxy python3 "$HELPERS/push_proxy.py" $((PORT + 12)) drop-response "$WORK"
wait_until 10 test -e "$WORK/proxy.ready" || fail_setup "no proxy"
commit_file file 2
pushed_id=$(git rev-parse HEAD)
git -c http.proxy="http://127.0.0.1:$((PORT + 12))" push "$push_url" "$pushed_id:refs/heads/main" >"$WORK/push.log" 2>&1 &
push_pid=$!
wait_until 20 test -e "$WORK/held" || fail_setup "the proxy holds no push"
[ "$(read_ref "$WEIR_URL" main)" = "$pushed_id" ] || fail_setup "the push did not land"
{ commit_file file 3 && git push -q "$REMOTE" main; } || fail_setup "no push on top"
touch "$WORK/resume"
wait $push_pid
rejection=$(grep -m1 'remote rejected' "$WORK/push.log") && report_wrong "the push took effect, but Git printed:$rejection"
report_right "$(tr '\n' ' ' <"$WORK/push.log")"
