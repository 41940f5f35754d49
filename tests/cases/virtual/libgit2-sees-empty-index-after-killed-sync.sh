#!/usr/bin/env bash
# Promise: Git sees the true index or fails, and never an empty one. (Stock Git does fail here; libgit2 and dulwich do not.)
# Trigger: `weir sync` is killed between the switch of the files and the move of HEAD. `index` is then a symbolic link that gives EIO, and
#   libgit2 and dulwich take a file that they cannot stat for absent. A tool that is built on them commits one new file.
# Expected: the library fails, or the commit keeps the other files.
# Failure: the index has no entry, and the commit deletes every tracked file.
# CONTROL=1 does not kill the sync. GIT_CLIENTS is a prefix whose bin/python3 has pygit2.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
python=${GIT_CLIENTS:?}/bin/python3
export PYTHONDONTWRITEBYTECODE=1
"$python" -c 'import pygit2' || fail_setup "pygit2 is absent"
mkdir source/src
echo 1 >source/src/main.c
echo 1 >source/README
commit_and_push_source
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null || fail_setup clone
echo 2 >source/README
commit_and_push_source
timeout 60 weir -C game fetch >/dev/null || fail_setup fetch
hook=$(echo "$WORK"/.weir-*)/hooks/reference-transaction
# The hook only times the signal.
is_control || {
  printf '#!/bin/sh\n[ "$1" = committed ] && grep -q refs/heads/main && kill -KILL "$(cat %s)"\nexit 0\n' "$WORK/sync.pid" >"$hook"
  chmod +x "$hook"
}
{ timeout 60 bash -c 'echo $$ >sync.pid; exec weir -C game sync' >/dev/null; } 2>/dev/null
rm -f "$hook"
echo new >game/notes.txt
timeout 100 "$python" - <<'PYTHON' || {
import pygit2
repository = pygit2.Repository("game")
repository.index.add("notes.txt")
signature = repository.default_signature
repository.create_commit("HEAD", signature, signature, "Add notes", repository.index.write_tree(), [repository.head.target])
PYTHON
  echo "OK: libgit2 failed"
  exit 0
}
committed_paths=$(timeout 60 git -C game -c core.fsmonitor=false --git-dir="$(echo "$WORK"/.weir-*)" ls-tree -r --name-only HEAD | xargs)
[ "$committed_paths" = "README notes.txt src/main.c" ] || report_wrong "libgit2 saw an empty index, and its commit has only: $committed_paths"
echo "OK: the commit keeps the other files"
