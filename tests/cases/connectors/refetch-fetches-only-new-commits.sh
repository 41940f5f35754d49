#!/usr/bin/env bash
# Promise: a Git command in a workspace has Git's result.
# Trigger: the user removes the filter and runs `git fetch --refetch`, after somebody has pushed to each fetched branch.
# Expected: every blob of the history is present afterwards, as in a plain partial clone, or the fetch fails.
# Failure: the helper sends haves and fetches only the new commit. Git exits with 0, and the older blobs stay absent.
# CONTROL=1 omits the other user's push.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
for version in 1 2 3 4 5; do commit_file file "version $version"; done
git push -q $REMOTE main && weir clone -q $REMOTE $WORK/workspace || fail_setup clone
is_control || {
  commit_file other 1
  git push -q $REMOTE main
} || fail_setup "second push"
cd $WORK/workspace || exit 2
count_absent_objects() { git rev-list --all --objects --missing=print | grep -c '^?'; }
(($(count_absent_objects) > 0)) || fail_setup "the clone is not partial"
git config --unset remote.origin.partialclonefilter
git -c maintenance.auto=false fetch -q --refetch || exit 0
absent_count=$(count_absent_objects)
((absent_count == 0)) || report_wrong "git fetch --refetch without a filter exited with 0, and $absent_count blobs are absent"
