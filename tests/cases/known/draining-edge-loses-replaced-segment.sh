#!/bin/bash
# Promise: a request keeps its data whatever is merged or deleted meanwhile, and a node finishes its requests on SIGTERM.
# Trigger: an edge gets SIGTERM while it sends a pack that exceeds its cache. The branch is then deleted, and its objects expire.
# Expected: the whole pack.
# Failure: the edge accepts no connection, so the voter takes it for dead, and removes the replaced segment.
# CONTROL=1 omits the SIGTERM.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0 "retention = '2s'"
configure_voter 2 1 "role = 'edge'" "retention = '2s'" "cache.edge_disk = '8MiB'" "drain_timeout = '5m'"
sed -i '/^etcd\./d' "$WORK/voter2.toml"
commit_random_files() { # NAME_PREFIX
  local index
  for index in $(seq 60); do head -c 900K /dev/urandom >"$1$index"; done
  git -c core.compression=0 add . && git commit -qm "$1"
}
commit_file file 1 && git checkout -qb obsolete && commit_random_files obsolete || fail_setup "no commits"
git -c pack.window=0 -c core.compression=0 push -q "$REMOTE" main obsolete || fail_setup "no push"
start_node voter2
# A starting edge has a voter answer for it.
has_tail() { compgen -G "$WORK/voter2/repositories/*/segments/*.tail"; }
{ wait_until 30 read_ref "${URL[voter2]}" main && wait_until 30 has_tail; } || fail_setup "no edge: $(tail -3 "$WORK/voter2.log")"
printf '0032want %s\n00000009done\n' "$(git rev-parse obsolete)" >"$WORK/request"
# The client reads the start of the response, and the rest once $WORK/resume exists.
curl -sS -H 'Content-Type: application/x-git-upload-pack-request' --data-binary "@$WORK/request" \
  "${URL[voter2]}/game.git/git-upload-pack" 2>"$WORK/curl.log" |
  { dd bs=1K count=64 iflag=fullblock status=none && wait_until 200 test -e "$WORK/resume" && cat; } >"$WORK/response" &
client_pid=$!
wait_until 20 test -s "$WORK/response" || fail_setup "no response"
segment_file=$(find "$WORK/voter1/repositories" -name '*.segment' -size +8M | head -1)
[ -f "$segment_file" ] || fail_setup "the push made no large segment"
is_control || kill "${PID[voter2]}"
git push -q "$REMOTE" :obsolete || fail_setup "no deletion"
wait_until 90 grep -q rewrote "$WORK/voter1.log" || fail_setup "no rewrite"
wait_until 7 test ! -e "$segment_file" # The voter waits 2 s for a node that does not answer.
touch "$WORK/resume"
wait $client_pid
tail -c +9 "$WORK/response" >"$WORK/response.pack"
git index-pack "$WORK/response.pack" >/dev/null 2>&1 ||
  report_wrong "the pack ended after $(stat -c %s "$WORK/response") bytes: $(cat "$WORK/curl.log") $(tail -2 "$WORK/voter2.log" | cut -c1-300)"
wait_until 30 test ! -e "$segment_file" || report_wrong "the voter keeps the replaced segment after the response has ended"
report_right "the pack is whole"
