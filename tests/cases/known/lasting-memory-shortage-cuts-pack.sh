#!/usr/bin/env bash
# Known issue: an admitted response waits only 30 s for memory.
# Promise: under overload, a fetch is never truncated.
# Trigger: while a pack is being sent, the node's data limit is lowered below its use for 34 s.
# Expected: the response waits, and is then complete.
# Failure: the pack is cut, or the node ends.
# CONTROL=1: the shortage lasts 1 s.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
git config --global core.compression 0
start_cluster 1 0
for index in $(seq 200); do head -c 100k /dev/urandom >"small$index"; done
{ git add . && git commit -qm small && git push -q "$REMOTE" main; } || fail_setup "the push failed"
for index in 1 2; do head -c 20M /dev/urandom >"large$index"; done
{ git add . && git commit -qm large && git push -q "$REMOTE" main; } || fail_setup "the push failed"
stop_node voter1
start_node voter1
wait_until 30 is_healthy || fail_setup "the voter did not start"
set_data_limit() { prlimit --pid "${PID[voter1]}" --data="$1": 2>/dev/null; }
printf '0032want %s\n00000009done\n' "$(git rev-parse main)" >"$WORK/request"
curl -s -m 60 --data-binary "@$WORK/request" -H 'Content-Type: application/x-git-upload-pack-request' "$REMOTE/git-upload-pack" | {
  dd bs=8 count=1 iflag=fullblock of="$WORK/acknowledgement" status=none
  set_data_limit 1
  { sleep "$(is_control && echo 1 || echo 34)" && set_data_limit unlimited; } &
  cat >"$WORK/fetched.pack"
  wait
}
grep -q NAK "$WORK/acknowledgement" || fail_setup "the response did not begin"
git index-pack "$WORK/fetched.pack" >/dev/null || report_wrong "the pack ended after $(stat -c %s "$WORK/fetched.pack") bytes"
