#!/usr/bin/env bash
# Promise: a voter with an old disk never forms a quorum that lacks an acknowledged push.
# Trigger: one follower's weir-server is paused, but not its etcd, and the other follower is cut off. A copy of the paused voter's
#   files is taken, and 2 s later a push creates a tag. The voter is killed, its files are overwritten in place by the copy,
#   and it starts again while the leader is down.
# Expected: the push is not acknowledged, or the two followers wait for the leader. All voters then list the same refs.
# Failure: they form a quorum, and the acknowledged tag is gone, also after the leader returns.
# CONTROL=1: weir-server is not paused after the copy.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file first 100
git push -q $REMOTE main && wait_until 20 is_healthy || fail_setup "the first push failed"
leader=$(get_leader)
followers=($(printf '%s\n' voter1 voter2 voter3 | grep -v $leader))
restored=${followers[0]} lagging=${followers[1]}
data=$WORK/cluster/$restored/data
sleep 1
partition_node $lagging
kill -STOP ${PID[$restored]}
sleep .5
cp -a $data $WORK/image
is_control && kill -CONT ${PID[$restored]}
sleep 2
is_acknowledged=1
timeout 30 git push -q ${URL[$leader]}/game.git main:refs/tags/release || {
  is_control && fail_setup "the push of the tag failed"
  echo "the push was not acknowledged"
  is_acknowledged=0
}
sleep 1
kill_process $restored $leader
(
  cd $data || exit 2
  find . -type f | while read -r path; do [ -e $WORK/image/$path ] || rm $path; done
)
cp -r $WORK/image/. $data
restore_network $lagging
start_node $restored
wait_until 20 git push -q ${URL[$lagging]}/game.git main:refs/tags/later
start_node $leader
wait_until 60 is_ready $restored || fail_setup "the cluster did not return"
wait_until 15 is_ready $leader
for name in voter1 voter2 voter3; do
  listing=$(git ls-remote ${URL[$name]}/game.git 2>/dev/null) || {
    echo "$name refuses ref reads"
    continue
  }
  grep -q "^$(git rev-parse main).refs/heads/main" <<<"$listing" || report_wrong "the acknowledged branch is absent on $name"
  listing=$(grep -v refs/tags/later <<<"$listing") # A failed push of that tag may still take effect.
  [ "$listing" = "${first_listing:=$listing}" ] || report_wrong "$name lists other refs than an earlier voter: $listing"
  grep -q refs/tags/release <<<"$listing" || lacking+=" $name"
done
[ -n "${first_listing:-}" ] || report_wrong "every voter refuses ref reads"
((!is_acknowledged)) || [ -z "${lacking:-}" ] || report_wrong "the acknowledged tag is absent on$lacking"
