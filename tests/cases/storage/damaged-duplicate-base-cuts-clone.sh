#!/usr/bin/env bash
# journal/bugs/duplicate-copies.md: a read that finds no intact copy of an entry uses a duplicate.
# Trigger: a blob is stored twice, with different compression, because a push sent it again as a delta base. One bit of
#   the second copy flips on the only voter. The first copy and the delta are intact.
# Expected: a clone succeeds: the delta applies to the intact copy.
# Failure: the pack ends early, because the delta is read only through the base in its own segment.
# CONTROL=1 flips a bit of the first copy in place of the second.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0
commit_random_file level.bin 20000
cp level.bin $WORK/old
for index in 1 2; do commit_random_file padding$index 3000000; done
commit_random_file level.bin 20000
git push -q $REMOTE main || fail_setup "first push"
cp $WORK/old level.bin
git commit -qam "restore level.bin"
truncate -s 19000 level.bin
git commit -qam "shorten level.bin"
git -c core.compression=6 push -q $REMOTE main || fail_setup "second push"
stop_node voter1
python3 - $WORK $CONTROL <<'END' || fail_setup "the blob is not stored twice"
import glob, os, sys
needle = open(sys.argv[1] + "/old", "rb").read()[1000:1032]
paths = [path for path in glob.glob(sys.argv[1] + "/voter1/repositories/*/segments/*.segment") if needle in open(path, "rb").read()]
assert len(paths) == 2, paths
with open((max if sys.argv[2] == "1" else min)(paths, key=os.path.getsize), "r+b") as file:
    file.seek(file.read().index(needle)); file.write(bytes([needle[0] ^ 16]))
END
start_node voter1
wait_until 20 is_ready voter1 || fail_setup "voter1 is not ready"
git clone -q $REMOTE $WORK/clone 2>$WORK/clone.log || report_wrong "the clone failed: $(head -1 $WORK/clone.log)"
