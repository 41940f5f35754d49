#!/usr/bin/env bash
# Promise: files get the bytes that Git writes; only a required driver fails a sync.
# Trigger: filter.NAME.process is one word that names a program which is not installed. The driver is not required.
# Expected: as "git checkout" and "weir clone" do, the sync writes the file as stored and exits with 0.
# Failure: the sync exits with 2. Its undo fails too, so the tracked file stays deleted.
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
[ "$CONTROL" = 1 ] || git config --global filter.asset.process absent-asset-filter
git init -q source
echo '*.dat filter=asset' >source/.gitattributes
push_version() {
  echo "$1" >source/level.dat
  { git -C source add -A && git -C source commit -qm "$1" && git -C source push -q "$REPOSITORY_URL" main; } 2>/dev/null || fail_setup "push of $1"
}
push_version 1
weir -q clone "$REPOSITORY_URL" game 2>/dev/null || fail_setup "weir clone"
git clone -q "$REPOSITORY_URL" stock 2>/dev/null || fail_setup "git clone"
push_version 2
git -C stock pull -q 2>/dev/null || fail_setup "this Git refuses the absent driver too"
cd game || exit 2
output=$(weir -q sync 2>&1) || report_wrong "the sync exited with $?, and left the files [$(ls)]: $(tail -2 <<<"$output")"
[ "$(cat level.dat)" = 2 ] || report_wrong "level.dat has the content $(cat level.dat)"
