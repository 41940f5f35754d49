#!/bin/bash
# Promise: a sync in a mount follows the rules of a real checkout, and docs/users/working-tree.md
# ("A directory with files where the commit adds a file outside the profile: Refused").
# Trigger: a mount with the profile "in" has an ignored file in tools/sdk/. A new commit adds the link tools/sdk, outside the profile.
# Expected: the sync exits with 3, or Git reports no change afterwards.
# Failure: the sync exits with 0, Git reports tools/sdk as deleted, and `git pull --rebase` refuses to run.
# CONTROL=1 uses real files.
set -u
CONTROL=${CONTROL:-0}
BASE_PORT=${BASE_PORT:-26500}
WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
mkdir -m 700 run
export HOME=$WORK_DIRECTORY XDG_CACHE_HOME=$WORK_DIRECTORY/cache XDG_STATE_HOME=$WORK_DIRECTORY/state
export XDG_RUNTIME_DIR=$WORK_DIRECTORY/run GIT_TERMINAL_PROMPT=0
unset WEIR_TOKEN XDG_CONFIG_HOME
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global advice.detachedHead false
CLUSTER_PID=

clean_up() {
  cd / || exit 2
  timeout 20 weir daemon stop
  stop_cluster
  rm -rf "$WORK_DIRECTORY" || { sleep 6 && rm -rf "$WORK_DIRECTORY"; }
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
wait_until() { # wait_until TIMEOUT_SECONDS COMMAND...
  local deadline=$((SECONDS + $1))
  shift
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || return 1
    sleep .05
  done
}
start_cluster() { # start_cluster VOTER_COUNT
  export WEIR_URL=http://127.0.0.1:$BASE_PORT
  REPOSITORY_URL=$WEIR_URL/game.git
  weir-server dev-cluster --dir "$WORK_DIRECTORY/cluster" --voters "$1" --no-auth --repo game \
    --base-port "$BASE_PORT" >"$WORK_DIRECTORY/cluster.log" 2>&1 &
  CLUSTER_PID=$!
  wait_until 90 grep -q 'is ready' "$WORK_DIRECTORY/cluster.log" || fail_setup "$(cat "$WORK_DIRECTORY/cluster.log")"
}
stop_cluster() {
  [ -z "$CLUSTER_PID" ] || { kill "$CLUSTER_PID" && wait "$CLUSTER_PID"; }
  CLUSTER_PID=
}
commit_all() { # commit_all DIRECTORY MESSAGE
  { git -C "$1" add -A && git -C "$1" commit -qm "$2"; } || fail_setup "commit $2 in $1"
}
start_cluster 1
git init -q source && mkdir -p source/in source/tools && echo 1 >source/in/file && echo 1 >source/tools/readme
echo '*.o' >source/.gitignore
commit_all source first
git -C source push -q "$REPOSITORY_URL" main || fail_setup push
echo in >directories
options=(--virtual)
[ "$CONTROL" = 0 ] || options=()
weir -q clone "${options[@]}" --sparse-file directories "$REPOSITORY_URL" workspace || fail_setup clone
mkdir -p workspace/tools/sdk && echo 1 >workspace/tools/sdk/main.o
ln -s sdk-2 source/tools/sdk && commit_all source second
git -C source push -q "$REPOSITORY_URL" main || fail_setup "second push"
weir -q -C workspace sync 2>sync.log
status=$?
[ "$status" != 3 ] || exit 0
[ "$status" = 0 ] || fail_setup "$(cat sync.log)"
changes=$(git -C workspace status --short)
[ -z "$changes" ] || report_wrong "the sync exited with 0; git status: $changes; git pull --rebase: $(git -C workspace pull --rebase 2>&1)"
exit 0
