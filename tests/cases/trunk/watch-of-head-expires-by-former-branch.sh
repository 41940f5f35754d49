#!/usr/bin/env bash
# Promise: docs/users/watch.md: "Updates of other refs do not count, so the position of an idle branch stays valid".
# Trigger: a watch of HEAD is stopped. The default branch changes from main to next, which stays idle. main, now another ref,
#   is updated, and that update passes the retention period.
# Expected: the resumed watch prints the next update of next, since it has missed nothing.
# Failure: it exits with 5. has_missed_changes() ignores the end of the former branch's period.
# CONTROL=1: another branch than main is updated.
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
start_cluster() {  # VOTER_COUNT [edge]. The edge is v4, and the caller starts it.
  local index arguments=()
  for index in $(seq "$1"); do arguments+=(--voter "v$index=127.0.0.1:210${index}0"); done
  [ -z "${2:-}" ] || arguments+=(--edge v4=127.0.0.1:21040)
  weir-server init --dir "$WORK/cluster" --data-directory data "${arguments[@]}" >/dev/null || fail_setup "init failed"
  for index in $(seq "$1"); do sed -i "1i runtime_directory = 'runtime'" "$(get_config "$index")"; start_nodes "$index"; done
  { wait_until 60 create_token && wait_until 30 weir admin repo create game; } || fail_setup "no cluster: $(tail -3 "$WORK/v1.log")"
  { git init -q -b main "$WORK/source" && cd "$WORK/source" && push_commit 1 first; } || fail_setup "the first push failed"
  for index in $(seq "$1"); do wait_until 30 read_main "$index" || fail_setup "v$index does not serve"; done
  sleep 3
}

start_cluster 1
stop_nodes 1
sed -i "1i retention = '4s'" "$(get_config 1)"
start_nodes 1
wait_until 30 read_main 1 || fail_setup "no restart"
remote=$(get_remote 1)
git push -q "$remote" main:next main:other || fail_setup "no branches"
timeout 3 weir watch --url "$remote" --position-file "$WORK/position" HEAD
[ -s "$WORK/position" ] || fail_setup "no position"
weir admin repo set-default-branch game next >/dev/null || fail_setup "no new default branch"
git commit -q --allow-empty -m second
is_control && branch=other || branch=main
git push -q "$remote" "HEAD:$branch" || fail_setup "no push"
sleep 25
git push -q "$remote" HEAD:next || fail_setup "no push"
timeout 10 weir watch --url "$remote" --position-file "$WORK/position" --count 1 HEAD
[ $? != 5 ] || report_wrong "the watch of HEAD exits with 5, although no update of a default branch has expired"
