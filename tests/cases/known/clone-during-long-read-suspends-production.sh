#!/bin/bash
# Promise: for the clone decision, "a gap of up to 5 s between two reads is ignored. So is one during a read that succeeds
#   within 15 s" (docs/operators/object-store.md).
# Trigger: weir-server is paused for 8 s on two of production's three voters. A read barrier on the third spans
#   the pause. During the pause a staging clone is recovered at a new URL with no option, and is started.
# Expected: production accepts pushes.
# Failure: all voters suspend themselves.
# Control: no voter is paused.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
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
# The clone gets its own endpoint, which delays its token until the reads that span its first start have ended.
mkdir "$WORK/store2"
ln -s "$WORK/store/objects" "$WORK/store2/objects"
echo down >"$WORK/store2/mode"
start_process store2 python3 "$HELPERS/mock_object_store.py" "$WORK/store2" $((PORT + 98))
stop_node voter3
save_image voter3 voter7
start_node voter3
wait_until 60 is_healthy || fail_setup "no restart"
list_tokens >"$WORK/old-tokens"
configure_voter 7 7 "${store_setting/:$((PORT + 99))/:$((PORT + 98))}"
sleep 5
pause_seconds=8
is_control || kill -STOP "${PID[voter2]}" "${PID[voter3]}"
pause_start=$SECONDS
unshare --net sh -c 'ip link set lo up && exec "$@"' sh weir-server recover --config "$WORK/voter7.toml" --accept-data-loss >"$WORK/recover.log" 2>&1 || fail_setup "$(cat "$WORK/recover.log")"
start_node voter7
wait_until 20 curl -sf "${URL[voter7]}/healthz"
while ((SECONDS - pause_start < pause_seconds)); do sleep 0.1; done
kill -CONT "${PID[voter2]}" "${PID[voter3]}"
((SECONDS - pause_start < 14)) || fail_setup "the pause exceeded the limit of 15 s"
rm "$WORK/store2/mode"
wait_until 80 has_new_token || fail_setup "the clone stores no token"
sleep 15
commit_file file second
wait_until 15 push_commit "$WEIR_URL" main || report_wrong "production refuses pushes: $(head -1 "$WORK/push.log")"
report_right "production accepts pushes"
