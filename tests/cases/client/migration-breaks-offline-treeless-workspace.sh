#!/usr/bin/env bash
# Trigger: a workspace with a profile and --filter tree:0 has the settings of 0.3.0. Offline, `weir status --offline` updates its settings.
# Expected: `git commit` of the staged change works, as before that command.
# The defect: index.sparse is removed although the trees outside the profile are absent. Each Git command that reads the index exits with 128.
# CONTROL=1 leaves out `weir status`.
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
git config advice.sparseIndexExpanded false # As 0.3.0 wrote it.
echo edit >in/file
git add in/file || fail_setup add
stop_dev_cluster
git status -s >/dev/null || fail_setup "git status before the migration"
[ "$CONTROL" = 1 ] || weir status --offline >/dev/null || fail_setup "weir status"
output=$(git commit -qm edit 2>&1) || report_wrong "git commit fails after the migration: $output"
