#!/bin/bash
# Promise: a submit is on the branch once; submitting a landed commit again succeeds and changes nothing.
# Trigger: a merge of a pushed topic, and the topic itself, are submitted in this order and share a batch. A partition of 3 s delays the queue.
# Expected: the second submit changes nothing, as when it runs after the first.
# Failure: the topic's commit is on main twice. (One that changes a file is refused with a false conflict instead.)
# CONTROL=1: no partition, so the submits are in separate batches.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file base 10
git switch -qc topic
git commit -q --allow-empty -m 'Request a nightly build'
git switch -qc merge main
git merge -q --no-ff -m merge topic
git switch -q main
commit_random_file newer 10
git push -q "$REMOTE" main topic || fail_setup "no push"
git switch -qc first
commit_random_file first 10
if [ "$(get_leader)" = voter1 ]; then
  partition_node voter1 7444
  sleep 4
  restore_network voter1
fi
wait_until 30 is_healthy || fail_setup "the cluster is not healthy"
# voter1 orders the submits. The first one waits for its quorum, and the other two queue behind it.
is_control || partition_node voter1 7444
pids=()
for branch in first merge topic; do
  git push -q "${URL[voter2]}/game.git" "$branch:refs/submit/main" &
  pids+=($!)
  if is_control; then wait $!; else sleep 1.2; fi
done
restore_network voter1
for pid in "${pids[@]}"; do
  wait "$pid" || fail_setup "a submit has failed"
done
git fetch -q "$REMOTE" main || fail_setup "no fetch"
count=$(git log --format=%s FETCH_HEAD | grep -c nightly)
((count == 1)) || report_wrong "the topic's commit is on main $count times: $(git log --format='%h %s,' FETCH_HEAD | xargs)"
