#!/bin/bash
# Trigger: production serves after `recover` of a staging clone with no option. In a store outage two voters pause for 25 s, and resume.
#   Production acknowledges a push, and has a quorum when the clone then stores its first token. The store returns.
# Expected: production accepts pushes. Failure: all voters suspend themselves.
# Control: the same store outage, with no pause.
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
  unshare --net sh -c 'ip link set lo up && exec "$@"' sh weir-server recover --config "$WORK/voter$1.toml" --accept-data-loss >"$WORK/recover.log" 2>&1 ||
    fail_setup "$(cat "$WORK/recover.log")"
}
push_main() { timeout 20 git push -q "$(get_url "$1")/game.git" "${2:-HEAD}:refs/heads/main"; } # INDEX [COMMIT]
stop_node voter3
cp -a "$WORK/voter3" "$WORK/voter7"
start_node voter3
wait_until 60 is_healthy || fail_setup "no restart"
configure_voter 7 7 "$SECOND_STORE"
recover_without_route 7
sleep 8
git commit -q --allow-empty -m second
wait_until 30 push_main 1 || fail_setup "production does not serve after the recovery"
echo down >"$WORK/store/mode"
is_control || kill -STOP -- "-${PID[voter2]}" "-${PID[voter3]}"
sleep 25
kill -CONT -- "-${PID[voter2]}" "-${PID[voter3]}"
git commit -q --allow-empty -m third
wait_until 40 push_main 1 || fail_setup "production does not serve during the outage"
list_tokens >"$WORK/old-tokens"
start_node voter7
wait_until 70 has_new_token || fail_setup "the clone stores no token"
git commit -q --allow-empty -m fourth
wait_until 20 push_main 1 || fail_setup "production has no quorum when the token appears"
rm "$WORK/store/mode"
sleep 15
stop_node voter7
git commit -q --allow-empty -m fifth
wait_until 15 push_main 1 || report_wrong "production refuses pushes: $(push_main 1 2>&1 | head -1)"
echo "OK: production accepts pushes"
