#!/bin/bash
# Promise: every weir command and stock Git work in a mount, and a sync follows the rules of a real checkout.
# Trigger: an administrator pushes a commit with the path out/.git/file, and a mount with the profile "in" syncs.
# Expected: `weir verify`, `git stash` and `git checkout` work, as with real files and as in release 0.3.0.
# Failure: the sync exits with 0 and keeps a full index. `weir verify` exits with 2, and Git aborts and leaves index.lock.
# CONTROL=1 names the directory out/git.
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
make_tree() { printf '040000 tree %s\t%s\n' "$@" | git -C source mktree; }
start_cluster 1
git init -q source && mkdir source/in && echo 1 >source/in/file && commit_all source first
git -C source push -q "$REPOSITORY_URL" main || fail_setup push
echo in >directories
weir -q clone --virtual --sparse-file directories "$REPOSITORY_URL" workspace || fail_setup clone
tree=$(git -C source rev-parse HEAD:in)
name=.git
[ "$CONTROL" = 0 ] || name=git
commit=$(git -C source commit-tree -m import -p HEAD "$(make_tree "$tree" in "$(make_tree "$tree" "$name")" out)")
git -C source push -q "$REPOSITORY_URL" "$commit:refs/heads/main" 2>/dev/null || fail_setup "second push"
output=$(weir -C workspace sync 2>&1) || report_wrong "the sync exited with $?: $output"
failures=
output=$(weir -C workspace verify 2>&1) || failures+="weir verify exited with $?: $output; "
echo edit >>workspace/in/file
output=$(git -C workspace stash -q 2>&1) || failures+="git stash exited with $?: $output; "
output=$(git -C workspace checkout -q -b topic HEAD~ 2>&1) || failures+="git checkout exited with $?: ${output%%$'\n'*}"
[ -z "$failures" ] || report_wrong "$failures"
exit 0
