#!/usr/bin/env bash
# Promise: `git lfs unlock` shares the locks with no setup; a scope's locks cover only that branch.
# Needs Git LFS 3.3 or earlier, as in Debian 12, whose search by path has no `refspec`. Its unlock request does name the branch.
# Trigger: alice locks art.bin on main and on release/1, which has a lock-scope, and runs `git lfs unlock art.bin` on release/1.
# Expected: the lock of release/1 is released, or the command fails. The lock of main stays.
# Failure: the command succeeds and releases the lock of main. bob then pushes an edit of art.bin to main, over alice's open edit.
# CONTROL=1 unlocks by the id that `git lfs locks` shows on release/1.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
commit_file art.bin original
git branch release/1
git push -q $REMOTE main release/1 && weir admin rule set game lock-scope 'release/*' >/dev/null || fail_setup push
git clone -q ${REMOTE/\/\//\/\/alice:x@} $WORK/main && git clone -q -b release/1 ${REMOTE/\/\//\/\/alice:x@} $WORK/release || fail_setup clone
git -C $WORK/main lfs lock art.bin >/dev/null && git -C $WORK/release lfs lock art.bin >/dev/null || fail_setup "git lfs lock"
echo "edit by alice" >$WORK/main/art.bin
push_as_bob() { git -C $WORK/source -c http.extraHeader="Authorization: Basic $(printf bob:x | base64)" push -q $REMOTE main 2>/dev/null; }
commit_file art.bin "edit by bob"
push_as_bob && fail_setup "the lock of main has no effect"
cd $WORK/release || exit 2
is_control && target=--id=$(git lfs locks | sed 's/.*ID://') || target=art.bin
output=$(git lfs unlock $target 2>&1)
! push_as_bob || report_wrong "'$output' on release/1 released the lock of main, and bob pushed art.bin; release/1 still has: $(git lfs locks)"
