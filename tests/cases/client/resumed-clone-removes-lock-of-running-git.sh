#!/bin/bash
# Promise: stock Git works concurrently, and a lock file of Git fails a command after 3 s.
# Trigger: a clone fails in a submodule, so it stays resumable. Its user works in it, and repeats the clone
# while `git commit -a` runs a pre-commit hook that takes a few seconds.
# Expected: the clone waits, succeeds or exits with 3, and the commit has the edit and every other file.
# Failure: the clone removes the running Git's index.lock. Git commits an empty tree, which deletes every file.
# CONTROL=1 runs `weir sync --recurse-submodules` in place of the repeated clone.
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
CLUSTER_PID=

clean_up() {
  cd / || exit 2
  timeout 20 weir daemon stop
  stop_cluster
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
start_cluster() { # start_cluster VOTER_COUNT
  export WEIR_URL=http://127.0.0.1:$BASE_PORT
  REPOSITORY_URL=$WEIR_URL/game.git
  weir-server dev-cluster --dir "$WORK_DIRECTORY/cluster" --voters "$1" --no-auth --repo game \
    --base-port "$BASE_PORT" >"$WORK_DIRECTORY/cluster.log" 2>&1 &
  CLUSTER_PID=$!
  wait_until 90 grep -q 'is ready' "$WORK_DIRECTORY/cluster.log" || fail_setup "$(cat "$WORK_DIRECTORY/cluster.log")"
}
stop_cluster() {
  [ -z "$CLUSTER_PID" ] || { kill "$CLUSTER_PID" && wait "$CLUSTER_PID"; }
  CLUSTER_PID=
}
commit_all() { # commit_all DIRECTORY MESSAGE
  { git -C "$1" add -A && git -C "$1" commit -qm "$2"; } || fail_setup "commit $2 in $1"
}
start_cluster 1
git init -q library && echo 1 >library/file && commit_all library first
git init -q source && echo 1 >source/a && echo 2 >source/b
git config -f source/.gitmodules submodule.library.path library
git config -f source/.gitmodules submodule.library.url "$WEIR_URL/library.git"
git -C source add -A
git -C source update-index --add --cacheinfo "160000,$(git -C library rev-parse HEAD),library"
{ git -C source commit -qm first && git -C source push -q "$REPOSITORY_URL" main; } || fail_setup push
weir -q clone --recurse-submodules "$REPOSITORY_URL" workspace 2>clone.log && fail_setup "the first clone succeeded"
[ -f workspace/a ] || fail_setup "$(cat clone.log)"
{ weir admin repo create library >/dev/null && git -C library push -q "$WEIR_URL/library.git" main; } || fail_setup library
mkdir -p workspace/.git/hooks
cat >workspace/.git/hooks/pre-commit <<HOOK
#!/bin/sh
touch "$WORK_DIRECTORY/hook-started"
for _ in \$(seq 600); do [ -e "$WORK_DIRECTORY/hook-may-end" ] || sleep .1; done
HOOK
chmod +x workspace/.git/hooks/pre-commit
echo edit >workspace/a
git -C workspace commit -qam edit >commit.log 2>&1 &
commit_pid=$!
wait_until 30 test -e hook-started || fail_setup "the hook did not start"
if [ "$CONTROL" = 1 ]; then
  weir -q -C workspace sync --recurse-submodules >/dev/null 2>&1
else
  weir -q clone --recurse-submodules "$REPOSITORY_URL" workspace
fi
clone_status=$?
touch hook-may-end
wait "$commit_pid"
commit_status=$?
changes=$(git -C workspace diff --name-status origin/main HEAD)
[[ $commit_status = 0 && $changes = $'M\ta' ]] ||
  report_wrong "weir exited with $clone_status and git commit with $commit_status; the commit has: $changes; $(cat commit.log)"
exit 0
