#!/usr/bin/env bash
# Promise: "A driver that weir.skipFilter lists is not run, and its files are written as stored."
# Trigger: a submodule's driver fails. The user sets weir.skipFilter in the workspace, as the error message says.
# Expected: the next sync writes the file as stored, or the message names the submodule's configuration.
# Failure: the sync exits with 9 and the same advice. CONTROL=1 sets the key in the submodule.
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
fail_setup() { echo "SETUP: $*"; exit 2; }
report_wrong() { echo "WRONG: $*" | tr '\n' ' '; echo; exit 1; }
PORT=${BASE_PORT:-24100}
CLUSTER_URL=http://127.0.0.1:$PORT
weir-server dev-cluster --dir "$WORK_DIRECTORY/cluster" --voters 1 --no-auth --repo game --repo library --base-port "$PORT" >cluster.log 2>&1 &
PROCESS_IDS=($!)
trap '{ cd /; timeout 9 weir unmount "$WORK_DIRECTORY/mount"; timeout 5 weir daemon stop; kill "${PROCESS_IDS[@]}"; wait; rm -rf "$WORK_DIRECTORY"; } >/dev/null 2>&1' EXIT
for _ in $(seq 900); do grep -q 'is ready' cluster.log && break; sleep .1; done
grep -q 'is ready' cluster.log || fail_setup "$(cat cluster.log)"
git init -q source
git init -q library
git -C source config -f .gitmodules submodule.library.path library
git -C source config -f .gitmodules submodule.library.url "${LIBRARY_URL:-../library.git}"
# Commits the files of library/, and pushes that commit and a gitlink to it.
push_version() {
  { git -C library add -A && git -C library commit -qm "$1" &&
    git -C library push -q --no-verify "$CLUSTER_URL/library.git" main &&
    git -C source update-index --add --cacheinfo "160000,$(git -C library rev-parse HEAD),library" .gitmodules &&
    git -C source commit -qm "$1" && git -C source push -q --no-verify "$CLUSTER_URL/game.git" main; } >push.log 2>&1 || fail_setup "push of $1: $(cat push.log)"
}
git config --global filter.asset.smudge "test ! -e '$WORK_DIRECTORY/outage' && cat"
git config --global filter.asset.clean cat
git config --global filter.asset.required true
echo '*.dat filter=asset' >library/.gitattributes
echo 1 >library/level.dat
push_version 1
weir -q clone --recurse-submodules "$CLUSTER_URL/game.git" workspace || fail_setup clone
echo 2 >library/level.dat
push_version 2
touch outage
if [ "$CONTROL" = 1 ]; then directory=workspace/library; else directory=workspace; fi
git -C "$directory" config weir.skipFilter asset
output=$(weir -q -C workspace sync --recurse-submodules 2>&1) && exit 0
[[ $output != *"set weir.skipFilter to the driver's name" ]] || report_wrong "the key is set, but: $(tail -1 <<<"$output")"
