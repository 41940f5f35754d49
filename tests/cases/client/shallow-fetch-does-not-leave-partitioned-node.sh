#!/bin/bash
# Promise: through the remote helper, Git's fetches fail over, also shallow ones.
# Trigger: during `git fetch` in a shallow workspace, after the ref listing, the fetch's voter is cut off from the other two.
# core.alternateRefsCommand only selects that moment. The client still reaches every voter, and two have a quorum.
# Expected: the helper repeats the request on another node, and the fetch succeeds (weir.retryTimeout is 120 s).
# Failure: the node reports the missing quorum on side band 3, the helper passes that to Git, and the fetch fails.
# CONTROL=1 cuts no link. DEPTH=0 uses a workspace that is not shallow. Needs root, nft, ss and setpriv.
if [ -z "${IN_NETWORK_NAMESPACE:-}" ]; then
  IN_NETWORK_NAMESPACE=1 exec unshare --net bash "$0"
fi
ip link set lo up
set -u
CONTROL=${CONTROL:-0}
BASE_PORT=${BASE_PORT:-26500}
WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
mkdir -m 700 run
export HOME=$WORK_DIRECTORY XDG_CACHE_HOME=$WORK_DIRECTORY/cache XDG_STATE_HOME=$WORK_DIRECTORY/state
export XDG_RUNTIME_DIR=$WORK_DIRECTORY/run GIT_TERMINAL_PROMPT=0
unset WEIR_TOKEN XDG_CONFIG_HOME
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global advice.detachedHead false

clean_up() {
  cd / || exit 2
  timeout 20 weir daemon stop
  rm -rf "$WORK_DIRECTORY" || { sleep 6 && rm -rf "$WORK_DIRECTORY"; }
} >/dev/null 2>&1
trap clean_up EXIT
fail_setup() {
  echo "SETUP: $*"
  exit 2
}
report_wrong() {
  echo "WRONG: ${*//$'\n'/ }"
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
commit_all() { # commit_all DIRECTORY MESSAGE
  { git -C "$1" add -A && git -C "$1" commit -qm "$2"; } || fail_setup "commit $2 in $1"
}
VOTER_PIDS=()
stop_voters() { for pid in "${VOTER_PIDS[@]}"; do kill -9 -- "-$pid"; done; } 2>/dev/null
trap 'stop_voters; sleep .5; clean_up' EXIT
voters=
for index in 1 2 3; do
  voters+="{name = 'voter$index', url = 'http://127.0.0.1:$((BASE_PORT + index))', etcd_peer_url = 'http://127.0.0.1:$((BASE_PORT + 20 + index))'},"
done
for index in 1 2 3; do # The group id identifies a voter's sockets.
  printf '%s\n' "name = 'voter$index'" "url = 'http://127.0.0.1:$((BASE_PORT + index))'" "data_directory = 'voter$index'" \
    "runtime_directory = 'voter$index.run'" "no_auth = true" "voters = [$voters]" "etcd.client_port = $((BASE_PORT + 40 + index))" >"voter$index.toml"
  setsid setpriv --regid "6000$index" --clear-groups weir-server run --config "$PWD/voter$index.toml" >"voter$index.log" 2>&1 &
  VOTER_PIDS+=($!)
  disown
done
export WEIR_URL=http://127.0.0.1:$((BASE_PORT + 1))
REPOSITORY_URL=$WEIR_URL/game.git
wait_until 90 weir admin repo create game || fail_setup "$(tail -3 voter1.log)"
git init -q source && echo 1 >source/file && commit_all source first && echo 2 >source/file && commit_all source second
wait_until 30 git -C source push -q "$REPOSITORY_URL" main || fail_setup push
options=(--depth 1)
[ "${DEPTH:-1}" != 0 ] || options=()
weir -q clone "${options[@]}" "$REPOSITORY_URL" workspace || fail_setup clone
echo 3 >source/file && commit_all source third
git -C source push -q "$REPOSITORY_URL" main || fail_setup "second push"
git init -q --bare empty.git && echo "$PWD/empty.git/objects" >workspace/.git/objects/info/alternates
cat >pause-fetch <<SCRIPT
#!/bin/sh
touch "$WORK_DIRECTORY/refs-listed"
for _ in \$(seq 600); do [ -e "$WORK_DIRECTORY/may-continue" ] || sleep .1; done
SCRIPT
chmod +x pause-fetch
git -C workspace -c core.alternateRefsCommand="$PWD/pause-fetch" fetch -q >fetch.log 2>&1 &
fetch_pid=$!
wait_until 30 test -e refs-listed || fail_setup "the fetch did not pause"
port=$(ss -Htnp state established | awk '/git-remote-weir/ { sub(/.*:/, "", $4); print $4; exit }')
[ -n "$port" ] || fail_setup "the helper has no connection"
cut_index=$((port - BASE_PORT))
if [ "$CONTROL" = 0 ]; then
  nft add table ip partition && nft add chain ip partition output '{ type filter hook output priority 0; }'
  for index in 1 2 3; do
    ((index != cut_index)) || continue
    nft add rule ip partition output meta skgid "6000$index" tcp dport "{ $port, $((port + 20)) }" drop || fail_setup nft
    nft add rule ip partition output meta skgid "6000$cut_index" tcp dport "{ $((BASE_PORT + index)), $((BASE_PORT + 20 + index)) }" drop || fail_setup nft
  done
  sleep 1
fi
touch may-continue
wait "$fetch_pid" && exit 0
git ls-remote "http://127.0.0.1:$((BASE_PORT + cut_index % 3 + 1))/game.git" >/dev/null || fail_setup "the other voters have no quorum"
report_wrong "git fetch failed although two voters work: $(cat fetch.log)"
