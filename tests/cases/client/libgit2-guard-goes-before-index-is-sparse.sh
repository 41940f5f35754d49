#!/usr/bin/env bash
# Trigger: the user sets index.sparse=true in a workspace with a profile, and `git fetch` runs. Then libgit2 stages all changes.
# Expected: libgit2 refuses the workspace, or stages nothing.
# The defect: the fetch removes extensions.noop-v1 while the index is still full. libgit2 stages the deletion of every file outside the profile.
# CONTROL=1 does not set index.sparse.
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
weir clone -q "$REMOTE" workspace --sparse-file directories || fail_setup clone
cd workspace || exit 2
[ "$CONTROL" = 1 ] || git config index.sparse true
git show HEAD:out/file >/dev/null && git fetch -q || fail_setup fetch # libgit2 reads the blob, and cannot fetch it.
"$PYTHON" -c "import pygit2; index = pygit2.Repository(\".\").index; index.add_all(); index.write()" 2>/dev/null
staged=$(git diff --cached --name-status) || fail_setup diff
[ -z "$staged" ] || report_wrong "libgit2 opened the workspace and staged: $staged"
