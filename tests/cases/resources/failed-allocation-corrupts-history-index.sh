#!/usr/bin/env bash
# Known issue: N24.
# Promise: C16 ("damage can fail a lookup but never change its answer"), O23 (a node recovers from a shortage of memory).
# Trigger: a voter with one core is short of memory for 2 s, while it indexes an ordinary push of 180,000 files. The shortage then ends,
#   and one more small push follows. The script tries several sizes of the shortage, so that the growth of a hash table fails;
#   a run can miss that allocation.
# Expected: the voter indexes the commits once memory is free, and serves what the others serve.
# Failure: the hash table whose growth has failed stays inconsistent, and is used again. The voter dies later, with plenty of memory, of an
#   assertion in Abseil's raw_hash_set.
. "$(dirname "$0")/lib.sh"
start_cluster 3 0
core=$(python3 -c 'import os; print(max(os.sched_getaffinity(0)))')
count_objects() {
  rm -rf $WORK/clone
  git clone -q --bare --filter=tree:2 $1 $WORK/clone && git -C $WORK/clone count-objects -v | grep in-pack
}
attempt=0
for free_mebibytes in 30 31 29 32 30 31 28 33 30 31 29 32 27 34 30 31 29 32; do
  repository=game$((++attempt))
  ((CONTROL && attempt > 3)) && break
  stop_process voter3
  start_process voter3 taskset -c $core prlimit --core=0 "${NODE_LIMITS[@]}" weir-server run --config $WORK/voter3.toml
  wait_until 30 is_ready voter3 && weir admin repo create $repository >/dev/null || fail_setup "voter3 did not restart"
  ((CONTROL)) || set_free_memory voter3 $free_mebibytes
  python3 $CASES/many_files.py $WEIR_URL/$repository.git first || fail_setup "the first push failed"
  sleep 2
  if is_running voter3; then
    prlimit --pid ${PID[voter3]} --data=$((2 << 30)):
    python3 $CASES/many_files.py $WEIR_URL/$repository.git second || fail_setup "the second push failed"
    sleep 1
    actual=$(count_objects ${URL[voter3]}/$repository.git 2>&1)
    expected=$(count_objects $WEIR_URL/$repository.git)
    is_running voter3 || report_wrong "voter3 has died after the shortage ($free_mebibytes MiB free) had ended: $(tail -1 $WORK/voter3.log | cut -c1-230)"
    [ "$actual" = "$expected" ] || report_wrong "a clone from voter3 gives '$actual', expected '$expected'"
  fi
  weir admin repo delete $repository --yes >/dev/null && weir admin repo erase $repository --yes >/dev/null
done
