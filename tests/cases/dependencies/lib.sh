# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts here. Needs root, and weir and weir-server on PATH.
# Each script runs in a new network namespace, and uses ports 28000 to 28099 of its loopback interface.
# Exit codes: 0 Weir is right, 1 it is wrong, 2 the set-up failed.
set -u
if [ -z "${IS_IN_PRIVATE_NAMESPACE:-}" ]; then
  unshare --net true || {
    echo "SETUP: cannot create a network namespace"
    exit 2
  }
  IS_IN_PRIVATE_NAMESPACE=1 exec unshare --net --mount bash "$0" "$@"
fi
ip link set lo up
CASES=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) PORT=28000
WORK=$(mktemp -d) MOUNT_POINTS=()
# A script that appends thousands of log entries sets USES_TMPFS, so that syncs take no time.
[ -z "${USES_TMPFS:-}" ] || { mount -t tmpfs -o size=2G,mode=700 tmpfs "$WORK" && MOUNT_POINTS+=("$WORK"); }
cd "$WORK" || exit 2
mkdir -m 700 run
export HOME=$WORK XDG_CACHE_HOME=$WORK/cache XDG_STATE_HOME=$WORK/state XDG_RUNTIME_DIR=$WORK/run GIT_TERMINAL_PROMPT=0 LC_ALL=C
unset http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY no_proxy NO_PROXY
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global core.compression 0
git config --global advice.detachedHead false
git config --global weir.cacheSize 0
git config --global weir.retryTimeout 5s
declare -A PID URL
clean_up() {
  [ -z "${LOG_DIRECTORY:-}" ] || {
    cp "$WORK"/*.log "$LOG_DIRECTORY"
    cd "$WORK" || exit 2
    find . -name etcd.log -exec cp --parents {} "$LOG_DIRECTORY" \;
  }
  weir daemon stop
  for pid in "${PID[@]}"; do kill -9 -- -$pid; done
  sleep .5
  cd / || exit 2
  for path in "${MOUNT_POINTS[@]}"; do umount --lazy $path; done
  rm -rf "$WORK"
}
trap 'clean_up >/dev/null 2>&1' EXIT
trap 'exit 2' INT TERM HUP
fail_setup() {
  echo "SETUP: $*"
  exit 2
}
report_wrong() {
  echo "WRONG: $*"
  exit 1
}
is_control() { [ "${CONTROL:-}" = 1 ]; }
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
kill_process() {
  local name
  for name in "$@"; do
    kill -9 -- -${PID[$name]}
    unset "PID[$name]"
  done
  sleep .3
}
has_exited() { ! kill -0 -- -$1; } # PROCESS_GROUP
stop_node() {
  kill ${PID[$1]}
  wait_until 40 has_exited ${PID[$1]} || fail_setup "$1 did not stop"
  unset "PID[$1]"
}
start_node() {
  local name
  for name in "$@"; do start_process $name weir-server run --config $WORK/$name.toml; done
}
is_ready() { curl -sf -m 2 ${URL[$1]}/readyz; } # NODE
is_healthy() {
  weir admin --json status | python3 -c 'import json, sys
nodes = json.load(sys.stdin)["nodes"]
sys.exit(len(nodes) != int(sys.argv[1]) or any(n["state"] != "ready" or n.get("missing_bytes") for n in nodes))' ${#URL[@]}
}
get_leader() {
  weir admin --json status | python3 -c 'import json, sys
print(next(n["name"] for n in json.load(sys.stdin)["nodes"] if n.get("is_leader")))'
}
configure_cluster() { # VOTER_COUNT EDGE_COUNT [TOML_LINE]...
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
      printf '%s\n' "etcd.client_port = $((PORT + 40 + index))" "${VOTER_SETTINGS:-}"
    else echo "role = 'edge'"; fi >>$WORK/$name.toml
  done
  export WEIR_URL=${URL[voter1]}
  REMOTE=$WEIR_URL/game.git
}
start_cluster() { # VOTER_COUNT EDGE_COUNT [TOML_LINE]...
  configure_cluster "$@"
  start_node "${!URL[@]}"
  wait_until 40 is_healthy && weir admin repo create game >/dev/null || fail_setup "no cluster: $(tail -3 $WORK/voter1.log)"
}
get_ref() { timeout 20 git ls-remote ${URL[$1]}/game.git $2 | cut -f1; } # NODE REF
create_commit() { git commit-tree -p $1 -m "$2" "$1^{tree}"; }           # PARENT MESSAGE
commit_random_file() {
  head -c $2 /dev/urandom >$1
  git add $1
  git commit -qm "$1"
} # FILE SIZE
git init -q source
cd source || exit 2

# The functions below run each voter in a network namespace of its own, with TLS and tokens.
# Voter N has the address 10.9.0.N and the name voterN.test, which a private /etc/hosts resolves. Other names get NXDOMAIN.
run_on_node() {
  local name=$1
  shift
  nsenter -t ${PID[$name.namespace]} -n "$@"
}
has_own_namespace() { [ "$(readlink /proc/$1/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
create_network() { # MACHINE_COUNT
  local index name
  echo '127.0.0.1 localhost' >$WORK/hosts
  echo 'hosts: files dns' >$WORK/nsswitch.conf
  echo 'nameserver 10.9.0.254' >$WORK/resolv.conf
  for name in hosts nsswitch.conf resolv.conf; do mount --bind $WORK/$name /etc/$name || fail_setup "no private /etc/$name"; done
  ip link add bridge0 type bridge && ip addr add 10.9.0.254/24 dev bridge0 && ip link set bridge0 up || fail_setup "no bridge"
  start_process dns python3 $CASES/nxdomain_server.py 10.9.0.254
  for ((index = 1; index <= $1; index++)); do
    name=voter$index
    echo "10.9.0.$index $name.test" >>$WORK/hosts
    start_process $name.namespace unshare --net sleep 400
    wait_until 5 has_own_namespace ${PID[$name.namespace]}
    ip link add $name type veth peer name eth0 netns ${PID[$name.namespace]} && ip link set $name master bridge0 up &&
      run_on_node $name sh -c "ip link set lo up && ip addr add 10.9.0.$index/24 dev eth0 && ip link set eth0 up" ||
      fail_setup "no link to $name"
  done
}
start_tls_node() { # NODE [VARIABLE=VALUE]...
  local name=$1 config=$WORK/cluster/$1/node.toml
  shift
  grep -q runtime_directory $config || sed -i "1i runtime_directory = 'runtime'" $config
  start_process $name nsenter -t ${PID[$name.namespace]} -n env "$@" weir-server run --config $config
}
configure_tls_cluster() { # HOST... of the voters
  local index=0 host arguments=()
  for host in "$@"; do
    ((++index))
    URL[voter$index]=https://$host:7443
    arguments+=(--voter "voter$index=$host")
  done
  weir-server init --dir $WORK/cluster --data-directory data "${arguments[@]}" >/dev/null || fail_setup "init failed"
  export WEIR_URL=${URL[voter1]} WEIR_TOKEN='' GIT_SSL_CAINFO=$WORK/cluster/ca.pem CURL_CA_BUNDLE=$WORK/cluster/ca.pem
  REMOTE=$WEIR_URL/game.git
  git config --global credential.helper '!f() { echo username=t; echo password=$WEIR_TOKEN; }; f'
}
create_first_token() { WEIR_TOKEN=$(run_on_node voter1 weir-server token --config $WORK/cluster/voter1/node.toml ops); }
create_tls_repository() {
  wait_until 40 create_first_token && wait_until 40 is_healthy && weir admin repo create game >/dev/null ||
    fail_setup "no cluster: $(tail -3 $WORK/voter1.log)"
}
