#!/usr/bin/env bash
# Promise: after expiry, a command that needs an absent blob exits with 5 and lists the paths.
# Trigger: "weir push" of a branch whose base has expired and has a file outside the profile. The control keeps the base's branch.
# Expected: exit code 5, with the path art/base.txt.
# Failure: exit code 3 ("conflict"), and a message with only the ids of a tree and a blob.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1 --retention 4s
mkdir source/src source/art
echo 1 >source/src/a.c
echo 1 >source/art/a.png
commit_source first
push_source
git -C source switch -qc base
echo base >source/art/base.txt
commit_source base
push_source base
echo src >sparse-file
weir -q clone "$REMOTE" game --sparse-file sparse-file --branch base || fail_setup clone
cd game || exit 2
git switch -qc topic
echo 2 >src/a.c
git commit -qam edit
[ "$CONTROL" = 1 ] || push_source :base
for _ in $(seq 14); do
  sleep 1
  weir -q admin gc game >/dev/null || fail_setup gc
done
output=$(weir push 2>&1)
status=$?
[ $status = 0 ] || { [ $status = 5 ] && grep -q art/base.txt <<<"$output"; } || report_wrong "weir push exited with $status: $output"
