#!/usr/bin/env bash
# Trigger: a workspace with a profile and --filter tree:0 has the settings of 0.3.0, and a local branch with a commit on an older main.
# Expected: after the fetch and `weir hydrate`, the branch can be checked out offline.
# The defect: hydrate skips a local root tree, so the trees outside the profile that the full index needs are absent. The sync exits with 6.
# CONTROL=1 omits the setting that marks a workspace of 0.3.0.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
mkdir -p source/in source/out/deep
echo 1 >source/in/file
echo 2 >source/out/deep/file
commit_source first
push_source
echo in >directories
GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=index.sparse GIT_CONFIG_VALUE_0=true \
  weir clone -q "$REMOTE" workspace --filter tree:0 --sparse-file directories || fail_setup clone
cd workspace || exit 2
git switch -qc topic && echo edit >in/file && git commit -qam edit && git switch -q main || fail_setup commit
echo 3 >../source/out/deep/file
commit_source second
push_source
weir sync -q || fail_setup sync
[ "$CONTROL" = 1 ] || git config advice.sparseIndexExpanded false # As 0.3.0 wrote it.
weir fetch -q && weir hydrate -q || fail_setup hydrate
stop_dev_cluster
output=$(weir sync --no-fetch topic 2>&1) || report_wrong "offline, weir sync exits with $?: $output"
