# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts here. Needs weir and weir-server on PATH. Uses ports BASE_PORT to BASE_PORT+99.
# Exit codes: 0 Weir is right, 1 it is wrong, 2 the set-up failed. CONTROL=1 omits the trigger.
set -u
CASES=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) PORT=${BASE_PORT:-26000}
WORK=$(mktemp -d)
cd "$WORK" || exit 2
mkdir -m 700 run home
export HOME=$WORK/home XDG_CACHE_HOME=$WORK/cache XDG_STATE_HOME=$WORK/state XDG_RUNTIME_DIR=$WORK/run GIT_TERMINAL_PROMPT=0
git config --global user.name t
git config --global user.email t@example.invalid
git config --global init.defaultBranch main
git config --global advice.detachedHead false
git config --global weir.retryTimeout 5s
declare -A PID URL
clean_up() {
  cd / || exit 2
  timeout 20 weir daemon stop
  for pid in "${PID[@]}"; do kill -9 -- -$pid; done
  awk -v prefix="$WORK/" 'index($2, prefix) == 1 {print $2}' /proc/self/mounts | sort -r | xargs -r -n 1 umount -l
  sleep .5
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
report_right() {
  echo "OK: $*"
  exit 0
}
is_control() { [ "${CONTROL:-0}" = 1 ]; }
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
  setsid "$@" >>"$WORK/$name.log" 2>&1 &
  PID[$name]=$!
  disown
}
is_group_gone() { ! ps -e -o pgid=,stat= | awk -v group="$1" '$1 == group && $2 !~ /^Z/' | grep -q .; }
kill_process() { # NAME...
  local name
  for name in "$@"; do kill -9 -- -${PID[$name]} 2>/dev/null; done
  for name in "$@"; do
    wait_until 10 is_group_gone ${PID[$name]}
    unset "PID[$name]"
  done
  sleep .3
}
stop_node() { # NAME...: SIGTERM, as for a planned shutdown.
  local name
  for name in "$@"; do kill ${PID[$name]}; done
  for name in "$@"; do wait_until 35 is_group_gone ${PID[$name]}; done
  kill_process "$@"
}
start_node() {
  local name
  for name in "$@"; do start_process $name "${SERVER_PROGRAM:-weir-server}" run --config "$WORK/$name.toml"; done
}

# configure_voter INDEX 'FOUNDER_INDEX...' [TOML_LINE]...: writes voterINDEX.toml.
configure_voter() {
  local index=$1 name=voter$1 founders='' founder
  for founder in $2; do
    founders+="{name = 'voter$founder', url = 'http://127.0.0.1:$((PORT + founder))', etcd_peer_url = 'http://127.0.0.1:$((PORT + 20 + founder))'},"
  done
  shift 2
  URL[$name]=http://127.0.0.1:$((PORT + index))
  printf '%s\n' "name = '$name'" "url = '${URL[$name]}'" "data_directory = '$name'" "runtime_directory = '$name.run'" "no_auth = true" \
    "voters = [$founders]" "etcd.client_port = $((PORT + 40 + index))" "etcd.peer_url = 'http://127.0.0.1:$((PORT + 20 + index))'" "$@" >"$WORK/$name.toml"
}
is_healthy() {
  weir admin --url "${1:-$WEIR_URL}" --json status | python3 -c 'import json, sys
sys.exit(any(n["state"] != "ready" or n.get("missing_bytes") for n in json.load(sys.stdin)["nodes"]))'
}
start_cluster() { # VOTER_COUNT [TOML_LINE]...: also creates the repository game.
  local voter_count=$1 index
  shift
  for index in $(seq $voter_count); do
    configure_voter $index "$(seq $voter_count)" "$@"
    start_node voter$index
  done
  create_repository
}
create_repository() {
  export WEIR_URL=${URL[voter1]}
  REMOTE=$WEIR_URL/game.git
  wait_until 60 is_healthy && weir admin repo create game >/dev/null || fail_setup "no cluster: $(tail -3 "$WORK/voter1.log")"
}
recover_voter() { weir-server recover --config "$WORK/$1.toml" --accept-data-loss >"$WORK/recover.log" 2>&1; }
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
restore_image() {
  rm -rf "${WORK:?}/$1" "$WORK/$1.run"
  cp -a "$WORK/$2" "$WORK/$1"
} # NAME IMAGE; a reboot also removes the runtime directory.
# load_release_data VERSION FUNCTION: fills $WORK with what FUNCTION left there under the programs of that release.
# scripts/record-release-data sets RECORDED_BIN, and the script then runs FUNCTION and writes the archive.
load_release_data() {
  local archive
  archive=$CASES/../../release_data/$1-$(basename "$0" .sh).tar.xz
  if [ -z "${RECORDED_BIN:-}" ]; then
    tar --extract --no-same-owner --directory "$WORK" --file "$archive" || fail_setup "cannot extract $archive"
    return
  fi
  PATH=$RECORDED_BIN:$PATH
  "$2"
  tar --create --xz --sparse --hole-detection=raw --numeric-owner --no-wildcards-match-slash --exclude='./*.log' --exclude='./*.toml' \
    --exclude=hooks --exclude=./home --exclude=./run --exclude=./state --exclude=./cache --directory "$WORK" --file "$archive" . || fail_setup "cannot write $archive"
  report_right "recorded $archive"
}
read_ref() {
  local output
  output=$(timeout 15 git ls-remote "$1/game.git" "$2" 2>/dev/null) && echo "${output%%$'\t'*}"
} # NODE_URL REF
commit_file() {
  mkdir -p "$(dirname "$1")"
  rm -f "$1"
  echo "$2" >"$1"
  git add "$1" && git commit -qm "$1: $2"
}                                                                               # PATH CONTENT
push_commit() { timeout 20 git push -q "$1/game.git" "$2" 2>"$WORK/push.log"; } # NODE_URL REFSPEC

has_segment_object() { compgen -G "$WORK/store/objects/*.*"; }
is_evicted() { has_segment_object && [ -z "$(find "$WORK/voter1/repositories" -name '*.segment' -size +4M)" ]; }
start_evicted_project() { # One voter with a retention of 2 s, and a branch art with a file that only the object store has.
  start_process store python3 "$CASES/mock_object_store.py" "$WORK/store" $((PORT + 99))
  echo secret >"$WORK/secret-key"
  start_cluster 1 "retention = '2s'" \
    "object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', access_key = 'key', secret_key_file = 'secret-key', cache_size = '2MiB', min_segment_size = '4MiB'}"
  wait_until 30 weir admin object-store enable --redundant || fail_setup "no object store"
  commit_file a first
  git checkout -qb art
  head -c 12M /dev/urandom >art.psd
  { git add art.psd && git commit -qm art && git push -q "$REMOTE" main art && wait_until 60 is_evicted; } || fail_setup "no eviction"
}
is_bucket_empty() { ! has_segment_object; }
delete_evicted_branch() { wait_until 20 push_commit "$WEIR_URL" :art && wait_until 90 is_bucket_empty; }

# start_relay LISTEN_PORT TARGET_PORT: a TCP proxy, see relay.py.
start_relay() {
  set_relay_target $2
  start_process relay python3 "$CASES/relay.py" $1 "$WORK"
  wait_until 10 test -e "$WORK/relay.ready" || fail_setup "no relay"
}
# Starts voter1 alone, behind proxies for its URL and its etcd peer URL. Clients can also reach it at DIRECT_URL.
start_proxied_voter() {
  DIRECT_URL=http://127.0.0.1:$((PORT + 11))
  PROXY_SETTINGS=("listen = '127.0.0.1:$((PORT + 11))'" "etcd.peer_listen_host = '127.0.0.2'")
  start_relay $((PORT + 1)) $((PORT + 11))
  start_process etcd-relay python3 "$CASES/relay.py" $((PORT + 21)) "$WORK" 127.0.0.2
  start_cluster 1 "${PROXY_SETTINGS[@]}"
}
set_relay_target() {
  echo "$1" >"$WORK/relay.new"
  mv "$WORK/relay.new" "$WORK/relay.target"
}

# clone_as IDENTITY [OPTION]...: creates the workspace $WORK/IDENTITY, in which weir and Git use that identity.
clone_as() {
  local identity=$1
  shift
  weir -q clone "http://$identity:unused@${REMOTE#http://}" "$WORK/$identity" "$@" 2>"$WORK/clone.log" || fail_setup "no clone: $(cat "$WORK/clone.log")"
  git -C "$WORK/$identity" config http.extraHeader "Authorization: Basic $(printf '%s' "$identity:unused" | base64)"
}
start_lock_project() { # A branch main with hero.psd, and workspaces of ada and bob.
  commit_file hero.psd v1
  git push -q $REMOTE main || fail_setup "no push"
  clone_as ada
  clone_as bob
  cd "$WORK/ada" || exit 2
}
is_locked() { weir -C "$WORK/ada" locks | grep -qF "$1"; }
git init -q source
cd source || exit 2
