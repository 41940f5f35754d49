#!/usr/bin/env bash
# Promise: an object that each part of `combine:` keeps at some path is sent.
# Trigger: in a clone with combine:sparse:oid+tree:3, a fetch brings a commit that moves a directory from depth 4 to depth 1.
# Expected: the directory's tree is sent, as it is by Git's own server and in a new clone.
# Failure: the pass for the sparse part drops the tree as moved, so it is not sent.
# CONTROL=1 uses the filter tree:3 alone.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
commit_file patterns '/*'
commit_file a/b/c/d/file 1
git push -q $REMOTE main || fail_setup push
is_control && filter=tree:3 || filter=combine:sparse:oid=main:patterns+tree:3
git clone -q --no-checkout --filter=$filter $REMOTE $WORK/clone || fail_setup clone
git mv a/b/c/d d
git commit -qm move
git push -q $REMOTE main && git -C $WORK/clone fetch -q || fail_setup fetch
absent_ids=$(git -C $WORK/clone rev-list --objects --missing=print --no-walk origin/main | grep '^?') || exit 0
report_wrong "the fetch omitted $absent_ids; the tree of d is $(git rev-parse HEAD:d)"
