# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts here. Needs weir and weir-server on PATH. Uses ports BASE_PORT to BASE_PORT+99.
# Exit codes: 0 Weir is right, 1 it is wrong, 2 the set-up failed.
set -u
CASES=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) PORT=${BASE_PORT:-22000} CONTROL=${CONTROL:-0}
WORK=$(mktemp -d)
cd "$WORK" || exit 2
mkdir -m 700 run
export HOME=$WORK XDG_CACHE_HOME=$WORK/cache XDG_STATE_HOME=$WORK/state XDG_RUNTIME_DIR=$WORK/run GIT_TERMINAL_PROMPT=0
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global core.compression 0
git config --global advice.detachedHead false
git config --global weir.cacheSize 0
git config --global weir.retryTimeout 10s
git config --global maintenance.autoDetach false
declare -A PID=() URL=() INDEX=()
clean_up() {
  weir daemon stop
  for pid in "${PID[@]}"; do kill -9 -- -$pid; done
  sleep .5
  cd / || exit 2
  rm -rf "$WORK"
}
trap 'clean_up >/dev/null 2>&1' EXIT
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
    sleep .1
  done
}
start_process() {
  local name=$1
  shift
  setsid "$@" >>$WORK/$name.log 2>&1 &
  PID[$name]=$!
  disown
}
is_stopped() { ! kill -0 -- -$1; }
is_stopped_process() { ! kill -0 $1; }
kill_process() {
  local name
  for name in "$@"; do kill -9 -- -${PID[$name]} 2>/dev/null; done
  for name in "$@"; do
    wait_until 2 is_stopped ${PID[$name]}
    unset "PID[$name]"
  done
}
terminate_process() {
  local name
  for name in "$@"; do kill ${PID[$name]}; done
  for name in "$@"; do
    wait_until 40 is_stopped ${PID[$name]} || kill -9 -- -${PID[$name]}
    unset "PID[$name]"
  done
}
start_node() {
  local name
  for name in "$@"; do start_process $name ${SERVER:-weir-server} run --config $WORK/$name.toml; done
}
is_ready() {
  local name
  for name in "$@"; do curl -sfm 5 ${URL[$name]}/readyz || return 1; done
}
is_healthy() {
  weir admin --json status | python3 -c 'import json, sys
sys.exit(any(n["state"] != "ready" or n.get("missing_bytes") for n in json.load(sys.stdin)["nodes"]))'
}
declare_nodes() {
  local name
  for name in "$@"; do
    INDEX[$name]=$((${#INDEX[@]} + 1))
    URL[$name]=http://127.0.0.1:$((PORT + INDEX[$name]))
  done
}
write_config() { # write_config NAME "VOTER_NAME..." [TOML_LINE]...   A NAME that starts with "edge" is an edge.
  local name=$1 voter voters=
  for voter in $2; do
    voters+="{name = '$voter', url = '${URL[$voter]}', etcd_peer_url = 'http://127.0.0.1:$((PORT + 30 + INDEX[$voter]))'},"
  done
  shift 2
  printf '%s\n' "name = '$name'" "url = '${URL[$name]}'" "data_directory = '$name'" "runtime_directory = '$name.run'" \
    "no_auth = true" "voters = [$voters]" "$@" >$WORK/$name.toml
  if [[ $name == edge* ]]; then echo "role = 'edge'"; else
    printf '%s\n' "etcd.client_port = $((PORT + 60 + INDEX[$name]))" "etcd.peer_url = 'http://127.0.0.1:$((PORT + 30 + INDEX[$name]))'"
  fi >>$WORK/$name.toml
}
start_cluster() { # start_cluster "VOTER_NAME..." "EDGE_NAME..." [TOML_LINE]...   Sets WEIR_URL and REMOTE to the first voter.
  local voters=$1 edges=$2 name
  shift 2
  declare_nodes $voters $edges
  for name in $voters $edges; do
    write_config $name "$voters" "$@"
    start_node $name
  done
  export WEIR_URL=${URL[${voters%% *}]}
  REMOTE=$WEIR_URL/game.git
  wait_until 60 is_ready $voters $edges || fail_setup "no cluster: $(tail -3 $WORK/${voters%% *}.log)"
}
create_repository() { weir admin repo create "$@" >/dev/null || fail_setup "repo create $* failed"; }
commit_random_file() {
  head -c $2 /dev/urandom >$1
  git add $1
  git commit -qm "$1"
} # FILE SIZE
flip_bit() { python3 -c 'import sys
with open(sys.argv[1], "r+b") as file:
    offset = int(sys.argv[2]); file.seek(offset, 2 if offset < 0 else 0)
    byte = file.read(1)[0]; file.seek(-1, 1); file.write(bytes([byte ^ 16]))' "$@"; } # FILE OFFSET
git init -q source
cd source || exit 2
