#!/bin/bash
# Promise: an acknowledged push is visible everywhere within 5 seconds, and on an edge that downloads history, "objects that it
#   already indexes do not wait".
# Trigger: an edge behind a slow link downloads 60 MB of history of another branch. An annotated tag of main, which has not changed,
#   is pushed. Stock Git then clones only main from the edge.
# Expected: the clone ends within 5 s, and has the tag. The script allows 8 s.
# Failure: it waits for the whole earlier download, about 24 s.
# Control: the tag is a lightweight one.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
git config --global core.compression 0
VOTER_URL=http://127.0.0.1:$((PORT + 61)) EDGE_URL=http://127.0.0.1:$((PORT + 2))
start_process link python3 "$HELPERS/slow_link.py" "$WORK/is-slow" $((PORT + 1)):$((PORT + 61))
start_cluster 1 0 "listen = '127.0.0.1:$((PORT + 61))'"
printf '%s\n' "name = 'edge1'" "role = 'edge'" "url = '$EDGE_URL'" "data_directory = 'edge1'" "no_auth = true" \
  "$(grep '^voters' "$WORK/voter1.toml")" >"$WORK/edge1.toml"
start_node edge1
commit_file readme first
push_commit $VOTER_URL main && wait_until 30 read_ref $EDGE_URL main || fail_setup "no push or no edge"
sleep 2
head -c 45000000 /dev/urandom | base64 >"$WORK/message"
large_commit=$(git commit-tree -F "$WORK/message" 'main^{tree}')
if is_control; then git tag release; else git tag -a -m release release; fi

touch "$WORK/is-slow"
push_commit $VOTER_URL "$large_commit:refs/heads/import" && push_commit $VOTER_URL release || fail_setup "$(cat "$WORK/push.log")"
start_time=$SECONDS
timeout 120 git clone -q --single-branch "$EDGE_URL/game.git" "$WORK/clone" || report_wrong "the clone failed"
duration=$((SECONDS - start_time))
git -C "$WORK/clone" rev-parse -q --verify release >/dev/null || report_wrong "the clone lacks the tag"
((duration <= 8)) || report_wrong "the clone of one small commit took $duration s"
report_right "the clone took $duration s"
