#!/usr/bin/env bash
# Known issue: only as many packs as the admission queue can park wait past admission.outage_timeout.
# Promise: an admitted response is never cut to free capacity.
# Trigger: three clones by stock Git have begun and need the object store, which is down for longer than
#   admission.outage_timeout. The node can park two requests.
# Expected: all continue when the store returns.
# Failure: one pack ends with an error.
# CONTROL=1: there are two clones.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
mkdir "$WORK/store"
echo secret >"$WORK/secret-key"
start_process store python3 "$HELPERS/mock_object_store.py" "$WORK/store" $((PORT + 99))
start_cluster 1 0 "admission.outage_timeout = '2s'" "admission.pack_outage_timeout = '1h'" "admission.bulk.max_admitted = 2" \
  "object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', \
min_segment_size = '4MiB', cache_size = '1MiB'}"
wait_until 20 weir admin object-store enable --redundant || fail_setup "no object store"
head -c 2M /dev/urandom >local
{ git add . && git commit -qm local && git push -q "$REMOTE" main; } || fail_setup "the push failed"
for index in 1 2 3; do head -c 2M /dev/urandom >evicted$index; done
{ git add . && git commit -qm evicted && git push -q "$REMOTE" main; } || fail_setup "the push failed"
is_evicted() { [ -z "$(find "$WORK/voter1/repositories" -name '*.segment' -size +4M)" ]; }
wait_until 30 is_evicted || fail_setup "no eviction"
echo down >"$WORK/store/mode"
has_begun() { [ -n "$(find "$WORK/clone$1/objects/pack" -size +1000k)" ]; }
clone_pids=()
for index in $(seq "$(is_control && echo 2 || echo 3)"); do
  timeout --kill-after=2 60 git clone -q --bare "$REMOTE" "$WORK/clone$index" 2>>"$WORK/clone.log" &
  clone_pids+=($!)
  wait_until 15 has_begun "$index" || fail_setup "clone $index did not begin: $(cat "$WORK/clone.log")"
done
sleep 6
rm "$WORK/store/mode"
for pid in "${clone_pids[@]}"; do wait "$pid" || report_wrong "a pack was cut: $(head -1 "$WORK/clone.log")"; done
