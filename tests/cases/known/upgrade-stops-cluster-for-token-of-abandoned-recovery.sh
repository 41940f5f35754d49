#!/bin/bash
# Promise: an upgrade is a restart of each node.
# Trigger: under release 0.3.0, a voter is recovered twice. Its disk image from before both is then restored and recovered, as "Disk images"
#   says, and serves pushes. The voter is upgraded.
# Expected: the voter keeps serving.
# Failure: it reads the tokens under its inherited key prefix, finds that of the abandoned history with 2 recoveries, and stops for good.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
store_setting="object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
start_store() { start_process store python3 "$HELPERS/mock_object_store.py" $WORK/store $((PORT + 99)); }
list_tokens() { find $WORK/store -type f | grep writers | sort; }
has_new_token() { list_tokens | comm -13 $WORK/old-tokens - | grep -q .; }
run_recovery() {
  list_tokens >$WORK/old-tokens
  recover_voter voter1 || fail_setup "no recovery"
  start_node voter1
  wait_until 70 has_new_token && wait_until 30 read_ref $WEIR_URL main || fail_setup "the recovered voter is not ready"
  sleep 1
}
abandon_two_recoveries() {
  start_store
  echo secret >$WORK/secret-key
  start_cluster 1 0 "$store_setting"
  weir admin object-store enable --redundant >/dev/null || fail_setup "no object store"
  commit_file a first
  push_commit $WEIR_URL main || fail_setup "no push"
  : >$WORK/old-tokens
  wait_until 70 has_new_token || fail_setup "no token in the bucket"
  stop_node voter1
  save_image voter1 image
  for _ in 1 2; do
    run_recovery
    stop_node voter1
  done
  restore_image voter1 image
  run_recovery
  commit_file a second
  push_commit $WEIR_URL main || fail_setup "release 0.3.0 refuses the push"
  stop_node voter1
  rm -r $WORK/image
}
load_release_data 0.3.0 abandon_two_recoveries
start_store
wait_until 30 bash -c ": </dev/tcp/127.0.0.1/$((PORT + 99))" || fail_setup "no object store"
configure_voter 1 1 "$store_setting"
WEIR_URL=${URL[voter1]}
start_node voter1
sleep 5 # The voter reads the tokens at its start.
commit_file a third
wait_until 10 push_commit $WEIR_URL main && report_right "the voter accepts a push"
[ -e $WORK/voter1/etcd/superseded ] || fail_setup "no push: $(cat $WORK/push.log)"
report_wrong "after the upgrade: $(grep -m1 -o "'weir-server recover' has replaced.*shows" $WORK/voter1.log)"
