#!/bin/bash
# Known issue: the search for the first copy of a resent push is bounded.
# Promise: `remote rejected` means that the ref has not changed (C3, G6).
# Trigger: a proxy that keeps connections alive closes one after a push by stock Git has been committed. Before Git resends it,
#   one push moves the branch on, and another creates 12,000 tags in a different repository.
# Expected: success, a cut connection, or "may or may not have taken effect".
# Failure: Git prints "remote rejected". The search for the first copy covers only the last 10,000 ids of the whole cluster.
# CONTROL=1 creates 100 tags.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create other >/dev/null || fail_setup "no second repository"
commit_file file 1
{ git push -q "$REMOTE" main && git push -q "$WEIR_URL/other.git" main; } || fail_setup "no push"
is_control && tag_count=100 || tag_count=12000
python3 - "$(git rev-parse main)" $tag_count >"$WORK/request" <<'END'
import hashlib, sys
names = ["refs/heads/imported\0report-status"] + [f"refs/tags/build/{index}" for index in range(int(sys.argv[2]))]
lines = [f"{'0' * 40} {sys.argv[1]} {name}\n" for name in names]
pack = b"PACK\0\0\0\2\0\0\0\0"
sys.stdout.buffer.write("".join(f"{len(line) + 4:04x}{line}" for line in lines).encode() + b"0000" + pack + hashlib.sha1(pack).digest())
END
start_process proxy python3 "$HELPERS/push_proxy.py" $((PORT + 12)) drop-response "$WORK"
wait_until 10 test -e "$WORK/proxy.ready" || fail_setup "no proxy"
commit_file file 2
pushed_id=$(git rev-parse HEAD)
git -c http.proxy="http://127.0.0.1:$((PORT + 12))" push "$REMOTE" "$pushed_id:refs/heads/main" >"$WORK/push.log" 2>&1 &
push_pid=$!
wait_until 20 test -e "$WORK/held" || fail_setup "the proxy holds no push"
[ "$(read_ref "$WEIR_URL" main)" = "$pushed_id" ] || fail_setup "the push did not land"
{ commit_file file 3 && git push -q "$REMOTE" main; } || fail_setup "no push on top"
curl -s -H 'Content-Type: application/x-git-receive-pack-request' --data-binary "@$WORK/request" -o "$WORK/response" "$WEIR_URL/other.git/git-receive-pack"
grep -aq 'ok refs/heads/imported' "$WORK/response" || fail_setup "the push of the tags failed"
touch "$WORK/resume"
wait $push_pid
rejection=$(grep -m1 'remote rejected' "$WORK/push.log") && report_wrong "the push took effect, but Git printed:$rejection"
report_right "$(tr '\n' ' ' <"$WORK/push.log")"
