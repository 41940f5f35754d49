#!/usr/bin/env bash
# Promise: a push is refused for disk space only if it would not leave storage.reserved_space free.
# Trigger: a voter has 100 MB above its reserve. A push of 70 MB arrives while the other voters pause for 3 s.
# Expected, as in 0.3.0: the push is accepted.
# Failure: the spooled copy of the pack counts against the push, which is refused with "the disk is full".
# CONTROL=1: no voter pauses.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
move_to_own_disk voter1
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
commit_random_file large 70000000
available_bytes=$(df --block-size=1 --output=avail $OWN_DISK | tail -1)
fallocate --length $((available_bytes - 512 * 1024 * 1024 - 100000000)) $OWN_DISK/filler || fail_setup "cannot fill the disk"
# The hook runs after the ref listing.
pids="${PID[voter2]} ${PID[voter3]}"
is_control || printf '#!/bin/sh\nkill -STOP %s; (sleep 3; kill -CONT %s) >/dev/null 2>&1 </dev/null &\n' "$pids" "$pids" >.git/hooks/pre-push
is_control || chmod +x .git/hooks/pre-push
output=$(git push $REMOTE main 2>&1) && exit 0
! grep -q 'disk is full' <<<"$output" || report_wrong "$(grep -m 1 'disk is full' <<<"$output")"
fail_setup "$output"
