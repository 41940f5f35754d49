#!/bin/bash
# Promise: "If a submodule on the workspace's cluster cannot be fetched, the other nodes are tried."
# Trigger: with clone.filterSubmodules, the URL's voter is killed, and a sync needs a submodule commit that is stored without its blobs.
# Expected: exit code 0. Failure: exit code 9 ("cannot write the files"), also with --force, although two of three voters serve.
# CONTROL=1 leaves out clone.filterSubmodules. UNFORCED=1 leaves out --force.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 3
git init -q library
git -C source config -f .gitmodules submodule.library.path library
git -C source config -f .gitmodules submodule.library.url "$REMOTE"
git -C source add .gitmodules
for version in 1 2; do
  echo "version $version" >library/file
  git -C library add file && git -C library commit -qm "$version" || fail_setup commit
  git -C source update-index --add --cacheinfo "160000,$(git -C library rev-parse HEAD),library"
  git -C source commit -qm "$version" || fail_setup commit
done
push_source
git -C library push -q "$REMOTE" main:library || fail_setup push
[ "$CONTROL" != 0 ] || git config --global clone.filterSubmodules true
weir -q clone --recurse-submodules "$REMOTE" workspace || fail_setup clone
kill -KILL "$(ss -ltnpH "sport = :$PORT" | grep -o 'pid=[0-9]*' | head -n 1 | cut -d= -f2)" || fail_setup kill
cd workspace || fail_setup cd
wait_until 20 weir fetch || fail_setup "no failover of the superproject"
options=(--force)
[ "${UNFORCED:-0}" = 0 ] || options=()
output=$(weir sync "${options[@]}" --recurse-submodules HEAD~ 2>&1) || report_wrong "the sync exited with $?: $output"
[ "$(cat library/file)" = "version 1" ] || report_wrong "library/file has another version"
