#!/bin/bash
# Promise: `sync --force` ends at the server's commit whatever the last job left, and resets permissions, in submodules too.
# Trigger: a job of a user other than root leaves a submodule's own directory read-only (`chmod -R a-w`, or MODE=000).
# Expected: repaired, like any other directory. Actual: each forced sync exits with 9. With MODE=000, so does `weir status`.
# CONTROL=1 changes a plain directory, and one inside the submodule. Root runs weir without the capabilities that override permissions.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
run_unprivileged() {
  if [ "$(id -u)" = 0 ]; then setpriv --bounding-set -dac_override,-dac_read_search "$@"; else "$@"; fi
}
git config --global protocol.file.allow always
start_dev_cluster 1
git init -q library
mkdir library/inner source/plain
echo 1 | tee library/file library/inner/file source/plain/file >/dev/null
git -C library add .
git -C library commit -qm first
git -C source submodule -q add "$WORK/library" library || fail_setup "submodule add"
commit_source first
push_source
weir -q clone --recurse-submodules "$REMOTE" workspace || fail_setup clone
echo 2 | tee library/file library/inner/file source/plain/file >/dev/null
git -C library commit -qam second
git -C source/library pull -q
commit_source second
push_source
cd workspace || fail_setup cd
if [ "$CONTROL" = 0 ]; then chmod -R "${MODE:-a-w}" library; else chmod -R "${MODE:-a-w}" plain library/inner; fi
for _ in 1 2; do
  output=$(run_unprivileged weir -q sync --force --clean --clean-ignored --recurse-submodules main 2>&1)
  status=$?
done
chmod -R u+rwX .
[ "$status" = 0 ] || report_wrong "the repeated forced sync exited with $status: $output"
[ "$(cat library/file)" = 2 ] || report_wrong "library/file is stale"
