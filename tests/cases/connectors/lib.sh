# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts here. Needs weir and weir-server on PATH. Uses ports BASE_PORT to BASE_PORT+199.
# Exit codes: 0 Weir is right, 1 it is wrong, 2 the set-up failed.
set -u
CASES=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) PORT=${BASE_PORT:-21000} CONTROL=${CONTROL:-0}
WORK=$(mktemp -d)
cd "$WORK" || exit 2
mkdir -m 700 run
export HOME=$WORK XDG_CACHE_HOME=$WORK/cache XDG_STATE_HOME=$WORK/state XDG_RUNTIME_DIR=$WORK/run GIT_TERMINAL_PROMPT=0
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global advice.detachedHead false
git config --global weir.cacheSize 0
git config --global weir.retryTimeout 10s
declare -A PID URL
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
is_control() { [ "$CONTROL" = 1 ]; }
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
stop_process() {
  for name in "$@"; do
    kill -9 -- -${PID[$name]}
    unset "PID[$name]"
  done
  sleep .5
}
start_node() { for name in "$@"; do start_process $name weir-server run --config $WORK/$name.toml; done; }
is_healthy() {
  weir admin --json status | python3 -c 'import json, sys
sys.exit(any(n["state"] != "ready" or n.get("missing_bytes") for n in json.load(sys.stdin)["nodes"]))'
}
start_cluster() { # start_cluster VOTER_COUNT EDGE_COUNT [TOML_LINE]...
  local voter_count=$1 edge_count=$2 founders='' index name
  shift 2
  for ((index = 1; index <= voter_count; index++)); do
    founders+="{name = 'voter$index', url = 'http://127.0.0.1:$((PORT + index))', etcd_peer_url = 'http://127.0.0.1:$((PORT + 20 + index))'},"
  done
  for ((index = 1; index <= voter_count + edge_count; index++)); do
    ((index <= voter_count)) && name=voter$index || name=edge$((index - voter_count))
    URL[$name]=http://127.0.0.1:$((PORT + index))
    printf '%s\n' "name = '$name'" "url = '${URL[$name]}'" "data_directory = '$name'" "runtime_directory = '$name.run'" \
      "no_auth = true" "voters = [$founders]" "$@" >$WORK/$name.toml
    if ((index <= voter_count)); then
      echo "etcd.client_port = $((PORT + 40 + index))"
    else echo "role = 'edge'"; fi >>$WORK/$name.toml
    start_node $name
  done
  export WEIR_URL=${URL[voter1]}
  REMOTE=$WEIR_URL/game.git
  wait_until 60 is_healthy && weir admin repo create game >/dev/null || fail_setup "no cluster: $(tail -3 $WORK/voter1.log)"
}
commit_file() {
  mkdir -p "$(dirname "$1")"
  echo "$2" >"$1"
  git add "$1"
  git commit -qm "${3:-$1}"
} # FILE CONTENT [MESSAGE]
# Requests BLOB from voter1 as USER and reads nothing for SECONDS. A large blob then takes a slot of the class `bulk`, or waits for one.
start_slow_fetch() { # NAME USER BLOB SECONDS
  start_process $1 python3 -c 'import base64, socket, sys, time
port, user, blob, seconds = sys.argv[1:]
body = b"0011command=fetch00010032want %s\n0009done\n0000" % blob.encode()
connection = socket.create_connection(("127.0.0.1", int(port)))
connection.sendall(b"POST /game.git/git-upload-pack HTTP/1.1\r\nHost: weir\r\nGit-Protocol: version=2\r\nAuthorization: Basic %s\r\nContent-Length: %d\r\n\r\n%s"
                   % (base64.b64encode(user.encode() + b":x"), len(body), body))
time.sleep(int(seconds))' $((PORT + 1)) $2 $3 $4
}
has_metric() { curl -s $WEIR_URL/metrics | grep -qE "$1"; } # PATTERN
git init -q source
cd source || exit 2
