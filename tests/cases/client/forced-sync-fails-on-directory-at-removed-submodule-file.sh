#!/usr/bin/env bash
# Promise: "sync --force" ends at the server's commit whatever the last job left.
# Trigger: a job has replaced a tracked file of a submodule with a directory, and the next commit deletes that file.
# Expected: "weir sync --force --clean" exits with 0, and the directory is gone.
# Failure: it exits with 9, "unable to unlink 'output': Is a directory". A second attempt succeeds.
set -u
CONTROL=${CONTROL:-0}
WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
mkdir -m 700 run
export HOME=$WORK_DIRECTORY XDG_CACHE_HOME=$WORK_DIRECTORY/cache XDG_STATE_HOME=$WORK_DIRECTORY/state
export XDG_RUNTIME_DIR=$WORK_DIRECTORY/run GIT_TERMINAL_PROMPT=0
unset WEIR_TOKEN XDG_CONFIG_HOME
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global protocol.file.allow always
fail_setup() { echo "SETUP: $*"; exit 2; }
report_wrong() { echo "WRONG: $*" | tr '\n' ' '; echo; exit 1; }
PORT=${BASE_PORT:-24100}
REPOSITORY_URL=http://127.0.0.1:$PORT/game.git
weir-server dev-cluster --dir "$WORK_DIRECTORY/cluster" --voters 1 --no-auth --repo game --base-port "$PORT" >cluster.log 2>&1 &
CLUSTER_PID=$!
trap '{ cd /; timeout 5 weir daemon stop; kill "$CLUSTER_PID"; wait "$CLUSTER_PID"; rm -rf "$WORK_DIRECTORY"; } >/dev/null 2>&1' EXIT
for _ in $(seq 600); do grep -q 'is ready' cluster.log && break; sleep .1; done
grep -q 'is ready' cluster.log || fail_setup "$(cat cluster.log)"
git init -q lib
echo 1 >lib/output
echo 1 >lib/main.c
{ git -C lib add -A && git -C lib commit -qm first; } || fail_setup "first commit of lib"
git init -q source
{ git -C source submodule -q add "$PWD/lib" lib && git -C source commit -qm first && git -C source push -q "$REPOSITORY_URL" main; } || fail_setup "first push"
weir -q clone --recurse-submodules "$REPOSITORY_URL" game || fail_setup clone
{ git -C lib rm -q output && git -C lib commit -qm second && git -C source/lib pull -q; } || fail_setup "second commit of lib"
{ git -C source commit -qam second && git -C source push -q "$REPOSITORY_URL" main; } || fail_setup "second push"
cd game || exit 2
if [ "$CONTROL" != 1 ]; then
  rm lib/output
  mkdir lib/output
  echo 1 >lib/output/result
fi
output=$(weir -q sync --force --clean --recurse-submodules 2>&1) || report_wrong "the forced sync exited with $?: $output"
[ ! -e lib/output ] || report_wrong "lib/output still exists"
