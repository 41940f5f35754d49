#!/bin/bash
# Trigger: voter1 is recovered with --replace at a new URL, while two unreachable old voters still run. They are shut down before it
#   starts. It is later recovered at a third URL in the same way. The two old voters then boot.
# Expected: they refuse pushes. Failure: both clusters acknowledge an update of main from one old value.
# Control: no second recovery.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
get_url() { echo "http://127.0.0.1:$((PORT + $1))"; }
WEIR_URL=$(get_url 1)
export WEIR_URL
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
has_new_token() { list_tokens | grep -qvxFf "$WORK/old-tokens"; }
recover_without_route() { # INDEX
  unshare --net sh -c 'ip link set lo up && exec "$@"' sh weir-server recover --config "$WORK/voter$1.toml" --accept-data-loss --replace >"$WORK/recover.log" 2>&1 ||
    fail_setup "$(cat "$WORK/recover.log")"
}
push_main() { timeout 20 git push -q "$(get_url "$1")/game.git" "${2:-HEAD}:refs/heads/main"; } # INDEX [COMMIT]
base=$(git rev-parse HEAD)
stop_node voter1
mv "$WORK/voter1" "$WORK/voter7"
configure_voter 7 7 "$STORE"
unshare --net sh -c 'ip link set lo up && exec "$@"' sh weir-server recover --config "$WORK/voter7.toml" --accept-data-loss --replace >"$WORK/recover.log" 2>&1 ||
  fail_setup "$(cat "$WORK/recover.log")"
sleep 8
for index in 2 3; do stop_node "voter$index"; done
list_tokens >"$WORK/old-tokens"
start_node voter7
git commit -q --allow-empty -m recovered
wait_until 50 push_main 7 || fail_setup "the recovered voter accepts no push"
wait_until 70 has_new_token || fail_setup "no token"
sleep 3
stop_node voter7
if ! is_control; then
  list_tokens >"$WORK/old-tokens"
  mv "$WORK/voter7" "$WORK/voter8"
  configure_voter 8 8 "$STORE"
  recover_without_route 8
  start_node voter8
  git commit -q --allow-empty -m again
  { wait_until 50 push_main 8 && wait_until 70 has_new_token; } || fail_setup "the second recovery does not serve"
  sleep 5
fi
start_node voter2
start_node voter3
sleep 15
other=$(git commit-tree -p "$base" -m old 'HEAD^{tree}')
! wait_until 15 push_main 2 "$other" || report_wrong "both clusters acknowledged an update of main from $base; $(grep -h 'taken for' "$WORK"/voter[23].log | head -1)"
echo "OK: the old voters refuse pushes: $(push_main 2 "$other" 2>&1 | head -1)"
