#!/usr/bin/env bash
# Collection never drops good bytes for a damaged copy: "A second copy of a live chunk is deleted only
#   after the first has been read" (docs/internals/maintenance.md).
# Trigger: two pushes overlap, and their large files share chunks, so each of those chunks is stored twice. The later copy
#   of one chunk is damaged on every voter (VOTER_COUNT=1 makes that one flipped bit). A new version of that file is pushed
#   to main with all of its bytes, and is acknowledged. The other file's branch is deleted, and expires.
# Expected: an intact copy of the chunk stays, since main needs it.
# Failure: garbage collection deletes the intact copy without reading the one that it keeps. The acknowledged file is lost.
# CONTROL=1 makes the first two pushes one after the other. The same chunk is damaged.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster ${VOTER_COUNT:-3} 0 "retention = '8s'"
push_files_and_damage_shared_chunk $([ $CONTROL = 1 ] && echo sequential || echo concurrent)

echo "a new version" >>level.bin
git commit -qam "edit level.bin"
git push -q $REMOTE main
push_status=$?
copy_count=$(python3 $HELPERS/shared_chunk.py count $WORK)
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
has_no_intact_copy() { [ $(python3 $HELPERS/shared_chunk.py count $WORK) = 0 ]; }
! wait_until 15 has_no_intact_copy ||
  report_wrong "the last push exited with $push_status, and $copy_count segment files had the intact chunk of main's level.bin; after garbage collection none has"
echo "an intact copy of the chunk is kept"
