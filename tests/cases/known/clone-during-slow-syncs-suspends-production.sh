#!/bin/bash
# Promise: the old voters go on if they serve "at some time between `recover` and the recovered voter's first start"
#   (docs/operators/object-store.md).
# Trigger: each sync of production's etcd takes 500 ms. Production answers every ref read. A script recovers an image
#   at a new URL with no option, and starts that staging clone at once. The syncs then become fast again.
# Expected: production accepts pushes.
# Failure: all voters suspend themselves. Two slow read barriers and the sleep between them exceed the gap of 5 s,
#   so no quorum interval covers the time from `recover` to the start.
# Control: the syncs are not slow.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
voters=(voter1 voter2 voter3)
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
stop_node voter3
save_image voter3 voter7
start_node voter3
wait_until 60 is_healthy || fail_setup "no restart"
list_tokens >"$WORK/old-tokens"
for name in "${voters[@]}"; do
  children=$(cat /proc/"${PID[$name]}"/task/*/children)
  is_control || start_process "$name.tracer" strace -qq -f -o /dev/null -p "${children%% *}" -e trace=fdatasync,fsync -e "inject=fdatasync,fsync:delay_enter=${DELAY_MS:-500}000"
done
start_process reader sh -c "while :; do git ls-remote $REMOTE >/dev/null 2>&1; echo \$?; sleep .2; done"
sleep 20
first_line=$(wc -l <"$WORK/reader.log")
configure_voter 7 7 "$store_setting"
unshare --net sh -c 'ip link set lo up && exec "$@"' sh weir-server recover --config "$WORK/voter7.toml" --accept-data-loss >"$WORK/recover.log" 2>&1 || fail_setup "$(cat "$WORK/recover.log")"
start_node voter7
if tail -n "+$first_line" "$WORK/reader.log" | grep -qvx 0; then fail_setup "production refused a ref read before the clone started"; fi
wait_until 80 has_new_token || fail_setup "the clone stores no token"
sleep 10
is_control || kill_process voter1.tracer voter2.tracer voter3.tracer
commit_file file second
wait_until 25 push_commit "$WEIR_URL" main || report_wrong "production refuses pushes: $(head -1 "$WORK/push.log")"
report_right "production accepts pushes"
