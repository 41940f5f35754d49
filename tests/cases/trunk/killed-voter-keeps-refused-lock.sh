#!/bin/bash
# Promise: `weir lock` locks all files or none; a lock is granted only if HEAD has the latest edit.
# Trigger: bob's edit lands while ada's lock request waits for a push slot. The voter is killed after the grant, before its second check, and restarts.
# Expected: after "nothing was locked", ada holds no lock.
# Actual: ada holds every lock without bob's edit, and bob is refused until she finds out and unlocks.
# CONTROL=1: the voter is not killed.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0 --set admission.push.max_running=1 --set admission.push.max_admitted=1
seed_repository
FILE_COUNT=8000
cd "$WORK/seed" || fail_setup "no seed"
mkdir level
blob=$(git rev-parse HEAD:src/a.c)
seq -f "100644 $blob 0	level/actor-%g.uasset" 0 $((FILE_COUNT - 1)) | git update-index --index-info
git commit -qm level
git push -q "$REMOTE" main || fail_setup "no push"
echo src >"$WORK/directories"
weir -q clone --sparse-file "$WORK/directories" "$REMOTE" "$WORK/ada" || fail_setup "no clone"
# bob's upload takes 5 s, and holds the only slot.
use_identity bob
cd "$WORK/seed" || fail_setup "no seed"
head -c 500000 /dev/urandom >level/actor-0.uasset
git commit -qm edit level/actor-0.uasset
line="$(git rev-parse HEAD~ HEAD | xargs) refs/heads/main"
printf '%04x%s\0report-status0000' $((${#line} + 18)) "$line" >"$WORK/request"
echo HEAD~..HEAD | xargs git rev-parse | git pack-objects -q --revs --stdout >>"$WORK/request"
curl -s --limit-rate 100k --cacert "$GIT_SSL_CAINFO" -H "Authorization: Bearer $WEIR_TOKEN" -o "$WORK/report" \
  -H 'Content-Type: application/x-git-receive-pack-request' -X POST -T "$WORK/request" "$REMOTE/git-receive-pack" &
has_admitted_push() { curl -s --cacert "$GIT_SSL_CAINFO" -H "Authorization: Bearer $WEIR_TOKEN" "$WEIR_URL/metrics" | grep -q '^weir_admitted_requests.*"push".* 1$'; }
wait_until 10 has_admitted_push || fail_setup "bob's push was not admitted"
use_identity ada
if is_control; then
  weir lock 'level/*' 2>"$WORK/lock.log"
else
  python3 -u "$HELPERS/pause_on_proposal.py" "$WORK/cluster/cluster.json" $((FILE_COUNT * 40)) weir lock 'level/*' >"$WORK/paused" 2>"$WORK/lock.log" &
  lock_pid=$!
  wait_until 20 test -s "$WORK/paused" || fail_setup "no grant: $(cat "$WORK/lock.log")"
  sleep .5
  # Keeps the client's few retries from ending before the restart.
  client_pid=$(pgrep --parent $lock_pid)
  kill -STOP "$client_pid"
  kill_dev_node voter1
  start_dev_node voter1
  wait_until 40 git ls-remote "$REMOTE"
  kill -CONT "$client_pid"
  wait $lock_pid
fi
status=$?
wait_until 20 grep -aq 'ok refs/heads/main' "$WORK/report" || fail_setup "no edit by bob"
((status == 3)) || fail_setup "weir lock exited with $status: $(cat "$WORK/lock.log")"
sleep 1
lock_count=$(weir locks --mine | grep -c uasset)
((lock_count == 0)) || report_wrong "ada holds $lock_count locks after: $(cat "$WORK/lock.log")"
