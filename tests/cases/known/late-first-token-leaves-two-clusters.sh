#!/bin/bash
# Trigger: all voters are down from before `recover` (new URL, --replace) until the recovered voter has acknowledged a push. It cannot
#   reach the store yet. Two old voters then boot. The recovered voter reaches the store, and stores its token.
# Expected: the old voters stop once they read the token. Failure: both clusters accept pushes.
# Control: the recovered voter reaches the store from its start.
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
# The recovered voter reaches the same objects through a second endpoint, which can fail separately.
mkdir "$WORK/store2"
ln -s "$WORK/store/objects" "$WORK/store2/objects"
start_process store2 python3 "$HELPERS/mock_object_store.py" "$WORK/store2" $((PORT + 98))
SECOND_STORE=${STORE/:$((PORT + 99))/:$((PORT + 98))}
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
configure_voter 7 7 "$SECOND_STORE"
sleep 2
recover_without_route 7
is_control || echo down >"$WORK/store2/mode"
start_node voter7
git commit -q --allow-empty -m recovered
wait_until 50 push_main 7 || fail_setup "the recovered voter accepts no push"
! is_control || wait_until 70 has_new_token || fail_setup "no token"
start_node voter2
start_node voter3
sleep 15
rm -f "$WORK/store2/mode"
wait_until 80 has_new_token || fail_setup "no token"
sleep 20
other=$(git commit-tree -p "$base" -m old 'HEAD^{tree}')
! wait_until 10 push_main 2 "$other" || report_wrong "both clusters acknowledged an update of main from $base, 20 s after the token; $(find "$WORK/store/objects" -type f | grep -c clones) clone record"
echo "OK: the old voters refuse pushes"
