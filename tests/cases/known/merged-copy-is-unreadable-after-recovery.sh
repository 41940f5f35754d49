#!/bin/bash
# Trigger: voter1 has a push's log entry, but cannot write its segment, and stops. The others merge that segment. voter3 is then lost,
#   voter1 is recovered, and voter2 is added with its intact disk (step 4 of "A lost quorum").
# Expected: the push is in the recovered log and its bytes are on voter2, so it can be cloned.
# Failure: the bytes are in a file that no catalog names, and the clone fails.
# Control: no merge happens.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
git config --global core.compression 0
start_cluster 3 0 "retention = '20s'"
commit_file a first
git push -q $REMOTE main || fail_setup "no push"
wait_for_replication
segment_directory=$(echo $WORK/voter1/repositories/*/segments)
mv $segment_directory $segment_directory.offline
list_segments() { find $WORK/voter2/repositories -name '*.segment' "$@"; }
push_random_file() {
  head -c 2M /dev/urandom >$1
  git add $1
  git commit -qm $1
  push_commit ${URL[voter2]} HEAD:refs/heads/$2 || fail_setup "no push: $(cat $WORK/push.log)"
}
push_random_file art.psd main
acknowledged=$(git rev-parse HEAD)
segment=$(list_segments -size +1M)
weir admin repo create later >/dev/null || fail_setup "voter1 has not applied the push"
stop_node voter1
mv $segment_directory.offline $segment_directory
wait_until 30 read_ref ${URL[voter2]} main
if ! is_control; then
  for index in $(seq 11); do push_random_file other$index other; done
  wait_until 90 test ! -e "$segment" || fail_setup "no merge replaced the segment"
fi
kill_process voter2 voter3
recover_voter voter1 || report_right "recover refused: $(cat $WORK/recover.log)"
start_node voter1
rm -r $WORK/voter2/etcd
start_node voter2
sleep 5
timeout 60 weir admin member add ${URL[voter2]} 2>&1 | tail -1
clone_repository() {
  rm -rf $WORK/clone
  timeout 30 git clone -q $REMOTE $WORK/clone 2>$WORK/clone.log && cmp art.psd $WORK/clone/art.psd
}
wait_until 20 clone_repository && report_right "the push can be cloned"
copy_count=$(python3 -c 'import sys
sample = open("art.psd", "rb").read()[1000:1064]
print(sum(sample in open(path, "rb").read() for path in sys.argv[1:]))' $(list_segments))
report_wrong "main is $(read_ref $WEIR_URL main | cut -c1-8) (acknowledged: ${acknowledged:0:8}), $copy_count file(s) of voter2 have its bytes, and the clone fails: $(head -1 $WORK/clone.log)"
