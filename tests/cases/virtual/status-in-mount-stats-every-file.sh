#!/bin/bash
# Promise: in a mount, status takes the changed files from the file monitor, and does not visit the others
# (docs/users/virtual-workspaces.md).
# Trigger: `weir status` in a new mount of FILE_COUNT files with no edit, with Git before 2.42.1.
# Expected: a few hundred stat calls, as in earlier programs.
# Failure: Git calls lstat for every file, so the kernel and the mount's process load every inode.
# CONTROL=1 runs `git status` in its place.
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
file_count=${FILE_COUNT:-5000}
start_cluster 1
git init -q source
awk -v count="$file_count" 'BEGIN {
  print "commit refs/heads/main\ncommitter t <t@example.invalid> 1 +0000\ndata 1\nx"
  for (i = 0; i < count; i++) printf "M 100644 inline d%d/f%d\ndata %d\n%d\n", i / 200, i, length(i "") + 1, i
}' | git -C source fast-import --quiet
git -C source push -q "$REPOSITORY_URL" main || fail_setup push
weir -q clone --virtual "$REPOSITORY_URL" workspace || fail_setup clone
program=weir
[ "$CONTROL" = 0 ] || program=git
"$program" -C workspace status >/dev/null || fail_setup status
GIT_TRACE2_PERF=$WORK_DIRECTORY/trace "$program" -C workspace status >/dev/null || fail_setup status
lstat_count=$(grep -oP 'sum_lstat:\K[0-9]+' trace | awk '{ sum += $1 } END { print sum + 0 }')
summary="$program status: $lstat_count lstat calls by Git for $file_count files"
((lstat_count < file_count / 2)) || report_wrong "$summary"
echo "$summary"
