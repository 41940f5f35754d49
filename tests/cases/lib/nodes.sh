# Nodes on the loopback interface, with no TLS and no tokens. Node number N serves PORT+N, and its etcd PORT+20+N and PORT+40+N.
# shellcheck disable=SC2034 # The cases use the variables.

declare -A URL=() INDEX=() CONFIG=()
SERVER_PROGRAM=weir-server # The words of the command that starts a node.
limit_node_memory() { SERVER_PROGRAM="prlimit --core=0 --data=$(($1 << 20)) weir-server"; } # MEBIBYTES, for nodes that start afterwards.
start_node() { # NAME...
  local name namespace_pid
  for name in "$@"; do
    namespace_pid=${PID[$name.namespace]:-}
    start_process $name ${namespace_pid:+nsenter -t $namespace_pid -n} $SERVER_PROGRAM run --config "${CONFIG[$name]:-$WORK/$name.toml}"
  done
}
stop_node() { # NAME...: SIGTERM, as for a planned shutdown.
  local name
  for name in "$@"; do kill ${PID[$name]}; done
  for name in "$@"; do wait_until 40 has_exited ${PID[$name]}; done
  kill_process "$@"
}
is_ready() { # NAME...
  local name
  for name in "$@"; do curl -sf -m 5 -o /dev/null ${URL[$name]}/readyz || return 1; done
}
is_healthy() { # [NODE_URL [NODE_COUNT]]: whether every member is ready and has every segment.
  weir admin --url "${1:-$WEIR_URL}" --json status | python3 -c 'import json, sys
nodes = json.load(sys.stdin)["nodes"]
sys.exit(sys.argv[1] not in ("", str(len(nodes))) or any(n["state"] != "ready" or n.get("missing_bytes") for n in nodes))' "${2:-}"
}
has_applied() { # SEQUENCE: whether every member has applied that log entry, and has every segment.
  weir admin --json status | python3 -c 'import json, sys
sys.exit(any(n.get("applied_sequence", 0) < int(sys.argv[1]) or n.get("missing_bytes") for n in json.load(sys.stdin)["nodes"]))' "$1"
}
wait_for_replication() { # Waits until every member has the earlier writes.
  local sequence
  sequence=$(weir admin --json status | python3 -c 'import json, sys; print(max(n.get("applied_sequence", 0) for n in json.load(sys.stdin)["nodes"]))')
  wait_until 60 has_applied "$sequence" || fail_setup "a member has not applied entry $sequence"
}
get_leader() {
  weir admin --json status | python3 -c 'import json, sys
print(next(n["name"] for n in json.load(sys.stdin)["nodes"] if n.get("is_leader")))'
}
read_metric() { # NODE TEXT: the sum of the samples whose lines have TEXT.
  curl -s ${WEIR_TOKEN:+-H "Authorization: Bearer $WEIR_TOKEN"} ${URL[$1]}/metrics | grep -F -- "$2" | awk '!/^#/ { sum += $NF } END { print sum + 0 }'
}
has_metric() { [ "$(read_metric $1 "$2")" = $3 ]; } # NODE METRIC VALUE
has_metric_line() { curl -s $WEIR_URL/metrics | grep -qE "$1"; } # PATTERN
list_segment_ids() { find $WORK/$1/repositories -name '*.segment' -o -name '*.tail' | sed 's,.*/,,; s,\..*,,' | sort; } # NODE

declare_node() { INDEX[$1]=$2 URL[$1]=http://127.0.0.1:$((PORT + $2)); } # NAME NUMBER
declare_nodes() { # NAME...: gives each new one the next number.
  local name
  for name in "$@"; do declare_node $name ${INDEX[$name]:-$((${#INDEX[@]} + 1))}; done
}
# write_config NAME 'VOTER_NAME...' [TOML_LINE]...: a NAME that starts with "edge" is an edge.
# With VOTER_LISTEN_OFFSET, a voter leaves the port of its URL to a proxy.
write_config() {
  local name=$1 voter voters=''
  for voter in $2; do
    voters+="{name = '$voter', url = 'http://127.0.0.1:$((PORT + INDEX[$voter]))', etcd_peer_url = 'http://127.0.0.1:$((PORT + 20 + INDEX[$voter]))'},"
  done
  shift 2
  {
    printf '%s\n' "name = '$name'" "url = '${URL[$name]}'" "data_directory = '$name${DATA_SUBDIRECTORY:-}'" "runtime_directory = '$name.run'" \
      "no_auth = true" "voters = [$voters]" "$@"
    if [[ $name == edge* ]]; then
      echo "role = 'edge'"
    else
      printf '%s\n' "etcd.client_port = $((PORT + 40 + INDEX[$name]))" "etcd.peer_url = 'http://127.0.0.1:$((PORT + 20 + INDEX[$name]))'" \
        "${STORE_SETTINGS:-}" "${VOTER_LISTEN_OFFSET:+listen = '127.0.0.1:$((PORT + VOTER_LISTEN_OFFSET + INDEX[$name]))'}"
    fi
  } >"$WORK/$name.toml"
}
configure_voter() { # NUMBER 'FOUNDER_NUMBER...' [TOML_LINE]...: writes voterNUMBER.toml.
  local number founders=''
  for number in $2; do
    INDEX["voter$number"]=$number
    founders+=" voter$number"
  done
  declare_node voter$1 $1
  write_config voter$1 "$founders" "${@:3}"
}
start_named_nodes() { # 'VOTER_NAME...' 'EDGE_NAME...' [TOML_LINE]...: sets NODES, and WEIR_URL and REMOTE to the first voter.
  local name
  NODES=($1 $2)
  declare_nodes "${NODES[@]}"
  for name in "${NODES[@]}"; do
    write_config $name "$1" "${@:3}"
    start_node $name
  done
  export WEIR_URL=${URL[${NODES[0]}]}
  REMOTE=$WEIR_URL/game.git
  wait_until 60 is_healthy "$WEIR_URL" ${#NODES[@]} || fail_setup "no cluster: $(tail -3 "$WORK/${NODES[0]}.log")"
}
create_repository() { weir admin repo create "$@" >/dev/null || fail_setup "repo create $* failed"; }
start_cluster() { # VOTER_COUNT EDGE_COUNT [TOML_LINE]...: the nodes voterN and edgeN, with the repository game.
  local voters edges name number=0
  voters=$(seq -f voter%g $1) edges=$(seq -f edge%g $2)
  for name in $voters $edges; do declare_node $name $((++number)); done
  start_named_nodes "$voters" "$edges" "${@:3}"
  create_repository game
  [ -z "${STORE_SETTINGS:-}" ] || weir admin object-store enable --redundant >/dev/null || fail_setup "no object store"
}

recover_voter() { weir-server recover --config "$WORK/$1.toml" --accept-data-loss --replace >"$WORK/recover.log" 2>&1; }
add_voter() { wait_until 40 weir admin --url "$WEIR_URL" member add "${URL[$1]}"; }
add_former_voters() { # NAME...: step 4 of "A lost quorum".
  local name
  for name in "$@"; do
    rm -rf "$WORK/$name/etcd"
    start_node $name
    add_voter $name || return 1
  done
  wait_until 40 is_healthy
}
save_image() { cp -a "$WORK/$1" "$WORK/$2"; } # NAME IMAGE, while the node is stopped.
restore_image() { # NAME IMAGE; a reboot also removes the runtime directory.
  rm -rf "${WORK:?}/$1" "$WORK/$1.run"
  cp -a "$WORK/$2" "$WORK/$1"
}
