#!/bin/bash
# Trigger: voter1's disk is recovered with a new configuration, and writes its token to the bucket. The other two voters then start
#   with their etcd data.
# Expected: they read the token and refuse pushes, or recover demands an option.
# Failure: both clusters acknowledge an update of main from one old value.
# Control: recover gets --replace.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_process store python3 "$HELPERS/mock_object_store.py" $WORK/store $((PORT + 99))
echo secret >$WORK/secret-key
STORE="object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
start_cluster 3 0 "$STORE"
weir admin object-store enable --redundant >/dev/null || fail_setup "no object store"
head -c 6M /dev/urandom >art.psd
git add .
git commit -qm art
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
base=$(git rev-parse HEAD)
list_tokens() { find $WORK/store -type f | grep writers | sort; }
has_new_token() { list_tokens | comm -13 $WORK/old-tokens - | grep -q .; }
: >$WORK/old-tokens
wait_until 70 has_new_token || fail_setup "no token in the bucket"
stop_node voter1 voter2 voter3
list_tokens >$WORK/old-tokens
PORT=$((PORT + 10)) configure_voter 1 1 "$STORE"
weir-server recover --config $WORK/voter1.toml --accept-data-loss $(is_control && echo --replace) >/dev/null ||
  report_right "recover refused"
start_node voter1
wait_until 70 has_new_token || fail_setup "the recovered voter wrote no token"
start_node voter2 voter3
sleep 5 # Each reads the tokens at its start.
acknowledged=()
for name in voter1 voter2; do
  git checkout -q $base
  commit_file a $name
  push_commit ${URL[$name]} HEAD:main && acknowledged+=($name)
done
((${#acknowledged[@]} < 2)) || report_wrong "both acknowledged an update of main from ${base:0:8}: the recovered voter has $(read_ref ${URL[voter1]} main | cut -c1-8), voter2 has $(read_ref ${URL[voter2]} main | cut -c1-8) ($(weir admin --url ${URL[voter2]} status | grep -o -m1 'DELETION STOPPED'))"
report_right "acknowledged by: ${acknowledged[*]}"
