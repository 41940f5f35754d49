#!/usr/bin/env bash
# Promise: through the remote helper, Git's fetches fail over and wait while the cluster is busy.
# Trigger: `git fetch` in a shallow workspace is queued for over a second, and then gives way to another identity in the full queue.
# Expected: the helper repeats the request, and the fetch succeeds when the node is idle 15 s later (weir.retryTimeout is 60 s).
# Failure: the refusal arrives on side band 3, the helper passes it to Git, and the fetch fails at once.
# CONTROL=1 omits the other identity's request.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
git config --global weir.retryTimeout 60s
start_cluster 1 0 'admission.bulk = {max_running = 1, max_admitted = 1, max_queued = 2}'
commit_file file 1
commit_file file 2
large_blob=$(head -c 40000000 /dev/urandom | git -c core.compression=0 hash-object -w --stdin)
git tag large $large_blob
git -c core.compression=0 push -q $REMOTE main large && weir clone -q --depth 1 ${REMOTE/\/\//\/\/agents:x@} $WORK/workspace || fail_setup clone
for index in $(seq 1100); do
  mkdir -p new/$index
  echo $index >new/$index/file
done
git add new
git commit -qm merge
git push -q $REMOTE main || fail_setup "second push"
start_slow_fetch holder other $large_blob 15
wait_until 10 has_metric_line 'admitted.*"bulk".* 1$' || fail_setup "the slot is not taken"
start_slow_fetch first_waiter agents $large_blob 15
wait_until 10 has_metric_line 'queued.*"bulk".* 1$' || fail_setup "the first request is not queued"
git -C $WORK/workspace fetch -q --no-tags >$WORK/fetch.log 2>&1 &
fetch_pid=$!
wait_until 10 has_metric_line 'queued.*"bulk".* 2$' || fail_setup "the fetch is not queued"
sleep 3
is_control || start_slow_fetch second_waiter developer $large_blob 10
wait $fetch_pid || report_wrong "git fetch failed with no retry: $(head -1 $WORK/fetch.log)"
