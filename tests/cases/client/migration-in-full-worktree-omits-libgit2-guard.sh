#!/usr/bin/env bash
# Trigger: a workspace with a profile has the settings of 0.3.0, and a linked worktree of the whole tree, where the first new command runs.
# Expected: libgit2 refuses the main worktree, or stages nothing.
# The defect: the shared index.sparse goes, and extensions.noop-v1 is not set. libgit2 stages the deletion of every file outside the profile.
# CONTROL=1 runs that command in the main worktree.
PYTHON=${GIT_CLIENTS:?}/bin/python3
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
"$PYTHON" -c "import pygit2" || fail_setup "pygit2 is absent"
start_dev_cluster 1
mkdir -p source/in source/out
echo 1 >source/in/file
echo 2 >source/out/file
commit_source first
push_source
echo in >directories
GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=index.sparse GIT_CONFIG_VALUE_0=true \
  weir clone -q "$REMOTE" workspace --sparse-file directories || fail_setup clone
cd workspace || exit 2
git worktree add -q --detach ../linked && weir -C ../linked sync -q --full HEAD || fail_setup worktree
git config advice.sparseIndexExpanded false # As 0.3.0 wrote it.
git config --unset extensions.noop-v1
[ "$CONTROL" = 1 ] && directory=. || directory=../linked
weir -C "$directory" status >/dev/null && git status -s || fail_setup status
"$PYTHON" -c "import pygit2; index = pygit2.Repository(\".\").index; index.add_all(); index.write()" 2>/dev/null
staged=$(git diff --cached --name-status) || fail_setup diff
[ -z "$staged" ] || report_wrong "libgit2 opened the workspace and staged: $staged"
