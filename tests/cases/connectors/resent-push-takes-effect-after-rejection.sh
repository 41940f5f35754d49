#!/usr/bin/env bash
# Promise: a rejected update never takes effect.
# Trigger: a load balancer closes a reused connection with no response, and delivers that push of the remote helper later.
#   Meanwhile the HTTP client's own second copy is rejected by a protection, which is then removed.
# Expected: once the client has reported the rejection, the late copy has no effect.
# Failure: the second copy has no Weir-Repeated header, so its rejection is not final, and the late copy rewinds the branch.
# CONTROL=1 never delivers the first copy.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
start_process proxy python3 $HELPERS/drop_proxy.py $((PORT + 100)) $((PORT + 1)) request $WORK
commit_file file 1
commit_file file 2
tip=$(git rev-parse HEAD)
git push -q $REMOTE main main:release && weir admin ref protect game release >/dev/null || fail_setup "first push"
wait_until 10 git ls-remote http://127.0.0.1:$((PORT + 100))/game.git || fail_setup proxy
weir clone -q http://127.0.0.1:$((PORT + 100))/game.git $WORK/workspace || fail_setup clone
touch $WORK/close
for _ in $( # The helper may also choose the node's own URL.
  seq 20
); do
  output=$(git -C $WORK/workspace push --force origin main~1:refs/heads/release 2>&1)
  test -e $WORK/intercepted && break
done
test -e $WORK/intercepted || fail_setup "the push did not use the proxy"
grep -q 'remote rejected' <<<"$output" || exit 0
weir admin ref unprotect game release >/dev/null || fail_setup unprotect
is_control || {
  touch $WORK/deliver
  wait_until 20 test -e $WORK/answered
} || fail_setup "no answer to the late copy"
[ "$(git ls-remote $REMOTE release | cut -f1)" = $tip ] || report_wrong "release was rewound after Git printed:$(grep rejected <<<"$output")"
