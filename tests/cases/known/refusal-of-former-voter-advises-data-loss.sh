#!/bin/bash
# Promise: the recovery runbook loses nothing that a remaining voter holds, and a refusal names the right remedy.
# Trigger: release 0.3.0 recovers a voter that lacks a segment, at a new URL. The nodes are upgraded, and the former voter with the only
#   copy is added.
# Expected: the voter is added, or the refusal names the remedy of the manual: to delete etcd/ and state/.
# Failure: it says that the voter belongs to another cluster and needs an empty data directory, which destroys the only copy.
# Control: this release makes the recovery.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
recover_at_new_url() {
  start_cluster 3 0
  commit_file readme first
  push_commit "$WEIR_URL" main && sleep 2 && wait_until 20 is_healthy || fail_setup "no push"
  stop_node voter1 voter2 voter3
  rm "$WORK"/voter1/repositories/*/segments/*.segment || fail_setup "no segment"
  mv "$WORK/voter1" "$WORK/voter7"
  configure_voter 7 7
  recover_voter voter7 || fail_setup "$(cat "$WORK/recover.log")"
  rm -r "$WORK/voter2/etcd" "$WORK/voter3"
}
if is_control; then recover_at_new_url; else load_release_data 0.3.0 recover_at_new_url; fi
configure_voter 7 7
configure_voter 2 7
export WEIR_URL=${URL[voter7]}
start_node voter7 voter2
wait_until 30 weir admin member list && wait_until 30 curl -sf "${URL[voter2]}/healthz" || fail_setup "the nodes do not answer"
output=$(timeout 60 weir admin member add "${URL[voter2]}" 2>&1) && report_right "voter2 was added"
[[ $output != *"empty data directory"* || $output == *state* ]] || report_wrong "$output"
report_right "$output"
