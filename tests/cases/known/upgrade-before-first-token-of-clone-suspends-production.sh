#!/bin/bash
# Promise: the old voters go on if they serve "at some time between `recover` and the recovered voter's first start. An outage
#   of the store or a later restart does not matter" (docs/operators/object-store.md).
# Trigger: production runs the previous release, and serves throughout. The upgrade is rehearsed on a staging clone: the new program recovers
#   an image at a new URL with --clone, and starts. It cannot reach the store yet. Production is upgraded one voter at a time.
#   The clone then reaches the store.
# Expected: production accepts pushes.
# Failure: all voters suspend themselves, since they ignore etcd/quorum-time and have no interval from before the upgrade.
# Control: the voters are restarted in the same way, but keep the previous release.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
voters=(voter1 voter2 voter3)
SERVER_PROGRAM=$RELEASE_BIN/weir-server
start_process store python3 "$HELPERS/mock_object_store.py" "$WORK/store" $((PORT + 99))
echo secret >"$WORK/secret-key"
store_setting="object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
list_tokens() { find "$WORK/store" -type f | grep writers | sort; }
has_token() { list_tokens | grep -q .; }
has_new_token() { list_tokens | grep -qvxFf "$WORK/old-tokens"; }
start_cluster 3 0 "$store_setting"
wait_until 30 weir admin object-store enable --redundant || fail_setup "no object store"
commit_file file first
{ push_commit "$WEIR_URL" main && wait_until 70 has_token; } || fail_setup "no push or no token"
sleep 3
mkdir "$WORK/store2"
ln -s "$WORK/store/objects" "$WORK/store2/objects"
start_process store2 python3 "$HELPERS/mock_object_store.py" "$WORK/store2" $((PORT + 98))
stop_node voter3
save_image voter3 voter7
start_node voter3
wait_until 60 is_healthy || fail_setup "no restart"
configure_voter 7 7 "${store_setting/:$((PORT + 99))/:$((PORT + 98))}"
unshare --net sh -c 'ip link set lo up && exec "$@"' sh weir-server recover --config "$WORK/voter7.toml" --accept-data-loss --clone >"$WORK/recover.log" 2>&1 || fail_setup "$(cat "$WORK/recover.log")"
echo down >"$WORK/store2/mode"
sleep 3
SERVER_PROGRAM=weir-server start_node voter7
wait_until 60 read_ref "${URL[voter7]}" refs/heads/main || fail_setup "the clone does not serve"
sleep 12
is_control || SERVER_PROGRAM=weir-server
for name in "${voters[@]}"; do
  stop_node "$name"
  start_node "$name"
  wait_until 60 is_healthy || fail_setup "no restart of $name"
done
sleep 6
list_tokens >"$WORK/old-tokens"
rm "$WORK/store2/mode"
wait_until 80 has_new_token || fail_setup "the clone stores no token"
sleep 12
commit_file file second
wait_until 15 push_commit "$WEIR_URL" main || report_wrong "production refuses pushes: $(head -1 "$WORK/push.log")"
report_right "production accepts pushes"
