#!/bin/bash
# Promise: a mount gives the true size of a file once the cluster has it.
# Trigger: a recovery loses the push that a mount has fetched. The mount syncs to it and lists a directory, and the commit is then pushed again.
# Expected: stat and reads give the file's size and bytes, or an error.
# Failure: stat gives the size 1, also after the blob is back.
# Control: the mount syncs only after the second push.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
git config --global weir.prefetchLimit 0
start_cluster 1 0
commit_file readme first
git push -q $REMOTE main
stop_node voter1
save_image voter1 image
start_node voter1
wait_until 30 is_healthy
weir -q clone --virtual $REMOTE $WORK/mount || fail_setup "no mount"
file=$WORK/mount/art/characters/hero.psd
mkdir -p art/characters
head -c 5000 /dev/urandom >art/characters/hero.psd
git add .
git commit -qm art
git push -q $REMOTE main
weir -q -C $WORK/mount fetch || fail_setup "no fetch"
stop_node voter1
restore_image voter1 image
recover_voter voter1 && start_node voter1 && wait_until 30 is_healthy || fail_setup "no recovery"
is_control || {
  weir -q -C $WORK/mount sync $(git rev-parse HEAD)
  ls -l $WORK/mount/art/characters
}
git push -q $REMOTE main || fail_setup "no second push"
weir -q -C $WORK/mount sync --force main
sleep 2
size=$(stat -c %s $file) || report_right "stat fails"
cat $file >$WORK/copy 2>$WORK/read.log
read_exit_code=$?
[ $size = 5000 ] && { ((read_exit_code != 0)) || cmp -s $WORK/copy art/characters/hero.psd; } && report_right "the size is 5000"
report_wrong "stat gives $size for 5000 bytes after the repair and a forced sync; cat exits with $read_exit_code after $(stat -c %s $WORK/copy) bytes $(cat $WORK/read.log)"
