#!/bin/bash
# Promise: no `weir` command fails while a majority works.
# Trigger: a submodule's URL reaches the cluster through url.<base>.insteadOf (URL_FORM=user: it has a user name).
# One of three voters is paused for 25 s during `weir sync --recurse-submodules`.
# Expected: the sync waits or changes node, and succeeds.
# Failure: Git gets a stall timeout of 10 s, but neither failover nor the retry without it. The sync exits with 3.
# CONTROL=1: the submodule has the node's plain URL. The voter is still paused.
set -u
if [ -z "${IS_IN_PRIVATE_NAMESPACE:-}" ]; then
  IS_IN_PRIVATE_NAMESPACE=1 exec unshare --net --mount bash "$0" "$@"
fi
CONTROL=${CONTROL:-0}
WORK_DIRECTORY=$(mktemp -d)
{ ip link set lo up && mount -t tmpfs -o size=1g,mode=755 tmpfs "$WORK_DIRECTORY" && cd "$WORK_DIRECTORY"; } || exit 2
mkdir -m 700 run
export HOME=$WORK_DIRECTORY XDG_CACHE_HOME=$WORK_DIRECTORY/cache XDG_STATE_HOME=$WORK_DIRECTORY/state
export XDG_RUNTIME_DIR=$WORK_DIRECTORY/run GIT_TERMINAL_PROMPT=0 WEIR_URL=http://127.0.0.1:26100
unset WEIR_TOKEN XDG_CONFIG_HOME http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY
REPOSITORY_URL=$WEIR_URL/game.git
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global advice.detachedHead false
CLUSTER_PID=
clean_up() {
  cd / || exit 2
  timeout 20 weir daemon stop
  [ -z "$CLUSTER_PID" ] || { kill "$CLUSTER_PID" && wait "$CLUSTER_PID"; }
  umount -l "$WORK_DIRECTORY" && rmdir "$WORK_DIRECTORY"
} >/dev/null 2>&1
trap clean_up EXIT
fail_setup() {
  echo "SETUP: $*"
  exit 2
}
report_wrong() {
  echo "WRONG: ${*//$'\n'/ }"
  exit 1
}
start_cluster() { # start_cluster VOTER_COUNT
  weir-server dev-cluster --dir "$WORK_DIRECTORY/cluster" --voters "$1" --no-auth --repo game --base-port 26100 >cluster.log 2>&1 &
  CLUSTER_PID=$!
  for _ in $(seq 900); do
    ! grep -qs 'is ready' cluster.log || return 0
    sleep .1
  done
  fail_setup "$(cat cluster.log)"
}
commit_all() { # commit_all DIRECTORY MESSAGE
  { git -C "$1" add -A && git -C "$1" commit -qm "$2"; } || fail_setup "commit $2 in $1"
}
start_cluster 3
case $CONTROL${URL_FORM:-} in
1*) library_url=$WEIR_URL/library.git ;;
0user) library_url=http://alice@127.0.0.1:26100/library.git ;;
*)
  library_url=git@former-server:library.git
  git config --global "url.$WEIR_URL/.insteadOf" git@former-server:
  ;;
esac
git init -q library && echo 1 >library/file && commit_all library first
{ weir admin repo create library >/dev/null && git -C library push -q "$WEIR_URL/library.git" main; } || fail_setup library
git init -q source && git -C source submodule -q add "$library_url" library && commit_all source first
git -C source push -q "$REPOSITORY_URL" main || fail_setup push
weir -q clone --recurse-submodules "$REPOSITORY_URL" workspace || fail_setup clone
echo 2 >source/library/file && commit_all source/library second && commit_all source second
{ git -C source/library push -q origin HEAD:main && git -C source push -q "$REPOSITORY_URL" main; } || fail_setup push
git -C workspace fetch -q --no-recurse-submodules || fail_setup fetch
voter_pid=$(ss -Hltnp 'sport = :26100' | grep -oP 'pid=\K[0-9]+' | head -1)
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
