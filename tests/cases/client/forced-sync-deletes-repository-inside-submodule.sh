#!/bin/bash
# Promise: "Only --clean deletes a nested repository. Without it, a .git directory that is in the way moves to
# weir-replaced-submodules in the Git directory, with a warning."
# Trigger: a repository with an unpushed commit is at library/tool, in a submodule whose next commit has a file there. VIRTUAL=1 uses a mount.
# Expected: the commit still exists after `weir sync --force`. Failure: the repository is deleted, with exit code 0 and no warning.
# CONTROL=1 puts the repository at the path of a new file of the superproject.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
commit_gitlink() {
  git -C source update-index --add --cacheinfo "160000,$(git -C library rev-parse HEAD),library"
  git -C source commit -qm library || fail_setup commit
  push_source
  git -C library push -q "$REMOTE" main:library || fail_setup push
}
git init -q library
git -C library commit -q --allow-empty -m first
git -C source config -f .gitmodules submodule.library.path library
git -C source config -f .gitmodules submodule.library.url "$REMOTE"
git -C source add .gitmodules
commit_gitlink
options=()
[ "${VIRTUAL:-0}" = 0 ] || options=(--virtual)
weir -q clone "${options[@]}" --recurse-submodules "$REMOTE" workspace || fail_setup clone
echo 1 | tee library/tool >source/tool
git -C library add tool && git -C library commit -qm second && git -C source add tool || fail_setup commit
commit_gitlink
nested=workspace/library/tool
[ "$CONTROL" = 0 ] || nested=workspace/tool
git init -q $nested && git -C $nested commit -q --allow-empty -m "Unpushed work" || fail_setup "nested repository"
commit=$(git -C $nested rev-parse HEAD)
output=$(cd workspace && weir sync --force --recurse-submodules 2>&1)
status=$?
find . -path "*/objects/${commit:0:2}/${commit:2}" | grep -q . ||
  report_wrong "the unpushed commit $commit of $nested exists nowhere after exit code $status: $output"
