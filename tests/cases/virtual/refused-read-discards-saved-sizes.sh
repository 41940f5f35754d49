#!/bin/bash
# Promise: a failed blob fails only its own file, and a mount keeps the sizes that a sync has downloaded.
# Trigger: a token is revoked, and one read of an absent file in a mount fails. The workspace is later mounted offline.
# Expected: `ls -l`, the files that were read before, and `weir status --offline` work.
# Failure: the refusal has erased the saved sizes of the file's directory, so all of these fail.
# CONTROL=1 leaves out the refused read.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
export GIT_SSL_CAINFO=$WORK/cluster/tls/ca.pem
git config --global weir.retryTimeout 2s
git config --global weir.prefetchLimit 0
use_token_variable
run_dev_cluster https --voters 1
admin_token=$(cat cluster/admin-token) || fail_setup token
WEIR_TOKEN=$(WEIR_TOKEN=$admin_token weir admin --json token create ada --write game | grep -oP '"token": *"\K[^"]+') || fail_setup token
export WEIR_TOKEN
mkdir source/a && echo 1 >source/a/read && echo 2 >source/a/unread && commit_all source first
git -C source push -q "$REMOTE" main || fail_setup push
{ weir -q clone --virtual "$REMOTE" workspace && cat workspace/a/read >/dev/null; } || fail_setup clone
WEIR_TOKEN=$admin_token weir admin token revoke --identity ada >/dev/null || fail_setup revoke
is_token_refused() { ! git ls-remote "$REMOTE"; }
wait_until 30 is_token_refused || fail_setup "the token still works"
if [ "$CONTROL" = 0 ] && cat workspace/a/unread 2>/dev/null; then fail_setup "the read succeeded"; fi
weir -q unmount workspace || fail_setup unmount
stop_dev_cluster
output=$(weir -q mount workspace 2>&1) || report_wrong "weir mount: $output"
failures=
output=$(ls -l workspace/a 2>&1) || failures+="$output; "
output=$(cat workspace/a/read 2>&1) || failures+="$output; "
output=$(weir -C workspace status --offline 2>&1) || failures+="weir status: $output; "
[ -z "$failures" ] || report_wrong "$failures"
