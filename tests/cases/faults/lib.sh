# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts here. Needs root, nftables, and weir and weir-server on PATH.
# Each script runs in a new network namespace, and each node in another, with TLS and tokens.
# Exit codes: 0 Weir is right, 1 it is wrong, 2 the set-up failed.
set -u
if [ -z "${IS_IN_PRIVATE_NAMESPACE:-}" ]; then
  unshare --net true || {
    echo "SETUP: cannot create a network namespace"
    exit 2
  }
  IS_IN_PRIVATE_NAMESPACE=1 exec unshare --net --mount bash "$0" "$@"
fi
CASES=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) CLIENT_HOST=10.9.0.254
WORK=$(mktemp -d)
cd "$WORK" || exit 2
mkdir -m 700 run
export HOME=$WORK XDG_CACHE_HOME=$WORK/cache XDG_STATE_HOME=$WORK/state XDG_RUNTIME_DIR=$WORK/run
export GIT_TERMINAL_PROMPT=0 GIT_SSL_CAINFO=$WORK/cluster/ca.pem LC_ALL=C
unset http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY no_proxy NO_PROXY
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global core.compression 0
git config --global weir.cacheSize 0
git config --global credential.helper '!f() { echo username=t; echo password=$WEIR_TOKEN; }; f'
declare -A PID URL HOST
clean_up() {
  [ -z "${LOG_DIRECTORY:-}" ] || cp "$WORK"/*.log "$LOG_DIRECTORY"
  [ -z "${OWN_DISK:-}" ] || fsfreeze --unfreeze $OWN_DISK
  weir daemon stop
  for pid in "${PID[@]}"; do kill -9 -- -$pid; done
  sleep .5
  umount --lazy ${OWN_DISK:-} $WORK/cluster
  cd / || exit 2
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
stop_process() {
  local name
  for name in "$@"; do
    kill -9 -- -${PID[$name]}
    unset "PID[$name]"
  done 2>/dev/null
  sleep .3
}
run_on_node() {
  local name=$1
  shift
  nsenter -t ${PID[$name.namespace]} -n "$@"
}
start_node() {
  local name
  for name in "$@"; do
    start_process $name nsenter -t ${PID[$name.namespace]} -n weir-server run --config $WORK/cluster/$name/node.toml
  done
}
is_healthy() {
  weir admin --json status | python3 -c 'import json, sys
nodes = json.load(sys.stdin)["nodes"]
sys.exit(len(nodes) != int(sys.argv[1]) or any(n["state"] != "ready" or n.get("missing_bytes") for n in nodes))' ${#URL[@]}
}
get_leader() {
  weir admin --json status | python3 -c 'import json, sys
print(next(n["name"] for n in json.load(sys.stdin)["nodes"] if n.get("is_leader")))'
}
has_own_namespace() { [ "$(readlink /proc/$1/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
create_first_token() { WEIR_TOKEN=$(run_on_node voter1 weir-server token --config $WORK/cluster/voter1/node.toml ops); }
create_token() { weir admin --json token create $1 --write game | python3 -c 'import json, sys; print(json.load(sys.stdin)["token"])'; }
start_cluster() { # start_cluster VOTER_COUNT EDGE_COUNT [TOML_LINE]...
  local voter_count=$1 edge_count=$2 index name arguments=()
  shift 2
  ip link set lo up && ip link add bridge0 type bridge && ip addr add $CLIENT_HOST/24 dev bridge0 &&
    ip link set bridge0 up || fail_setup "no bridge"
  for ((index = 1; index <= voter_count + edge_count; index++)); do
    ((index <= voter_count)) && name=voter$index || name=edge$((index - voter_count))
    HOST[$name]=10.9.0.$index URL[$name]=https://10.9.0.$index:7443
    arguments+=("--${name%?}" "$name=${HOST[$name]}")
    start_process $name.namespace unshare --net sleep 600
    wait_until 5 has_own_namespace ${PID[$name.namespace]}
    ip link add $name type veth peer name eth0 netns ${PID[$name.namespace]} && ip link set $name master bridge0 up &&
      run_on_node $name sh -c "ip link set lo up && ip addr add ${HOST[$name]}/24 dev eth0 && ip link set eth0 up" ||
      fail_setup "no link to $name"
  done
  weir-server init --dir $WORK/cluster --data-directory data --alias $CLIENT_HOST "${arguments[@]}" >/dev/null || fail_setup "init failed"
  for name in "${!URL[@]}"; do
    printf '%s\n' "runtime_directory = 'runtime'" "$@" "$(cat $WORK/cluster/$name/node.toml)" >$WORK/node.toml
    mv $WORK/node.toml $WORK/cluster/$name/node.toml
    start_node $name
  done
  export WEIR_URL=${URL[voter1]} WEIR_TOKEN=
  REMOTE=$WEIR_URL/game.git
  wait_until 40 create_first_token && wait_until 40 is_healthy && weir admin repo create game >/dev/null ||
    fail_setup "no cluster: $(tail -3 $WORK/voter1.log)"
}
# Drops the packets between node $1 and the other nodes, or only those of TCP port $2. Clients still reach it.
partition_node() {
  local peers="!= { $CLIENT_HOST, 127.0.0.1, ${HOST[$1]} }" port=${2:-1-65535}
  run_on_node $1 nft -f - <<END || fail_setup "nft failed"
table ip faults {
  chain input { type filter hook input priority 0; ip saddr $peers tcp dport $port drop; ip saddr $peers tcp sport $port drop; }
  chain output { type filter hook output priority 0; ip daddr $peers tcp dport $port drop; ip daddr $peers tcp sport $port drop; }
}
END
}
restore_network() { run_on_node $1 nft flush ruleset; }
get_ref() { git ls-remote ${URL[$1]}/game.git $2 | cut -f1; } # NODE REF
read_metric() { curl -s --cacert $GIT_SSL_CAINFO -H "Authorization: Bearer $WEIR_TOKEN" ${URL[$1]}/metrics | grep -F -- "$2" | awk '!/^#/ { sum += $NF } END { print sum + 0 }'; }
commit_random_file() {
  head -c $2 /dev/urandom >$1
  git add $1
  git commit -qm "$1"
} # FILE SIZE
git init -q source
cd source || exit 2
has_metric() { [ "$(read_metric $1 "$2")" = $3 ]; }                # NODE METRIC VALUE
create_commit() { git commit-tree -p main -m "$1" 'main^{tree}'; } # MESSAGE
start_slow_push() {                                                # NODE TOKEN BRANCH. A valid push of 4 MB over a link of 32 KiB/s.
  local blob commit line
  blob=$(head -c 4000000 /dev/urandom | git hash-object -w --stdin)
  commit=$(git commit-tree -m slow $(printf '100644 blob %s\tslow\n' $blob | git mktree))
  line="$(printf %040d 0) $commit refs/heads/$3"
  {
    printf '%04x%s\0report-status0000' $((${#line} + 18)) "$line"
    echo $commit | git pack-objects -q --revs --stdout
  } >$WORK/$3.request
  start_process $3 curl -s --limit-rate 32k --cacert $GIT_SSL_CAINFO -H "Authorization: Bearer $2" \
    -H 'Content-Type: application/x-git-receive-pack-request' -X POST -T $WORK/$3.request ${URL[$1]}/game.git/git-receive-pack
}
start_balancer() { # NODE. Clients reach it at BALANCER_REMOTE.
  mkdir $WORK/balancer
  BALANCER_REMOTE=https://$CLIENT_HOST:7443/game.git
  start_process balancer python3 $CASES/closing_balancer.py $CLIENT_HOST ${HOST[$1]} $WORK/balancer
  wait_until 10 git ls-remote $BALANCER_REMOTE || fail_setup "no load balancer"
}
has_ref_value() { [ "$(get_ref $1 $2)" = "$3" ]; }                                                                # NODE REF VALUE
is_ready() { curl -sf -m 2 --cacert $GIT_SSL_CAINFO ${URL[$1]}/readyz; }                                          # NODE
limit_download_rate() { tc qdisc add dev $1 root tbf rate $2 burst 64kb latency 20ms || fail_setup "tc failed"; } # NODE RATE
push_large_history() {                                                                                            # BRANCH MEGABYTES. Commits with long messages stand for a long history.
  local index commit=main
  for ((index = 0; index < $2; index++)); do commit=$(head -c 1000000 /dev/urandom | base64 | git commit-tree -p $commit 'main^{tree}'); done
  git push -q $REMOTE $commit:refs/heads/$1 || fail_setup "the push of $1 failed"
}
move_to_own_disk() { # NODE. Restarts it on a new ext4 image, which is mounted at OWN_DISK.
  local data=$WORK/cluster/$1/data
  truncate -s 2G $WORK/disk.image && mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 $WORK/disk.image || fail_setup "no disk image"
  stop_process $1
  rm -rf $data
  mkdir $data
  mount -o loop $WORK/disk.image $data || fail_setup "cannot mount the disk image"
  OWN_DISK=$data
  start_node $1
  wait_until 60 is_healthy || fail_setup "$1 did not rejoin"
}
