#!/usr/bin/env bash
# An acknowledged push can be fetched, and deduplication never drops good bytes for a damaged copy.
# Trigger: two pushes overlap, and their large files share chunks, so each of those chunks is stored twice. The later copy
#   of one chunk is damaged on every voter (VOTER_COUNT=1 makes that one flipped bit). Then an artist pushes a new version of
#   the file, with all of its bytes.
# Expected: the push is refused, or its file can be fetched.
# Failure: the push is acknowledged, and no node can serve its file, although an intact copy of the chunk is stored.
# CONTROL=1 makes the first two pushes one after the other. The same chunk is damaged, and the third push repairs it.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster ${VOTER_COUNT:-3} 0
push_files_and_damage_shared_chunk $([ $CONTROL = 1 ] && echo sequential || echo concurrent)

echo "a new version" >>level.bin
git commit -qam "edit level.bin"
git push -q $REMOTE main || {
  echo "the push was refused"
  exit 0
}
blob=$(git rev-parse HEAD:level.bin)
for node in "${!URL[@]}"; do
  git init -q --bare $WORK/$node.git
  git -C $WORK/$node.git fetch -q ${URL[$node]}/game.git $blob 2>$WORK/fetch.log ||
    report_wrong "the push was acknowledged, but $node cannot serve its file; $(python3 $HELPERS/shared_chunk.py count $WORK) segment files have the intact chunk:" \
      "$(head -c 400 $WORK/fetch.log | tr '\n' ' ')"
done
echo "every node serves the pushed file"
