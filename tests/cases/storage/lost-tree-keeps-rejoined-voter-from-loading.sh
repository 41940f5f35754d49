#!/usr/bin/env bash
# A lost object fails only the requests that need it. A voter with an empty disk rejoins by itself,
#   and "a voter that cannot get every entry of a segment stores the others" (docs/internals/storage.md).
# Trigger: one bit of a tree that only a side branch reaches is flipped on voter1 and voter2. voter3 starts with an empty disk.
# Expected: voter3 serves main, whose objects are all intact, as the other voters do.
# Failure: no peer sends the segment's tail, because one of its entries is damaged. voter3 serves no object of the repository,
#   copies none of its segments, and acknowledges no push, so pushes stop when one of the others is down.
# CONTROL=1 flips a bit of the side branch's blob in place of its tree.
# With FILE_SIZE=1000 a damaged blob has the same effect, because a voter asks for a segment of up to 1 MiB only as a whole.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 3 0
commit_random_file level.bin ${FILE_SIZE:-1500000}
git checkout -qb side
mkdir side
echo "content of the side branch's file" >side/only-on-the-side-branch
git add side
git commit -qm side
git checkout -q main
git repack -qadF
git push -q $REMOTE main side || fail_setup "push"
wait_until 20 is_healthy || fail_setup "the voters are not healthy"
stop_node voter3
rm -rf $WORK/voter3 $WORK/voter3.run
needle=$([ $CONTROL = 1 ] && echo "content of the side" || echo only-on-the-side-branch)
python3 - "$needle" $WORK/voter[12]/repositories/*/segments/*.segment <<'END' || fail_setup "the object is not in the segments"
import sys
for path in sys.argv[2:]:
    with open(path, "r+b") as file:
        file.seek(file.read().index(sys.argv[1].encode())); file.write(bytes([ord(sys.argv[1][0]) ^ 1]))
END
start_node voter3
clone_main() {
  rm -rf $WORK/clone
  git clone -q --single-branch ${URL[$1]}/game.git $WORK/clone 2>$WORK/clone.log || {
    sleep 1
    false
  }
}
wait_until 20 clone_main voter1 || fail_setup "voter1 cannot serve main: $(cat $WORK/clone.log)"
wait_until 30 git ls-remote ${URL[voter3]}/game.git || fail_setup "voter3 has not rejoined"
wait_until 45 clone_main voter3 && {
  echo "voter3 serves main"
  exit 0
}
stop_node voter2
commit_random_file next 100
timeout 60 git push -q $REMOTE main 2>$WORK/push.log
push_status=$?
report_wrong "45 s after it rejoined, voter3 cannot serve main: $(grep -m1 -o 'cannot load repository.*' $WORK/voter3.log | cut -c1-250);" \
  "with voter2 stopped, a push exits with $push_status"
