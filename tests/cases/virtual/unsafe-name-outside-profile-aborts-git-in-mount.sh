#!/bin/bash
# Promise: every weir command and stock Git work in a mount, and a sync follows the rules of a real checkout.
# Trigger: an administrator pushes a commit with the path out/.git/file, and a mount with the profile "in" syncs.
# Expected: `weir verify`, `git stash` and `git checkout` work, as with real files and as in release 0.3.0.
# Failure: the sync exits with 0 and keeps a full index. `weir verify` exits with 2, and Git aborts and leaves index.lock.
# CONTROL=1 names the directory out/git.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
make_tree() { printf '040000 tree %s\t%s\n' "$@" | git -C source mktree; }
start_dev_cluster 1
mkdir source/in && echo 1 >source/in/file && commit_all source first
git -C source push -q "$REMOTE" main || fail_setup push
echo in >directories
weir -q clone --virtual --sparse-file directories "$REMOTE" workspace || fail_setup clone
tree=$(git -C source rev-parse HEAD:in)
name=.git
[ "$CONTROL" = 0 ] || name=git
commit=$(git -C source commit-tree -m import -p HEAD "$(make_tree "$tree" in "$(make_tree "$tree" "$name")" out)")
git -C source push -q "$REMOTE" "$commit:refs/heads/main" 2>/dev/null || fail_setup "second push"
output=$(weir -C workspace sync 2>&1) || report_wrong "the sync exited with $?: $output"
failures=
output=$(weir -C workspace verify 2>&1) || failures+="weir verify exited with $?: $output; "
echo edit >>workspace/in/file
output=$(git -C workspace stash -q 2>&1) || failures+="git stash exited with $?: $output; "
output=$(git -C workspace checkout -q -b topic HEAD~ 2>&1) || failures+="git checkout exited with $?: ${output%%$'\n'*}"
[ -z "$failures" ] || report_wrong "$failures"
exit 0
