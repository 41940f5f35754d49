# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts here. Needs weir and weir-server on PATH. Uses ports BASE_PORT to BASE_PORT+99.
# Exit codes: 0 Weir is right, 1 it is wrong, 2 the set-up failed.
set -u
CASES=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) PORT=${BASE_PORT:-12000} CONTROL=${CONTROL:-0}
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
git config --global gc.auto 0
declare -A PID URL
MOUNT_POINTS=()
clean_up() {
  weir daemon stop
  for pid in "${PID[@]}"; do kill -9 -- -$pid; done
  sleep .5
  cd / || exit 2
  for mount_point in "${MOUNT_POINTS[@]}"; do umount $mount_point || umount -l $mount_point; done
  [ -n "${KEEP_WORK:-}" ] || rm -rf "$WORK"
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
wait_until() { # wait_until TIMEOUT_SECONDS COMMAND...
  local deadline=$((SECONDS + $1))
  shift
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || return 1
    sleep .05
  done
}
start_process() {
  local name=$1
  shift
  setsid "$@" >>$WORK/$name.log 2>&1 &
  PID[$name]=$!
  disown
}
is_process_gone() { ! kill -0 -- -$1; }
kill_process() {
  local name
  for name in "$@"; do
    kill -9 -- -${PID[$name]}
    wait_until 10 is_process_gone ${PID[$name]}
    unset "PID[$name]"
  done
}
stop_node() { # Sends SIGTERM, and waits for the exit.
  kill -TERM ${PID[$1]}
  wait_until 40 is_process_gone ${PID[$1]} || fail_setup "$1 did not stop"
  unset "PID[$1]"
}
start_node() {
  local name
  for name in "$@"; do start_process $name weir-server run --config $WORK/$name.toml; done
}
is_ready() { curl -sf -m 3 ${URL[$1]}/readyz; }
is_healthy() {
  weir admin --json status | python3 -c 'import json, sys
nodes = json.load(sys.stdin)["nodes"]
sys.exit(len(nodes) != int(sys.argv[1]) or any(n["state"] != "ready" or n.get("missing_bytes") for n in nodes))' $NODE_COUNT
}
start_cluster() { # start_cluster VOTER_COUNT EDGE_COUNT [TOML_LINE]...
  local voter_count=$1 edge_count=$2 founders='' index name
  shift 2
  NODE_COUNT=$((voter_count + edge_count))
  for ((index = 1; index <= voter_count; index++)); do
    founders+="{name = 'voter$index', url = 'http://127.0.0.1:$((PORT + index))', etcd_peer_url = 'http://127.0.0.1:$((PORT + 20 + index))'},"
  done
  for ((index = 1; index <= NODE_COUNT; index++)); do
    ((index <= voter_count)) && name=voter$index || name=edge$((index - voter_count))
    URL[$name]=http://127.0.0.1:$((PORT + index))
    printf '%s\n' "name = '$name'" "url = '${URL[$name]}'" "data_directory = '$name'" "runtime_directory = '$name.run'" \
      "no_auth = true" "voters = [$founders]" "$@" >$WORK/$name.toml
    if ((index <= voter_count)) && [ -n "${VOTER_LISTEN_OFFSET:-}" ]; then # A proxy serves the port of the voter's URL.
      echo "listen = '127.0.0.1:$((PORT + VOTER_LISTEN_OFFSET + index))'" >>$WORK/$name.toml
    fi
    if ((index <= voter_count)); then echo "etcd.client_port = $((PORT + 40 + index))"; else echo "role = 'edge'"; fi >>$WORK/$name.toml
    start_node $name
  done
  export WEIR_URL=${URL[voter1]}
  REMOTE=$WEIR_URL/game.git
  wait_until 60 is_healthy && weir admin repo create game >/dev/null || fail_setup "no cluster: $(tail -3 $WORK/voter1.log)"
}
commit_random_file() {
  mkdir -p "$(dirname "$1")"
  head -c $2 /dev/urandom >$1
  git add $1
  git commit -qm "$1"
}                        # FILE SIZE
commit_large_history() { # Commits an incompressible message of SIZE bytes, which stands for many commits and trees.
  local identity
  identity="t <t@example.invalid> $(date +%s) +0000"
  git update-ref HEAD $({
    printf 'tree %s\nparent %s\nauthor %s\ncommitter %s\n\n' "$(git rev-parse 'HEAD^{tree}')" "$(git rev-parse HEAD)" "$identity" "$identity"
    head -c $(($1 * 3 / 4)) /dev/urandom | base64
  } | git hash-object -t commit -w --stdin)
}
mount_small_disk() { # mount_small_disk NODE SIZE: gives the node's data directory a file system of its own. Needs root.
  mkdir $WORK/$1
  mount -t tmpfs -o size=$2,mode=700 tmpfs $WORK/$1 || fail_setup "cannot mount a tmpfs"
  MOUNT_POINTS+=($WORK/$1)
}
fill_disk() { # fill_disk NODE FREE_BYTES
  fallocate -l $(($(df -B1 --output=avail $WORK/$1 | tail -1) - $2)) $WORK/$1/filler || fail_setup "cannot fill the disk of $1"
}
list_segment_ids() { find $WORK/$1/repositories -name '*.segment' -o -name '*.tail' | sed 's,.*/,,; s,\..*,,' | sort; } # NODE
git init -q source
cd source || exit 2
# Pushes two large files that share 6 MB to two branches: `other` gets shared.bin, and `main` gets level.bin, which
# has other bytes around them. The pushes overlap unless $1 is "sequential". Then it flips one bit of the copy of a shared chunk
# that level.bin's push relied on, on every voter.
push_files_and_damage_shared_chunk() {
  commit_random_file readme 100
  git push -q $REMOTE main || fail_setup "first push"
  head -c 6000000 /dev/urandom >$WORK/shared
  head -c 2000000 /dev/urandom >$WORK/header
  git checkout -qb other
  cp $WORK/shared shared.bin
  git add shared.bin
  git commit -qm shared
  git checkout -q main
  {
    cat $WORK/header $WORK/shared
    head -c 24000000 /dev/urandom
  } >level.bin
  git add level.bin
  git commit -qm level
  touch $WORK/is-slow
  start_process link python3 $CASES/slow_link.py $WORK/is-slow $((PORT + 61)):$((PORT + 1))
  wait_until 10 curl -sf http://127.0.0.1:$((PORT + 61))/healthz || fail_setup "no proxy"
  [ $1 != sequential ] || git push -q $REMOTE other || fail_setup "push of other"
  git push -q http://127.0.0.1:$((PORT + 61))/game.git main &
  local slow_push=$!
  has_staged_shared_bytes() { find $WORK/voter1/repositories -name 'staged-*' -size +6M | grep -q .; }
  [ $1 = sequential ] || { wait_until 30 has_staged_shared_bytes && git push -q $REMOTE other; } || fail_setup "concurrent push of other"
  wait $slow_push && wait_until 20 is_healthy || fail_setup "push of main"
  python3 $CASES/shared_chunk.py damage $WORK $1 || fail_setup "the segments do not have the expected copies of the chunk"
}
