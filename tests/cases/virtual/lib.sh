# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts here. Needs weir, weir-server and FUSE. BASE_PORT and RETENTION are optional.
# Exit codes: 0 Weir is right, 1 it is wrong, 2 the setup failed.
set -u
T=$(mktemp -d)
cd "$T" || exit 2
export HOME=$T/home XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state XDG_RUNTIME_DIR=$T/run GIT_TERMINAL_PROMPT=0
mkdir -m 700 "$HOME" "$XDG_RUNTIME_DIR"
PORT=${BASE_PORT:-14000}
export WEIR_URL=http://127.0.0.1:$PORT
URL=$WEIR_URL/game.git
SERVER=
clean_up() {
  cd / || exit 2
  timeout 20 weir daemon stop >/dev/null 2>&1
  awk -v prefix="$T/" 'index($2, prefix) == 1 {print $2}' /proc/self/mounts | sort -r | xargs -r -n 1 umount -l
  [ -z "$SERVER" ] || {
    kill "$SERVER"
    wait "$SERVER"
  } 2>/dev/null
  rm -rf "$T" 2>/dev/null || {
    sleep 6
    rm -rf "$T"
  }
}
trap clean_up EXIT
fail_setup() {
  echo "SETUP: $*"
  exit 2
}
report_wrong() {
  echo "WRONG: $*"
  exit 1
}
wait_until() {
  local end=$((SECONDS + $1))
  shift
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < end)) || return 1
    sleep .05
  done
}
start_server() {
  rm -f "$T/cluster/cluster.json"
  weir-server dev-cluster --dir "$T/cluster" --voters 1 --no-auth --repo game --base-port "$PORT" \
    --retention "${RETENTION:-14d}" >>"$T/server.log" 2>&1 &
  SERVER=$!
  wait_until 20 test -s "$T/cluster/cluster.json" || fail_setup "$(cat "$T/server.log")"
}
stop_server() {
  kill "$SERVER"
  wait "$SERVER"
  SERVER=
}
# Commits everything in the repository `seed`, and pushes it to the branch $1 (main by default).
push_seed() { git -C "$T/seed" add -A && git -C "$T/seed" commit -qm change && git -C "$T/seed" push -qf "$URL" "HEAD:refs/heads/${1:-main}" || fail_setup push; }
get_daemon_pid() { weir --json daemon status | python3 -c 'import json, sys; print(json.load(sys.stdin)["pid"])'; }
get_mount_pid() { weir --json daemon status | python3 -c 'import json, sys; print(json.load(sys.stdin)["mounts"][0]["pid"])'; }
git config --global user.name T
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global advice.detachedHead false
start_server
git init -q seed
