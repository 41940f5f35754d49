#!/usr/bin/env bash
# Promise: docs/guarantees.md: after all data disks are restored from images, the cluster stops until the newest disks return
#   or an operator runs `recover`.
# Trigger: the images precede an earlier `recover`. The membership files and the position files are intact.
# Expected: no voter serves the old ref.
# Failure: check_head() skips a record of another history, although that history is the later one, and update_record() then
#   overwrites the evidence. Refs go backwards with no message.
# CONTROL=1: there was no recovery.
set -u
if [ -z "${IS_IN_PRIVATE_NAMESPACE:-}" ]; then
  unshare --net --mount true || { echo "SETUP: cannot create namespaces"; exit 2; }
  IS_IN_PRIVATE_NAMESPACE=1 exec unshare --net --mount bash "$0" "$@"
fi
fail_setup() { echo "SETUP: $*"; exit 2; }
report_wrong() { echo "WRONG: $*"; exit 1; }
is_control() { [ "${CONTROL:-}" = 1 ]; }
WORK=$(mktemp -d)
{ ip link set lo up && mount -t tmpfs -o size=8g tmpfs "$WORK" && cd "$WORK"; } || fail_setup "no tmpfs"
declare -A PID
clean_up() {
  [ -z "${LOG_DIRECTORY:-}" ] || cp "$WORK"/*.log "$LOG_DIRECTORY"
  for pid in "${PID[@]}"; do kill -9 -- "-$pid"; done
  cd / && umount --lazy "$WORK" && rmdir "$WORK"
}
trap 'clean_up >/dev/null 2>&1' EXIT
trap 'exit 2' INT TERM HUP
export HOME=$WORK XDG_CACHE_HOME=$WORK/cache XDG_STATE_HOME=$WORK/state GIT_TERMINAL_PROMPT=0
export GIT_SSL_CAINFO=$WORK/cluster/ca.pem WEIR_URL=https://127.0.0.1:21010 WEIR_TOKEN=
unset http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY
git config --global user.name t
git config --global user.email t@example.invalid
# shellcheck disable=SC2016
git config --global credential.helper '!f() { echo username=t; echo password=$WEIR_TOKEN; }; f'
wait_until() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do ((SECONDS < end)) || return 1; sleep .2; done; }
get_remote() { echo "https://127.0.0.1:210${1}0/game.git"; }
get_config() { echo "$WORK/cluster/v$1/node.toml"; }
read_main() { timeout 8 git ls-remote --exit-code "$(get_remote "$1")" refs/heads/main 2>/dev/null | cut -f1 | grep .; }
start_nodes() { for index in "$@"; do setsid weir-server run --config "$(get_config "$index")" >>"$WORK/v$index.log" 2>&1 & PID[$index]=$!; done; }
stop_nodes() {
  for index in "$@"; do kill "${PID[$index]}"; done
  for index in "$@"; do wait "${PID[$index]}"; unset "PID[$index]"; done
}
save_images() { for index in "$@"; do cp -a "$WORK/cluster/v$index/data" "$WORK/image$index"; done; }
# A restored disk implies a reboot, which clears runtime_directory.
restore_images() {
  for index in "$@"; do
    rm -rf "$WORK/cluster/v$index/data" "$WORK/cluster/v$index/runtime"
    cp -a "$WORK/image$index" "$WORK/cluster/v$index/data"
  done
}
push_commit() { git commit -q --allow-empty -m "$2" && timeout 30 git push -q "$(get_remote "$1")" HEAD:refs/heads/main; }
create_token() { WEIR_TOKEN=$(weir-server token --config "$(get_config 1)" ops); }
start_cluster() {  # VOTER_COUNT
  local index arguments=()
  for index in $(seq "$1"); do arguments+=(--voter "v$index=127.0.0.1:210${index}0"); done
  weir-server init --dir "$WORK/cluster" --data-directory data "${arguments[@]}" >/dev/null || fail_setup "init failed"
  for index in $(seq "$1"); do sed -i "1i runtime_directory = 'runtime'" "$(get_config "$index")"; start_nodes "$index"; done
  { wait_until 60 create_token && wait_until 30 weir admin repo create game; } || fail_setup "no cluster: $(tail -3 "$WORK/v1.log")"
  { git init -q -b main "$WORK/source" && cd "$WORK/source" && push_commit 1 first; } || fail_setup "the first push failed"
  for index in $(seq "$1"); do wait_until 30 read_main "$index" || fail_setup "v$index does not serve"; done
  sleep 3
}

voter_count=${VOTER_COUNT:-1}
mapfile -t voters < <(seq "$voter_count")
start_cluster "$voter_count"
stop_nodes "${voters[@]}"
save_images "${voters[@]}"
if is_control; then
  start_nodes "${voters[@]}"
else
  weir-server recover --config "$(get_config 1)" --accept-data-loss --replace >/dev/null || fail_setup "recover failed"
  start_nodes 1
  wait_until 60 read_main 1 || fail_setup "no recovery"
  for index in "${voters[@]:1}"; do
    rm -rf "$WORK/cluster/v$index/data/"{etcd,state}
    start_nodes "$index"
    wait_until 60 weir admin member add "https://127.0.0.1:210${index}0" || fail_setup "member add failed: $(weir admin member add --help)"
  done
fi
wait_until 60 read_main 1 || fail_setup "no restart"
push_commit 1 second || fail_setup "the second push failed"
acknowledged=$(git rev-parse HEAD)
sleep 3
stop_nodes "${voters[@]}"
restore_images "${voters[@]}"
start_nodes "${voters[@]}"
wait_until 30 read_main 1
served=$(read_main 1) || exit 0
[ "$served" = "$acknowledged" ] || report_wrong "v1 serves main=$served, but $acknowledged was acknowledged"
