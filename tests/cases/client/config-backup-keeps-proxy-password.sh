#!/usr/bin/env bash
# Promise: a configuration file that may hold a credential has no backup.
# Trigger: http.proxy is a socks5 URL with a password during one sync. The user then removes the setting.
# Expected: no file in .git has the password.
# Failure: .git/weir-saved-config has it, until the next weir command that locks the workspace.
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
git init -q source
echo 1 >source/file
{ git -C source add -A && git -C source commit -qm first && git -C source push -q "$REPOSITORY_URL" main; } || fail_setup push
weir -q clone "$REPOSITORY_URL" game || fail_setup clone
cd game || exit 2
if [ "$CONTROL" = 1 ]; then scheme=http; else scheme=socks5; fi
git config http.proxy "$scheme://alice:example-value@127.0.0.1:$PORT"
NO_PROXY=127.0.0.1 no_proxy=127.0.0.1 weir -q sync --no-fetch || fail_setup sync
git config --unset http.proxy
paths=$(grep -rl example-value .git) && report_wrong "the removed password is still in $paths"
exit 0
