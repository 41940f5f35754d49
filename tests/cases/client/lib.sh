# shellcheck disable=SC2034 # The cases use the variables.
# Shared by the scripts in this directory. Needs weir, git-remote-weir and weir-server on PATH.
# BASE_PORT is optional, and TMPDIR is honoured. CONTROL=1 leaves out the trigger of a script.
# Exit codes: 0 if Weir is right, 1 if it is wrong, 2 if the set-up failed.
set -u
CONTROL=${CONTROL:-0}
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
CLUSTER_PID=
MOUNT_POINTS=()

clean_up() {
  cd / || exit 2
  timeout 5 weir daemon stop
  stop_cluster
  for mount_point in "${MOUNT_POINTS[@]}"; do umount -l "$mount_point"; done
  rm -rf "$WORK_DIRECTORY" || {
    sleep 6
    rm -rf "$WORK_DIRECTORY"
  }
} >/dev/null 2>&1
trap clean_up EXIT

fail_setup() {
  echo "SETUP: $*"
  exit 2
}
report_wrong() {
  echo "WRONG: $*" | tr '\n' ' '
  echo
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

start_cluster() { # start_cluster [OPTION]...: one voter with no tokens. Sets WEIR_URL and REPOSITORY_URL.
  export WEIR_URL=http://127.0.0.1:${BASE_PORT:-16100}
  REPOSITORY_URL=$WEIR_URL/game.git
  weir-server dev-cluster --dir "$WORK_DIRECTORY/cluster" --voters 1 --no-auth --repo game \
    --base-port "${BASE_PORT:-16100}" "$@" >"$WORK_DIRECTORY/cluster.log" 2>&1 &
  CLUSTER_PID=$!
  wait_until 60 grep -q 'is ready' "$WORK_DIRECTORY/cluster.log" || fail_setup "$(cat "$WORK_DIRECTORY/cluster.log")"
}

stop_cluster() {
  [ -z "$CLUSTER_PID" ] || {
    kill "$CLUSTER_PID"
    wait "$CLUSTER_PID"
  }
  CLUSTER_PID=
}

commit_source() { # commit_source MESSAGE: commits every file of the repository "source".
  git -C "$WORK_DIRECTORY/source" add -A && git -C "$WORK_DIRECTORY/source" commit -qm "$1" || fail_setup "commit $1"
}

push_source() { # push_source [REFSPEC]...: the default is main.
  git -C "$WORK_DIRECTORY/source" push -q "$REPOSITORY_URL" "${@:-main}" || fail_setup "push $*"
}

wait_for_maintenance() { # wait_for_maintenance WORKSPACE: waits for its detached maintenance process.
  [ ! -e "$1/.git/weir/maintenance-runs" ] || flock -w 60 "$1/.git/weir/maintenance-runs" true || fail_setup "maintenance did not end in 60 s"
}

run_until_system_call() { # run_until_system_call PATH SYSTEM_CALLS COMMAND...: SIGKILL at the first such call on PATH.
  local path=$1 system_calls=$2
  shift 2
  (
    strace -f -qq -o /dev/null -P "$path" -e trace="$system_calls" -e inject="$system_calls":signal=KILL "$@"
    exit $?
  ) >/dev/null 2>&1
  [ $? = 137 ] || fail_setup "'$*' was not killed at $system_calls of $path"
}

mount_file_system() { # mount_file_system DIRECTORY SIZE: a new ext4 file system. Needs root.
  mkdir "$1" && truncate -s "$2" "$1.image" && mkfs.ext4 -q -m 0 -b 4096 -N 40000 "$1.image" && mount -o loop "$1.image" "$1" || fail_setup "mount $1"
  MOUNT_POINTS+=("$(realpath "$1")")
}

git init -q source
