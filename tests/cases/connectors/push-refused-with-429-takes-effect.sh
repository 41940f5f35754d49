#!/usr/bin/env bash
# Promise: a rejected update never takes effect; an uncertain outcome is reported as such, or as a cut connection.
# Trigger: stock Git pushes a file of 6 MB. The last TCP segment, with the last HTTP chunk, arrives 8 s late, and another push waits for the slot.
# Expected: the push succeeds, or it is refused and the ref is unchanged, or the outcome is reported as unknown.
# Failure: the node commits the push, then evicts it as a stalled upload and answers 429 (overloaded, retry). The branch has moved.
# CONTROL=1 omits the second push.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0 'admission.push = {max_running = 1, max_admitted = 1}'
start_process proxy python3 $HELPERS/delay_proxy.py $((PORT + 100)) $((PORT + 1)) 8 $WORK/delayed
commit_file file 1
git push -q $REMOTE main || fail_setup "first push"
head -c 6000000 /dev/urandom >large
git add large
git commit -qm large
wait_until 10 git ls-remote http://127.0.0.1:$((PORT + 100))/game.git || fail_setup proxy
git push http://127.0.0.1:$((PORT + 100))/game.git main >$WORK/push.log 2>&1 &
push_pid=$!
wait_until 30 test -e $WORK/delayed || fail_setup "the push was not chunked"
is_control || git push -q $REMOTE main~1:refs/heads/other || fail_setup "second push"
wait $push_pid && exit 0
[ "$(git ls-remote $REMOTE main | cut -f1)" = "$(git rev-parse HEAD)" ] || exit 0
refusal=$(grep -m1 -E 'HTTP 4[0-9][0-9]|remote rejected|unpack failed' $WORK/push.log) || exit 0
report_wrong "main has moved, but the push was refused: $refusal"
