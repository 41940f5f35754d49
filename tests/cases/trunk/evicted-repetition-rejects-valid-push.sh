#!/bin/bash
# Promise: no `weir` command fails while a majority works; an overload refusal can be retried.
# Trigger: the push slots are full, and ada's link stalls for 4 s in each of three copies of one `weir push`, so each loses its slot.
# Expected: the next copy succeeds.
# Actual: the eviction of a copy with `Weir-Repeated` finalizes the push. The next copy gets "an earlier copy of the push was refused", and exit code 3.
# CONTROL=1: only the first copy stalls.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0 --set admission.push.max_running=1 --set admission.push.max_admitted=1
seed_repository
clone_with_weir ada
clone_with_git bob
stall_count=3
! is_control || stall_count=1
setsid python3 "$HELPERS/stall_upload_relay.py" $((PORT + 90)) "$PORT" $stall_count "$WORK" 2>/dev/null &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
use_identity ada
git config http.proxy http://127.0.0.1:$((PORT + 90))
for index in {1..10}; do
  head -c 100000 /dev/urandom >"art/$index.bin"
done
git add art
git commit -qm art
weir push >"$WORK/push.log" 2>&1 &
push_pid=$!
use_identity bob
for ((number = 1; number <= stall_count; number++)); do
  wait_until 30 test -e "$WORK/stall-$number" || fail_setup "no stall $number: $(cat "$WORK/push.log")"
  git push -q origin "HEAD:refs/heads/topic$number" || fail_setup "no push by bob"
done
wait $push_pid || report_wrong "a valid push exited with $?: $(cat "$WORK/push.log")"
