#!/bin/bash
# Promise: as in release 0.3.0, a profile that leaves out a directory that cannot be checked out still works.
# Trigger: an administrator pushes a commit with the path out/.git/file, and a workspace with the profile "in" syncs.
# Expected: exit code 0. Failure: "refusing to check out 'out/.git'", although no such file would be written. A clone fails alike.
# CONTROL=1 names the directory out/git.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
make_tree() { printf '040000 tree %s\t%s\n' "$@" | git -C source mktree; }
mkdir source/in
echo 1 >source/in/file
commit_source first
push_source
echo in >directories
weir -q clone --sparse-file directories "$REMOTE" workspace || fail_setup clone
tree=$(git -C source rev-parse HEAD:in)
name=.git
[ "$CONTROL" = 0 ] || name=git
push_source "$(git -C source commit-tree -m import -p HEAD "$(make_tree "$tree" in "$(make_tree "$tree" $name)" out)"):refs/heads/main"
output=$(weir -C workspace sync 2>&1) || report_wrong "the sync exited with $?: $output"
