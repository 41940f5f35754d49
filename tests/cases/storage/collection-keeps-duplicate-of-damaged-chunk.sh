#!/usr/bin/env bash
# Collection never drops good bytes for a damaged copy: "A second copy of a live chunk is deleted only
#   after the first has been read" (docs/internals/maintenance.md).
# Trigger: two pushes overlap, and their large files share chunks, so each of those chunks is stored twice. The later copy
#   of one chunk is damaged. No push repairs it. The other file's branch is deleted, and expires.
# Expected: the intact copy of the chunk stays, and main can be cloned.
# CONTROL=1 reads main before the deletion, which repairs the damaged copy from the other.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0 "retention = '8s'"
push_files_and_damage_shared_chunk concurrent
[ $CONTROL = 0 ] || git clone -q --bare --single-branch $REMOTE $WORK/early || fail_setup "early clone"
git push -q $REMOTE :other || fail_setup "deletion of other"
is_other_expired() {
  git init -q --bare $WORK/probe
  git -C $WORK/probe fetch -q $REMOTE $(git rev-parse other) 2>&1 | grep -q expired
  local status=$?
  rm -rf $WORK/probe
  return $status
}
sleep 9
wait_until 60 is_other_expired || fail_setup "the branch did not expire"
weir admin gc game >/dev/null || fail_setup "gc"
git clone -q --bare $REMOTE $WORK/clone 2>$WORK/clone.log ||
  report_wrong "after garbage collection, main cannot be cloned: $(head -c 400 $WORK/clone.log | tr '\n' ' ')"
echo "main is intact"
