# Nodes with TLS and tokens, each in its own network namespace. Machine N has the address 10.9.0.N.
# shellcheck disable=SC2034 # The cases use the variables.

declare -A HOST=()
CLIENT_HOST=10.9.0.254
run_on_node() {
  local name=$1
  shift
  nsenter -t ${PID[$name.namespace]} -n "$@"
}
has_own_namespace() { [ "$(readlink /proc/$1/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
create_bridge() {
  ip link add bridge0 type bridge && ip addr add $CLIENT_HOST/24 dev bridge0 && ip link set bridge0 up || fail_setup "no bridge"
}
create_machine() { # NAME NUMBER
  HOST[$1]=10.9.0.$2 CONFIG[$1]=$WORK/cluster/$1/node.toml
  start_process $1.namespace unshare --net sleep infinity
  wait_until 30 has_own_namespace ${PID[$1.namespace]}
  ip link add $1 type veth peer name eth0 netns ${PID[$1.namespace]} && ip link set $1 master bridge0 up &&
    run_on_node $1 sh -c "ip link set lo up && ip addr add ${HOST[$1]}/24 dev eth0 && ip link set eth0 up" || fail_setup "no link to $1"
}
initialize_tls_cluster() { # INIT_OPTION...
  local name
  weir-server init --dir $WORK/cluster --data-directory data "$@" >/dev/null || fail_setup "init failed"
  for name in "${!URL[@]}"; do sed -i "1i runtime_directory = 'runtime'" $WORK/cluster/$name/node.toml; done
  export WEIR_URL=${URL[voter1]} WEIR_TOKEN='' GIT_SSL_CAINFO=$WORK/cluster/ca.pem CURL_CA_BUNDLE=$WORK/cluster/ca.pem
  REMOTE=$WEIR_URL/game.git
  use_token_variable
}
create_first_token() { WEIR_TOKEN=$(run_on_node voter1 weir-server token --config $WORK/cluster/voter1/node.toml ops); }
create_token() { weir admin --json token create $1 --write game | python3 -c 'import json, sys; print(json.load(sys.stdin)["token"])'; }
create_tls_repository() {
  wait_until 40 create_first_token && wait_until 40 is_healthy "$WEIR_URL" ${#URL[@]} || fail_setup "no cluster: $(tail -3 $WORK/voter1.log)"
  create_repository game
}
start_tls_cluster() { # VOTER_COUNT EDGE_COUNT [TOML_LINE]...
  local name number=0 arguments=()
  NODES=($(seq -f voter%g $1) $(seq -f edge%g $2))
  create_bridge
  for name in "${NODES[@]}"; do
    create_machine $name $((++number))
    URL["$name"]=https://${HOST[$name]}:7443
    arguments+=("--${name%?}" "$name=${HOST[$name]}")
  done
  initialize_tls_cluster --alias $CLIENT_HOST "${arguments[@]}"
  for name in "${NODES[@]}"; do
    printf '%s\n' "${@:3}" "$(cat ${CONFIG[$name]})" >$WORK/node.toml
    mv $WORK/node.toml ${CONFIG[$name]}
    start_node $name
  done
  create_tls_repository
}

# Machine N gets the name voterN.test, which a private /etc/hosts resolves. Other names get NXDOMAIN.
create_named_machines() { # MACHINE_COUNT
  local number name
  echo '127.0.0.1 localhost' >$WORK/hosts
  echo 'hosts: files dns' >$WORK/nsswitch.conf
  echo "nameserver $CLIENT_HOST" >$WORK/resolv.conf
  for name in hosts nsswitch.conf resolv.conf; do mount --bind $WORK/$name /etc/$name || fail_setup "no private /etc/$name"; done
  create_bridge
  start_process dns python3 $HELPERS/nxdomain_server.py $CLIENT_HOST
  for number in $(seq $1); do
    echo "10.9.0.$number voter$number.test" >>$WORK/hosts
    create_machine voter$number $number
  done
}
configure_tls_cluster() { # HOST... of the voters
  local number=0 host arguments=()
  for host in "$@"; do
    ((++number))
    URL["voter$number"]=https://$host:7443
    arguments+=(--voter "voter$number=$host")
  done
  initialize_tls_cluster "${arguments[@]}"
}
start_tls_node() { SERVER_PROGRAM="env ${*:2} weir-server" start_node $1; } # NODE [VARIABLE=VALUE]...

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
limit_download_rate() { tc qdisc add dev $1 root tbf rate $2 burst 64kb latency 20ms || fail_setup "tc failed"; } # NODE RATE
