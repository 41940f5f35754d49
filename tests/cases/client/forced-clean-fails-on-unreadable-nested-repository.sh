#!/bin/bash
# Promise: a forced sync succeeds whatever the last job left, and --clean removes nested repositories.
# Trigger: a job of a user other than root leaves its own nested repository, whose .git directory has the mode MODE (default 000).
# Expected: `weir sync --force --clean --clean-ignored` removes it, as it does other directories with that mode.
# Failure: each such sync fails with "cannot open directory 'nested/.git/': Permission denied".
# CONTROL=1 gives that mode to another directory. Needs root and setpriv.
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
run_as_user() {
  HOME=$WORK_DIRECTORY/user XDG_CACHE_HOME=$WORK_DIRECTORY/user/cache XDG_STATE_HOME=$WORK_DIRECTORY/user/state \
    XDG_RUNTIME_DIR=$WORK_DIRECTORY/user/run setpriv --reuid 60010 --regid 60010 --clear-groups "$@"
}
start_cluster 1
git init -q source && echo 1 >source/file && commit_all source first
git -C source push -q "$REPOSITORY_URL" main || fail_setup push
chmod 755 . && mkdir -m 700 user user/run && chown -R 60010:60010 user
cd user || exit 2
run_as_user weir -q clone "$REPOSITORY_URL" workspace || fail_setup clone
run_as_user git init -q workspace/nested 2>/dev/null || fail_setup init
run_as_user mkdir -p workspace/nested/other/directory
name=.git
[ "$CONTROL" = 0 ] || name=other
chmod "${MODE:-000}" "workspace/nested/$name"
output=$(run_as_user weir -C workspace sync --force --clean --clean-ignored 2>&1) || report_wrong "the sync exited with $?: $output"
[ ! -e workspace/nested ] || report_wrong "the nested repository remains"
exit 0
