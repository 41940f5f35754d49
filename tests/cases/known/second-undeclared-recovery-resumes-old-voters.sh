#!/bin/bash
# Trigger: a stopped cluster is recovered at a new URL with no option, which suspends two old voters. The recovered voter is then moved
#   to another URL in the same way. Nobody gives --clone.
# Expected: the old voters stay suspended.
# Failure: they resume, and both clusters acknowledge an update of main from one old value.
# Control: the second recovery keeps its URL.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
get_url() { echo "http://127.0.0.1:$((PORT + $1))"; }
export WEIR_URL=http://127.0.0.1:$((PORT + 1))
start_process store python3 "$HELPERS/mock_object_store.py" "$WORK/store" $((PORT + 99))
echo secret >"$WORK/secret-key"
STORE="object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
list_tokens() { find "$WORK/store" -type f | grep writers | sort; }
has_token() { list_tokens | grep -q .; }
for index in 1 2 3; do
  configure_voter "$index" '1 2 3' "$STORE"
  start_node "voter$index"
done
{ wait_until 60 is_healthy && weir admin repo create game >/dev/null; } || fail_setup "no cluster"
wait_until 30 weir admin object-store enable --redundant || fail_setup "no object store"
git commit -q --allow-empty -m first
{ git push -q "$WEIR_URL/game.git" main && wait_until 70 has_token; } || fail_setup "no push or no token"
base=$(git rev-parse HEAD)
for index in 1 2 3; do stop_node "voter$index"; done
recover_as() { # OLD_INDEX NEW_INDEX
  [ "$1" = "$2" ] || mv "$WORK/voter$1" "$WORK/voter$2"
  configure_voter "$2" "$2" "$STORE"
  weir-server recover --config "$WORK/voter$2.toml" --accept-data-loss >"$WORK/recover.log" 2>&1 || fail_setup "$(cat "$WORK/recover.log")"
  start_node "voter$2"
  wait_until 60 is_healthy "$(get_url "$2")" || fail_setup "voter$2 does not start"
  sleep 5
}
is_suspended() { timeout 20 git ls-remote "$(get_url 2)/game.git" 2>&1 | grep -q 503; }
push_update() {
  git checkout -q "$base"
  git commit -q --allow-empty -m "voter$1"
  timeout 20 git push -q "$(get_url "$1")/game.git" HEAD:main
}
recover_as 1 7
start_node "voter2"
start_node "voter3"
{ wait_until 30 grep -q 'has replaced the cluster' "$WORK/voter2.log" && is_suspended; } || fail_setup "voter2 is not suspended"
stop_node voter7
is_control && last_index=7 || last_index=8
recover_as 7 "$last_index"
push_update "$last_index" || fail_setup "the recovered cluster refuses a push"
! wait_until 30 push_update 2 || report_wrong "the old voters have resumed, and both clusters acknowledged an update of main from ${base:0:8}"
echo "OK: the old voters stay suspended"
