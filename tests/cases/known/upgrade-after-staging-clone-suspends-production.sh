#!/bin/bash
# Trigger: production runs the previous release. The upgrade is rehearsed on a staging clone: an image is recovered by the new
#   program at a new URL, with --clone, while production serves. The clone is destroyed. Production is upgraded one voter at a time.
# Expected: production accepts pushes after the upgrade.
# Failure: each upgraded voter suspends itself, and the cluster refuses pushes and ref reads.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
get_url() { echo "http://127.0.0.1:$((PORT + $1))"; }
export WEIR_URL=http://127.0.0.1:$((PORT + 1))
start_process store python3 "$HELPERS/mock_object_store.py" "$WORK/store" $((PORT + 99))
echo secret >"$WORK/secret-key"
STORE="object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
list_tokens() { find "$WORK/store" -type f | grep writers | sort; }
has_token() { list_tokens | grep -q .; }
OLD_SERVER=$RELEASE_BIN/weir-server
for index in 1 2 3; do
  configure_voter "$index" '1 2 3' "$STORE"
  SERVER_PROGRAM=$OLD_SERVER start_node "voter$index"
done
{ wait_until 60 is_healthy && weir admin repo create game >/dev/null; } || fail_setup "no cluster"
wait_until 30 weir admin object-store enable --redundant || fail_setup "no object store"
git commit -q --allow-empty -m first
{ git push -q "$WEIR_URL/game.git" main && wait_until 70 has_token; } || fail_setup "no push or no token"
stop_node voter3
cp -a "$WORK/voter3" "$WORK/voter7"
SERVER_PROGRAM=$OLD_SERVER start_node "voter3"
wait_until 60 is_healthy || fail_setup "no restart"
configure_voter 7 7 "$STORE"
# The clone has no route to the original.
unshare --net sh -c 'ip link set lo up && exec "$@"' sh weir-server recover --config "$WORK/voter7.toml" --accept-data-loss --clone >"$WORK/recover.log" 2>&1 || fail_setup "$(cat "$WORK/recover.log")"
start_node "voter7"
has_second_prefix() { (($(list_tokens | grep -oE '[0-9a-f]{32}' | sort -u | wc -l) > 1)); }
wait_until 60 is_healthy "$(get_url 7)" || fail_setup "the clone does not start"
wait_until 10 has_second_prefix
sleep 12
git commit -q --allow-empty -m second
git push -q "$WEIR_URL/game.git" main || fail_setup "production does not serve beside the clone"
stop_node voter7
rm -rf "$WORK/voter7"
for index in 1 2 3; do
  stop_node "voter$index"
  start_node "voter$index"
  wait_until 12 is_healthy "$(get_url "$index")" || echo "voter$index is not ready after its upgrade"
done
git commit -q --allow-empty -m third
wait_until 20 timeout 20 git push -q "$WEIR_URL/game.git" main ||
  report_wrong "the upgraded cluster refuses pushes: $(timeout 20 git push -q "$WEIR_URL/game.git" main 2>&1 | head -1)"
echo "OK: the upgraded cluster accepts pushes"
