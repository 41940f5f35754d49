#!/bin/bash
# Promise: a failed blob fails only its own file, and a mount keeps the sizes that a sync has downloaded.
# Trigger: a token is revoked, and one read of an absent file in a mount fails. The workspace is later mounted offline.
# Expected: `ls -l`, the files that were read before, and `weir status --offline` work.
# Failure: the refusal has erased the saved sizes of the file's directory, so all of these fail.
# CONTROL=1 leaves out the refused read.
set -u
if [ -z "${IS_IN_PRIVATE_NAMESPACE:-}" ]; then
  IS_IN_PRIVATE_NAMESPACE=1 exec unshare --net --mount bash "$0" "$@"
fi
CONTROL=${CONTROL:-0}
WORK_DIRECTORY=$(mktemp -d)
{ ip link set lo up && mount -t tmpfs -o size=16g,mode=755 tmpfs "$WORK_DIRECTORY" && cd "$WORK_DIRECTORY"; } || exit 2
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
  weir-server dev-cluster --dir "$WORK_DIRECTORY/cluster" --voters "$1" --repo game --base-port 26100 >cluster.log 2>&1 &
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
export WEIR_URL=https://127.0.0.1:26100 GIT_SSL_CAINFO=$WORK_DIRECTORY/cluster/tls/ca.pem
REPOSITORY_URL=$WEIR_URL/game.git
git config --global weir.retryTimeout 2s
git config --global weir.prefetchLimit 0
# shellcheck disable=SC2016 # Git's shell expands the variable.
git config --global credential.helper '!f() { echo username=t; echo password=$WEIR_TOKEN; }; f'
start_cluster 1
admin_token=$(cat cluster/admin-token) || fail_setup token
WEIR_TOKEN=$(WEIR_TOKEN=$admin_token weir admin --json token create ada --write game | grep -oP '"token": *"\K[^"]+') || fail_setup token
export WEIR_TOKEN
git init -q source && mkdir source/a && echo 1 >source/a/read && echo 2 >source/a/unread && commit_all source first
git -C source push -q "$REPOSITORY_URL" main || fail_setup push
{ weir -q clone --virtual "$REPOSITORY_URL" workspace && cat workspace/a/read >/dev/null; } || fail_setup clone
WEIR_TOKEN=$admin_token weir admin token revoke --identity ada >/dev/null || fail_setup revoke
sleep 5
if [ "$CONTROL" = 0 ] && cat workspace/a/unread 2>/dev/null; then fail_setup "the read succeeded"; fi
weir -q unmount workspace || fail_setup unmount
kill "$CLUSTER_PID" && wait "$CLUSTER_PID"
CLUSTER_PID=
output=$(weir -q mount workspace 2>&1) || report_wrong "weir mount: $output"
failures=
output=$(ls -l workspace/a 2>&1) || failures+="$output; "
output=$(cat workspace/a/read 2>&1) || failures+="$output; "
output=$(weir -C workspace status --offline 2>&1) || failures+="weir status: $output; "
[ -z "$failures" ] || report_wrong "$failures"
