#!/bin/bash
# Promise: a profile that leaves out a directory past the limits for trees still works, also in a workspace of an earlier release.
# Trigger: the first command after the upgrade runs in a linked worktree whose HEAD lacks that directory.
# Expected: `git status` works in the main worktree. Failure: the shared index.sparse is removed, and Git expands 2^40 paths until memory is exhausted.
# CONTROL=1 runs the first command in the main worktree.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
make_tree() { printf '040000 tree %s\t%s\n' "$@" | git -C source mktree; }
mkdir source/in
echo 1 >source/in/file
commit_source first
tree=$(git -C source rev-parse HEAD:in)
large_tree=$tree
for _ in $(seq 40); do large_tree=$(make_tree "$large_tree" a "$large_tree" b); done
push_source "$(git -C source commit-tree -m large -p HEAD "$(make_tree "$tree" in "$large_tree" out)"):refs/heads/main"
echo in >directories
weir -q clone --sparse-file directories "$REMOTE" workspace || fail_setup clone
git -C workspace worktree add -q --detach ../linked HEAD~ || fail_setup worktree
git -C workspace config advice.sparseIndexExpanded false # As release 0.3.0 does.
directory=linked
[ "$CONTROL" = 0 ] || directory=workspace
weir -C $directory status >/dev/null || fail_setup status
output=$(ulimit -v 300000 && timeout 30 git -C workspace status -s 2>&1) || report_wrong "git status exited with $?: $output"
