#!/bin/bash
# Trigger: all voters are down during `recover` (new URL, --replace). Two old voters boot before the recovered voter first starts.
# Expected: one cluster accepts pushes. Failure: both do.
# Control: the old voters boot after the recovered voter.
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
for index in 1 2 3; do stop_node "voter$index"; done
list_tokens >"$WORK/old-tokens"
mv "$WORK/voter1" "$WORK/voter7"
configure_voter 7 7 "$STORE"
sleep 2
recover_without_route 7
start_old_voters() { start_node voter2 && start_node voter3; }
if ! is_control; then
  start_old_voters
  wait_until 50 git ls-remote "$(get_url 2)/game.git" || fail_setup "the old voters do not serve"
  sleep 2
fi
start_node voter7
git commit -q --allow-empty -m recovered
wait_until 50 push_main 7 || fail_setup "the recovered voter accepts no push"
wait_until 70 has_new_token || fail_setup "no token"
! is_control || start_old_voters
sleep 15 # Three times the interval at which voters read the tokens.
other=$(git commit-tree -p "$base" -m old 'HEAD^{tree}')
! wait_until 10 push_main 2 "$other" || report_wrong "both clusters acknowledged an update of main from $base"
echo "OK: the old voters refuse pushes"
