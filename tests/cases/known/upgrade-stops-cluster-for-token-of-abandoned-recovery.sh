#!/bin/bash
# Promise: an upgrade is a restart of each node.
# Trigger: under release 0.3.0, a voter is recovered twice. Its disk image from before both is then restored and recovered, as "Disk images"
#   says, and serves pushes. The voter is upgraded. THIRD_RELEASE_BIN has the programs of release 0.3.0.
# Expected: the voter keeps serving.
# Failure: it reads the tokens under its inherited key prefix, finds that of the abandoned history with 2 recoveries, and stops for good.
# Control: the voter is restarted with release 0.3.0.
source "$(dirname "$0")/lib.sh"
SERVER_PROGRAM=$THIRD_RELEASE_BIN/weir-server
start_process store python3 "$CASES/mock_object_store.py" $WORK/store $((PORT + 99))
echo secret >$WORK/secret-key
start_cluster 1 "object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
weir admin object-store enable --redundant >/dev/null || fail_setup "no object store"
head -c 6M /dev/urandom >art.psd
git add . && git commit -qm art && git push -q $REMOTE main || fail_setup "no push"
list_tokens() { find $WORK/store -type f | grep writers | sort; }
has_new_token() { list_tokens | comm -13 $WORK/old-tokens - | grep -q .; }
: >$WORK/old-tokens
wait_until 70 has_new_token || fail_setup "no token in the bucket"
stop_node voter1
save_image voter1 image
run_recovery() {
  list_tokens >$WORK/old-tokens
  $SERVER_PROGRAM recover --config $WORK/voter1.toml --accept-data-loss >/dev/null 2>&1 || fail_setup "no recovery"
  start_node voter1
  wait_until 70 has_new_token && wait_until 30 read_ref $WEIR_URL main || fail_setup "the recovered voter is not ready"
  sleep 1
}
for _ in 1 2; do
  run_recovery
  stop_node voter1
done
restore_image voter1 image
run_recovery
commit_file a first
push_commit $WEIR_URL main || fail_setup "release 0.3.0 refuses the push"
stop_node voter1
is_control || SERVER_PROGRAM=weir-server
start_node voter1
sleep 5 # The voter reads the tokens at its start.
commit_file a second
wait_until 10 push_commit $WEIR_URL main && report_right "the voter accepts a push"
[ -e $WORK/voter1/etcd/superseded ] || fail_setup "no push: $(cat $WORK/push.log)"
report_wrong "after the upgrade: $(grep -m1 -o "'weir-server recover' has replaced.*shows" $WORK/voter1.log)"
