#!/usr/bin/env bash
# Promise: stock Git works concurrently.
# Trigger: "git gc" replaces a pack while "weir verify" runs. strace delays each open of that pack by 3 s, as a large repository does.
#          The control runs no "git gc".
# Expected: exit code 0, since nothing is damaged.
# Failure: exit code 9 ("free disk space and repeat"): the check of the trailer opens the removed pack again by its path.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
for index in 1 2 3; do
  echo "$index" >source/file
  commit_source "$index"
done
push_source
weir -q clone "$REMOTE" game || fail_setup clone
cd game || exit 2
sleep 1
weir -q cat HEAD~1:file >/dev/null || fail_setup cat
pack_path=$(ls -t "$PWD"/.git/objects/pack/*.pack | head -1)
strace -f -b execve -qq -o ../trace -P "$pack_path" -e trace=openat -e inject=openat:delay_enter=3s weir verify >../output 2>&1 &
verify_pid=$!
wait_until 30 grep -q DELAYED ../trace || fail_setup "weir verify did not open $pack_path"
[ "$CONTROL" = 1 ] || git gc -q || fail_setup gc
wait $verify_pid || report_wrong "weir verify exited with $?: $(cat ../output)"
