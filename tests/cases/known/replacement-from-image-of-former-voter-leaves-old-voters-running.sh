#!/bin/bash
# Promise: a voter stops if a token shows a replacement of its cluster.
# Trigger: the cluster moves from voter1 to voter2 by `member replace`. voter2 goes down, and voter1's disk image from before the move is
#   recovered with --replace, and writes its token to the bucket. voter2 then starts.
# Expected: voter2 reads the token and refuses pushes.
# Actual: the token names only the URLs that the image knows. Both clusters acknowledge an update of main from one old value.
# Control: the image is from when both were members.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_process store python3 "$HELPERS/mock_object_store.py" $WORK/store $((PORT + 99))
echo secret >$WORK/secret-key
STORE="object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
start_cluster 1 0 "$STORE"
weir admin object-store enable --redundant >/dev/null || fail_setup "no object store"
head -c 6M /dev/urandom >art.psd
git add . && git commit -qm art && git push -q $REMOTE main || fail_setup "no push"
base=$(git rev-parse HEAD)
list_tokens() { find $WORK/store -type f | grep writers | sort; }
has_new_token() { list_tokens | comm -13 $WORK/old-tokens - | grep -q .; }
: >$WORK/old-tokens
wait_until 70 has_new_token || fail_setup "no token in the bucket"
take_image() { stop_node voter1 && save_image voter1 image && start_node voter1 && wait_until 30 is_healthy || fail_setup "no restart"; }
is_control || take_image
configure_voter 2 1 "$STORE"
start_node voter2
add_voter voter2 || fail_setup "voter2 was not added"
! is_control || take_image
weir admin --url ${URL[voter2]} member remove voter1 >/dev/null || fail_setup "voter1 was not removed"
stop_node voter1 voter2
restore_image voter1 image
rm $WORK/voter1.toml.membership # It has the URL of voter2.
list_tokens >$WORK/old-tokens
weir-server recover --config $WORK/voter1.toml --accept-data-loss --replace >$WORK/recover.log || report_right "recover refused"
start_node voter1
wait_until 70 has_new_token || fail_setup "the recovered voter wrote no token"
start_node voter2
sleep 5 # It reads the tokens at its start.
acknowledged=()
for name in voter1 voter2; do
  git checkout -q $base
  commit_file a $name
  push_commit ${URL[$name]} HEAD:main && acknowledged+=("$name")
done
((${#acknowledged[@]} < 2)) || report_wrong "both acknowledged an update of main from ${base:0:8}, after '$(grep -o 'The result[^.]*' $WORK/recover.log)'"
report_right "acknowledged by: ${acknowledged[*]}"
