#!/bin/bash
# Promise: after a recovery at a new URL with no option, old voters that do not serve between `recover` and the recovered voter's
#   first start refuse pushes and ref reads (docs/operators/operations.md, "Disk images"; object-store.md, "Clones").
# Trigger: voter1 is lost, and the weir-server of voter3 is paused while its etcd runs. So voter2 refuses every ref read, from before
#   `recover` until 30 s after the first token. voter3 then resumes.
# Expected: the old voters are suspended. Failure: voter2 records a clone, and both clusters acknowledge pushes.
# Control: voter3's etcd is paused too, and both resume 30 s after the first token.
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
has_new_token() { list_tokens | grep -qvxFf "$WORK/old-tokens"; }
push_main() { timeout 20 git push -q "$(get_url "$1")/game.git" "${2:-HEAD}:refs/heads/main"; } # INDEX [COMMIT]
for index in 1 2 3; do
  configure_voter "$index" '1 2 3' "$STORE"
  start_node "voter$index"
done
{ wait_until 60 is_healthy && weir admin repo create game >/dev/null; } || fail_setup "no cluster"
wait_until 30 weir admin object-store enable --redundant || fail_setup "no object store"
git commit -q --allow-empty -m first
{ push_main 1 && wait_until 70 has_token && wait_until 20 is_healthy; } || fail_setup "no push or no token"
base=$(git rev-parse HEAD)
stop_node voter1
wait_until 30 read_ref "$(get_url 2)" refs/heads/main || fail_setup "two voters do not serve"
paused_target=${PID[voter3]}
! is_control || paused_target=-${PID[voter3]}
kill -STOP -- "$paused_target"
sleep 10
! read_ref "$(get_url 2)" refs/heads/main || fail_setup "voter2 still serves"
list_tokens >"$WORK/old-tokens"
mv "$WORK/voter1" "$WORK/voter7"
configure_voter 7 7 "$STORE"
# The new site has no route to the old voters.
unshare --net sh -c 'ip link set lo up && exec "$@"' sh weir-server recover --config "$WORK/voter7.toml" --accept-data-loss >"$WORK/recover.log" 2>&1 ||
  fail_setup "$(cat "$WORK/recover.log")"
start_node voter7
git commit -q --allow-empty -m recovered
wait_until 50 push_main 7 || fail_setup "the recovered voter accepts no push"
wait_until 70 has_new_token || fail_setup "no token"
sleep 30
! read_ref "$(get_url 2)" refs/heads/main || fail_setup "voter2 serves before voter3 resumes"
kill -CONT -- "$paused_target"
sleep 25
other=$(git commit-tree -p "$base" -m old 'HEAD^{tree}')
! wait_until 10 push_main 2 "$other" ||
  report_wrong "both clusters acknowledged an update of main from $base; $(grep -h -o 'is taken for that of a clone.*' "$WORK"/voter?.log | head -1)"
report_right "the old voters refuse pushes"
