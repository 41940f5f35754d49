# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts in this directory. Needs weir and weir-server on PATH. Uses ports BASE_PORT to BASE_PORT+99.
# Exit codes: 0 Weir is right, 1 it is wrong, 2 the set-up failed. CONTROL=1 leaves out the trigger.
set -u
CASES=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) PORT=${BASE_PORT:-14100} CONTROL=${CONTROL:-0}
WORK=$(mktemp -d)
cd "$WORK" || exit 2
mkdir -m 700 run
export HOME=$WORK XDG_CACHE_HOME=$WORK/cache XDG_STATE_HOME=$WORK/state XDG_RUNTIME_DIR=$WORK/run GIT_TERMINAL_PROMPT=0
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global advice.detachedHead false
git config --global pull.rebase false
git config --global weir.cacheSize 0
git config --global credential.helper '!f() { echo username=x; echo password=$WEIR_TOKEN; }; f'
CLUSTER_PID='' EXTRA_PIDS=
get_node_field() { python3 -c 'import json, sys
print(next(n for n in json.load(open(sys.argv[1]))["nodes"] if n["name"] == sys.argv[2])[sys.argv[3]])' "$WORK/cluster/cluster.json" "$@"; } # NODE FIELD
list_node_pids() { python3 -c 'import json, sys
print(*(n["pid"] for n in json.load(open(sys.argv[1]))["nodes"]))' "$WORK/cluster/cluster.json"; }
clean_up() {
  weir daemon stop
  for pid in $EXTRA_PIDS; do kill -9 -- -"$pid" || kill -9 "$pid"; done
  for pid in $(list_node_pids); do kill -9 -- -"$pid"; done
  [ -z "$CLUSTER_PID" ] || {
    kill "$CLUSTER_PID"
    wait "$CLUSTER_PID"
  }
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
run_step() { "$@" >"$WORK/step.log" 2>&1 || fail_setup "$*: $(cat "$WORK/step.log")"; }
wait_until() {
  local end=$((SECONDS + $1))
  shift
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < end)) || return 1
    sleep .1
  done
}
run_admin() { WEIR_TOKEN=$(cat "$WORK/cluster/admin-token") weir admin "$@"; }
# Starts a TLS cluster with the repository game, and write tokens for the identities ada, bob and cy.
start_cluster() { # VOTER_COUNT EDGE_COUNT [DEV_CLUSTER_OPTION]...
  weir-server dev-cluster --dir "$WORK/cluster" --voters "$1" --edges "$2" --repo game --base-port "$PORT" \
    --set "runtime_directory=$WORK/run/markers" "${@:3}" >"$WORK/cluster.log" 2>&1 &
  CLUSTER_PID=$!
  wait_until 90 test -e "$WORK/cluster/cluster.json" || fail_setup "no cluster: $(tail -3 "$WORK/cluster.log")"
  export WEIR_URL=https://127.0.0.1:$PORT GIT_SSL_CAINFO=$WORK/cluster/tls/ca.pem
  REMOTE=$WEIR_URL/game.git
  for name in ada bob cy; do run_admin token create $name --write game >"$WORK/$name.token" 2>/dev/null || fail_setup "no token for $name"; done
}
# Selects the token of the identity, and enters its clone if that exists.
use_identity() {
  WEIR_TOKEN=$(cat "$WORK/$1.token")
  export WEIR_TOKEN
  cd "$WORK/$1" 2>/dev/null || cd "$WORK" || exit 2
}
commit_file() {
  mkdir -p "$(dirname "$1")"
  rm -f "$1"
  echo "$2" >"$1"
  git add "$1"
  git commit -qm "${3:-$1: $2}"
} # PATH CONTENT [MESSAGE]
# Pushes the first commit of main, which has art/hero.psd and src/a.c.
seed_repository() {
  use_identity ada
  git init -q "$WORK/seed"
  (
    cd "$WORK/seed" || exit 2
    mkdir art src
    echo v0 >art/hero.psd
    echo v0 >src/a.c
    git add .
    git commit -qm init
    git push -q "$REMOTE" main
  ) || fail_setup "no first push"
}
clone_with_git() { for name in "$@"; do
  use_identity "$name"
  git clone -q "$REMOTE" "$WORK/$name" || fail_setup "no clone for $name"
done; }
clone_with_weir() { for name in "$@"; do
  use_identity "$name"
  weir -q clone "$REMOTE" "$WORK/$name" || fail_setup "no clone for $name"
done; }
# Prints the content of PATH on BRANCH of the server, or "absent".
read_remote_file() { git -C "$WORK/seed" fetch -q "$REMOTE" "$1" && { git -C "$WORK/seed" show "FETCH_HEAD:$2" 2>/dev/null || echo absent; }; } # BRANCH PATH
# kill_node also kills the etcd of a voter. start_node sets NODE_PID.
kill_node() {
  kill -9 -- -"$(get_node_field "$1" pid)"
  sleep .5
} # NODE
start_node() {
  env "${@:2}" setsid weir-server run --config "$WORK/cluster/$1.toml" >>"$WORK/cluster/$1.log" 2>&1 &
  NODE_PID=$!
  EXTRA_PIDS+=" $NODE_PID"
  disown
} # NODE [NAME=VALUE]...
find_faketime_library() { compgen -G '/usr/lib/*/faketime/libfaketimeMT.so.1' | head -1; }
# Prints the HTTP status of a GET request for PATH on NODE with the token in TOKEN_FILE.
get_http_status() { curl -s -m 20 -o /dev/null -w '%{http_code}' --cacert "$GIT_SSL_CAINFO" -H "Authorization: Bearer $(cat "$3")" "$(get_node_field "$1" url)$2"; } # NODE PATH TOKEN_FILE
