#!/usr/bin/env bash
# Trigger: `weir adopt` and `weir adopt --undo` in a clone whose own configuration has gc.pruneExpire.
# Expected: the value stays. The defect: it is replaced by "never", and --undo does not restore it.
# CONTROL=1 sets the value after `weir adopt`.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
git clone -q --filter=blob:none "$REMOTE" clone && cd clone || fail_setup clone
git config gc.pruneExpire 1.week.ago
weir adopt >/dev/null || fail_setup adopt
[ "$CONTROL" != 1 ] || git config gc.pruneExpire 1.week.ago
weir status >/dev/null && weir adopt --undo >/dev/null || fail_setup undo
value=$(git config gc.pruneExpire)
[ "$value" = 1.week.ago ] || report_wrong "gc.pruneExpire is '$value'"
