#!/usr/bin/env bash
# A lost object fails only the requests that need it, and a push is refused only for a blob that the cluster has lost.
# Trigger: a blob is stored twice, with different compression, because a push sent it again as a delta base. One bit of
#   the first copy flips on the only voter, and the scrubber finds it. Stock Git then pushes a rename of the file.
# Expected: the push is accepted, since every read of the blob succeeds from the intact copy.
# Failure: it is refused with "the cluster has lost blob".
# CONTROL=1 flips no bit.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0 "storage.scrub_interval = '2s'"
commit_random_file level.bin 20000
cp level.bin $WORK/old
for index in 1 2; do commit_random_file padding$index 3000000; done
commit_random_file level.bin 20000
git push -q $REMOTE main || fail_setup "first push"
cp $WORK/old level.bin
git commit -qam "restore level.bin"
truncate -s 19000 level.bin
git commit -qam "shorten level.bin"
git revert --no-edit HEAD >/dev/null
git -c core.compression=6 push -q $REMOTE main || fail_setup "second push"
if [ $CONTROL = 0 ]; then
  python3 - $WORK <<'END' || fail_setup "the blob is not stored twice"
import glob, os, sys
needle = open(sys.argv[1] + "/old", "rb").read()[1000:1032]
paths = [path for path in glob.glob(sys.argv[1] + "/voter1/repositories/*/segments/*.segment") if needle in open(path, "rb").read()]
assert len(paths) == 2, paths
with open(max(paths, key=os.path.getsize), "r+b") as file:
    file.seek(file.read().index(needle)); file.write(bytes([needle[0] ^ 16]))
END
  has_known_damage() { ! is_healthy; }
  wait_until 20 has_known_damage || exit 0 # The scrubber has repaired the copy.
fi
git clone -q $REMOTE $WORK/clone && cmp $WORK/clone/level.bin $WORK/old || fail_setup "the blob is not served"
git mv level.bin renamed.bin && git commit -qm rename
git push -q $REMOTE main 2>$WORK/push.log || report_wrong "a clone gets the blob, but: $(grep -m1 -o 'the cluster has lost.*' $WORK/push.log || cat $WORK/push.log)"
