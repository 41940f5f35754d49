#!/bin/bash
# Promise: no `weir` command fails while a majority works.
# Trigger: a submodule's URL reaches the cluster through url.<base>.insteadOf (URL_FORM=user: it has a user name).
# One of three voters is paused for 25 s during `weir sync --recurse-submodules`.
# Expected: the sync waits or changes node, and succeeds.
# Failure: Git gets a stall timeout of 10 s, but neither failover nor the retry without it. The sync exits with 3.
# CONTROL=1: the submodule has the node's plain URL. The voter is still paused.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 3
case $CONTROL${URL_FORM:-} in
1*) library_url=$WEIR_URL/library.git ;;
0user) library_url=http://alice@127.0.0.1:$PORT/library.git ;;
*)
  library_url=git@former-server:library.git
  git config --global "url.$WEIR_URL/.insteadOf" git@former-server:
  ;;
esac
git init -q library && echo 1 >library/file && commit_all library first
{ weir admin repo create library >/dev/null && git -C library push -q "$WEIR_URL/library.git" main; } || fail_setup library
git -C source submodule -q add "$library_url" library && commit_all source first
git -C source push -q "$REMOTE" main || fail_setup push
weir -q clone --recurse-submodules "$REMOTE" workspace || fail_setup clone
echo 2 >source/library/file && commit_all source/library second && commit_all source second
{ git -C source/library push -q origin HEAD:main && git -C source push -q "$REMOTE" main; } || fail_setup push
git -C workspace fetch -q --no-recurse-submodules || fail_setup fetch
voter_pid=$(ss -Hltnp "sport = :$PORT" | grep -oP 'pid=\K[0-9]+' | head -1)
[[ -n $voter_pid && $voter_pid != "$CLUSTER_PID" ]] || fail_setup "no process of the first voter"
kill -STOP "$voter_pid"
(sleep 25 && kill -CONT "$voter_pid") &
resume_pid=$!
start_time=$SECONDS
output=$(weir -C workspace sync --recurse-submodules 2>&1)
status=$? duration=$((SECONDS - start_time))
wait "$resume_pid"
[[ $status = 0 && $(cat workspace/library/file) = 2 ]] || report_wrong "the sync exited with $status after $duration s: $output"
echo "the sync took $duration s"
