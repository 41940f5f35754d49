#!/bin/bash
# Promise: Git works in a mount (V1), and an unmount of a mount that is in use is refused.
# Trigger: `weir unmount` is refused repeatedly while `git status` runs in the mount. An unlock repeats such unmounts for 2 s.
# Expected: Git succeeds. Failure: "index file open failed: Input/output error".
# CONTROL=1 runs no unmount.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
workspace=$WORK/virtual
weir -q clone --virtual "$(git config remote.origin.url)" "$workspace" || fail_setup "no mount"
(cd "$workspace" && touch "$WORK/entered" && for _ in $(seq 300); do git status --short; done >/dev/null 2>"$WORK/git.log"; touch "$WORK/done") &
wait_until 10 test -e "$WORK/entered" || fail_setup "no Git loop"
until is_control || [ -e "$WORK/done" ]; do weir unmount "$workspace" >/dev/null 2>&1; done
wait $!
[ ! -s "$WORK/git.log" ] || report_wrong "$(wc -l <"$WORK/git.log") of 300 commands failed: $(head -1 "$WORK/git.log")"
report_right "Git succeeded"
