#!/bin/bash
# Promise: for a day after `weir admin pin remove`, nobody can pin what no ref, retained ref change or other pin reaches, so a
#   second removal is final and `gc --erase` removes the content.
# Trigger: only the pins of 8 readers keep a deleted branch, and each keeps renewing its own. An earlier removal has already
#   started that day. The administrator removes the pin up to 10 times.
# Expected: the pin is gone after the first of them, and the erasure removes the file's bytes.
# Failure: the pins are removed one reader at a time, and each that remains lets the other readers pin the content again.
# Control: the renewals end before the removal.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0 "retention = '8s'"
commit_file readme first
git switch -qc leak
head -c 5000 /dev/urandom >secret.bin
git add . && git commit -qm secret
secret=$(git rev-parse HEAD)
git push -q "$REMOTE" main leak || fail_setup "no push"
for index in $(seq 8); do clone_as "reader$index"; done
weir -q -C "$WORK/reader1" pin "$secret" && weir admin pin remove game --all >/dev/null || fail_setup "the earlier removal failed"
for index in $(seq 8); do
  start_process "reader$index" bash -c 'while [ ! -e "$1/stop" ]; do weir -C "$2" pin "$3"; done' bash "$WORK" "$WORK/reader$index" "$secret"
done
is_pinned() { weir admin pin list game | grep -q "$secret"; }
wait_until 10 is_pinned && git push -q "$REMOTE" :leak || fail_setup "no pin, or leak was not deleted"
has_no_ref_change() { curl -sf "$WEIR_URL/admin/v1/repositories/game/ref-changes?limit=9" | grep -q '"changes": *\[\]'; }
wait_until 40 has_no_ref_change && is_pinned || fail_setup "the pin is not the only root"
is_control && touch "$WORK/stop" && sleep 2

survived_count=0
for _ in $(seq 10); do
  weir admin pin remove game --all >/dev/null || fail_setup "pin remove failed"
  sleep .5
  is_pinned || break
  survived_count=$((survived_count + 1))
done
weir admin gc game --erase || fail_setup "gc --erase failed"
((survived_count == 0)) || report_wrong "the pin was back after $survived_count of 10 removals"
report_right "the pin is gone"
