#!/usr/bin/env bash
# Promise: an evicted blob can be fetched again; "weir verify" reports damage.
# Trigger: "weir sync" and then "weir evict" in a full clone that stock Git made. The control runs "weir adopt" first.
# Expected: "weir evict" refuses, or Git can still read every version.
# Failure: it deletes blobs although no remote is a promisor. "git show", "git checkout", "git fsck" and "git gc" fail, and "weir verify" exits with 0.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source 1
push_source
git clone -q "$REMOTE" game || fail_setup clone
cd game || exit 2
[ "$CONTROL" != 1 ] || weir -q adopt || fail_setup adopt
for index in 2 3; do
  echo "$index" >../source/file
  commit_source "$index"
  push_source
  weir -q sync || exit 0
done
weir -q evict
output=$(git show HEAD~1:file 2>&1)
[ "$output" = 2 ] && git fsck >/dev/null 2>&1 ||
  report_wrong "git show: $output; git gc: $(git gc -q 2>&1); weir verify: $(weir verify 2>&1)"
