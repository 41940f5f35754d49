#!/usr/bin/env bash
# A lost object fails only the requests that need it, and not compaction.
# Trigger: one push restores an old version of a file and then shortens it, so Git sends the old blob again as a delta
#   base, and the new segment has a second, intact copy. Then one bit of the first copy flips on the only voter.
# Expected: the small segments of later pushes are merged. The blob may be served from its intact copy, or be reported as damaged.
# Failure: every merge reads the blob from the damaged segment, which is not one of its sources, and fails. Segments pile up.
# CONTROL=1 leaves out the push that restores the old version. The same bit flips.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0
commit_random_file level.bin 20000
cp level.bin $WORK/old
for index in 1 2; do commit_random_file padding$index 3000000; done
commit_random_file level.bin 20000
git push -q $REMOTE main || fail_setup "first push"
if [ $CONTROL = 0 ]; then
  cp $WORK/old level.bin
  git commit -qam "restore level.bin"
  truncate -s 19000 level.bin
  git commit -qam "shorten level.bin"
  git push -q $REMOTE main || fail_setup "second push"
fi
python3 - $WORK $CONTROL <<'END' || fail_setup "the segments do not have the expected copies of the blob"
import glob, os, sys
needle = open(sys.argv[1] + "/old", "rb").read()[1000:1032]
paths = [path for path in glob.glob(sys.argv[1] + "/voter1/repositories/*/segments/*.segment") if needle in open(path, "rb").read()]
assert len(paths) == (1 if sys.argv[2] == "1" else 2), paths
with open(max(paths, key=os.path.getsize), "r+b") as file:
    file.seek(file.read().index(needle)); file.write(bytes([needle[0] ^ 16]))
END
for index in $(seq 60); do
  commit_random_file file$index 30000
  git push -q $REMOTE main || fail_setup "push $index"
done
count_segments() { list_segment_ids voter1 | wc -l; }
is_compacted() { (($(count_segments) < 45)); }
wait_until 40 is_compacted ||
  report_wrong "$(count_segments) segments remain after 60 small pushes: $(grep -m1 -o 'compaction of game is postponed.*' $WORK/voter1.log)"
echo "$(count_segments) segments remain"
