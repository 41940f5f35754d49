#!/bin/bash
# Trigger: a cluster grows from one voter to three. voter1 loses its disk and starts with its original configuration, which lists only
#   itself. The others' connections to it fail for the first seconds (a proxy is not up yet).
# Expected: voter1 refuses requests, or serves the repository.
# Failure: it founds a new cluster, denies that the repository exists, and acknowledges a push to a new one, which the cluster lacks.
# Control: its configuration lists all three voters.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_proxied_voter
commit_file a first
git push -q $REMOTE main || fail_setup "no push"
for index in 2 3; do
  configure_voter $index 1
  start_node voter$index
  add_voter voter$index || fail_setup "voter$index was not added"
done
wait_until 40 is_healthy || fail_setup "no growth"
kill_process voter1
wait_until 30 read_ref ${URL[voter2]} main || fail_setup "no quorum"
! is_control || configure_voter 1 "1 2 3" "${PROXY_SETTINGS[@]}"
rm -rf $WORK/voter1 $WORK/voter1.run
set_relay_target 0
start_node voter1
wait_until 15 curl -sf -m 3 $DIRECT_URL/readyz
http_status=$(curl -s -m 15 -o /dev/null -w '%{http_code}' "$DIRECT_URL/game.git/info/refs?service=git-upload-pack")
[ $http_status = 404 ] || report_right "status $http_status"
commit_file a second
is_acknowledged=false
weir admin --url $DIRECT_URL repo create game >/dev/null && push_commit $DIRECT_URL main && is_acknowledged=true
set_relay_target $((PORT + 11))
sleep 8
report_wrong "voter1 answered 404 for the repository; push of $(git rev-parse --short=8 HEAD) acknowledged: $is_acknowledged; voter2 has $(read_ref ${URL[voter2]} main | cut -c1-8), voter1 now '$(read_ref $DIRECT_URL main | cut -c1-8)'"
