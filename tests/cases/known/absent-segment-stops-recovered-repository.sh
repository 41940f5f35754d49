#!/usr/bin/env bash
# Known issue: a voter serves a repository only once it has the table of each segment.
# Promise: a lost object fails only the requests that need it.
# Trigger: a voter is recovered that has the log entry of a push to a side branch, and not its segment.
# Expected: main, whose objects it has, can be cloned.
# Failure: it serves no object of the repository.
# CONTROL=1: it has the segment.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file first content
{ git push -q "$REMOTE" main && wait_until 20 is_healthy; } || fail_setup "the push failed"
list_segments() { find "$WORK/voter1/repositories" -name '*.segment'; }
old_segment=$(list_segments)
commit_file second content
{ git push -q "$REMOTE" HEAD:refs/heads/side && wait_until 20 is_healthy; } || fail_setup "the push failed"
stop_node voter1
kill_process voter2 voter3
is_control || list_segments | grep -vxF "$old_segment" | xargs rm
recover_voter voter1 || fail_setup "recover failed: $(cat "$WORK/recover.log")"
start_node voter1
wait_until 30 weir admin status || fail_setup "the voter did not start"
timeout 20 git clone -q --single-branch "$REMOTE" "$WORK/clone" 2>"$WORK/clone.log" ||
  report_wrong "main cannot be cloned: $(head -1 "$WORK/clone.log")"
