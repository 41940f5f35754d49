#!/bin/bash
# Promise: `weir unlock` "also checks the workspace that took the lock, if that is one of your clones on this machine".
# Trigger: ada locks and edits a file in a submodule, as docs/users/locks.md advises, and unlocks it in a second clone.
#   LAYOUT=separate uses an adopted `git clone --separate-git-dir` instead, and LAYOUT=worktree a linked worktree.
# Expected: exit code 3, and the lock stays.
# Failure: the lock is released with no warning. The lock has the id of the Git directory, and the registry that of the file .git.
# CONTROL=1 locks in a plain clone.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
url=$(git config remote.origin.url)
workspace=$WORK/second
is_control && LAYOUT=plain
case ${LAYOUT:-submodule} in
  plain) weir -q clone "$url" "$workspace" ;;
  separate) git clone -q --separate-git-dir "$WORK/second.git" "$url" "$workspace" && weir -q -C "$workspace" adopt ;;
  worktree) weir -q clone "$url" "$WORK/base" && git -C "$WORK/base" worktree add -q "$workspace" ;;
  submodule) git init -q "$WORK/outer" && git -C "$WORK/outer" submodule -q add "$url" art && workspace=$WORK/outer/art && weir -q -C "$workspace" adopt ;;
esac >/dev/null || fail_setup "no second workspace"
weir -q -C "$workspace" lock hero.psd >/dev/null && echo edit >"$workspace/hero.psd" || fail_setup "no lock"
output=$(weir unlock hero.psd 2>&1)
exit_code=$?
[ $exit_code = 3 ] && is_locked hero.psd && report_right "the unlock was refused"
[ $exit_code = 0 ] || fail_setup "the unlock exited with $exit_code: $output"
report_wrong "the lock was released beside an edit in the ${LAYOUT:-submodule} that took it: $output"
