#!/usr/bin/env bash
# Promise: stock Git works as in any shallow clone; a shallow clone may be adopted.
# Trigger: a shallow workspace without a filter ("weir clone --depth 1 --filter none", or with ORIGIN=adopt a "git clone --depth 1" that
#          was adopted and synced), then "git fetch --unshallow" and "git gc --prune=now". The control deepens with "weir fetch".
# Expected: the history stays, as in a shallow clone by stock Git.
# Failure: Git stores the older commits outside the promisor packs and below promisor commits, so "git gc" deletes them.
#         "weir verify" exits with 8, and "git log --raw" fails offline.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
for index in $(seq 5); do
  echo "$index" >source/file
  commit_source "$index"
done
push_source
if [ "${ORIGIN:-clone}" = adopt ]; then
  git clone -q --depth 1 "$REMOTE" game && weir -q -C game adopt || fail_setup adopt
else
  weir -q clone "$REMOTE" game --depth 1 --filter none || fail_setup clone
fi
echo 6 >source/file
commit_source 6
push_source
cd game || exit 2
weir -q sync || fail_setup sync
if [ "$CONTROL" = 1 ]; then program=weir; else program=git; fi
$program fetch -q --unshallow && [ "$(git rev-list --count HEAD)" = 6 ] || fail_setup unshallow
gc_output=$(git gc -q --prune=now 2>&1)
verify_output=$(weir verify 2>&1)
verify_status=$?
stop_dev_cluster
commit_count=$(git log --raw --oneline 2>/dev/null | grep -c ^:)
[ $verify_status = 0 ] && [ "$commit_count" = 6 ] ||
  report_wrong "git log --raw shows $commit_count of 6 commits offline; weir verify exited with $verify_status: $verify_output; git gc printed: $gc_output"
