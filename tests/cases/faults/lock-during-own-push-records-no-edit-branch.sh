#!/bin/bash
# Promise: a lock is granted only if HEAD includes the version of each edit branch, also after an unlock.
# Trigger: no fault. ada pushes an edit of a large file to her branch, and locks the file while the voter still copies it to its peers.
# Expected: as with the lock before or after the push, her branch is an edit branch, and bob is refused until he has her version.
# Actual: neither request records the edit branch. After her unlock, bob locks the old version, so one of two edits must be discarded.
# CONTROL=1: ada locks after the push has ended.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file hero.psd 100
git push -q "$REMOTE" main || fail_setup "no push"
ada_token=$(create_token ada)
bob_token=$(create_token bob)
WEIR_TOKEN=$bob_token weir clone -q "$REMOTE" "$WORK/bob" || fail_setup "no clone for bob"
export WEIR_TOKEN=$ada_token
git clone -q "$REMOTE" "$WORK/ada" || fail_setup "no clone for ada"
cd "$WORK/ada" || fail_setup "no workspace"
git switch -qc repaint
commit_random_file hero.psd 12000000
limit_download_rate voter2 20mbit
limit_download_rate voter3 20mbit
git push -q origin repaint &
push_pid=$!
has_begun_copy() { (($(tc -s qdisc show dev voter2 | awk '/Sent/ { print $2 }') > 1000000)); }
wait_until 30 has_begun_copy || fail_setup "the voter copies nothing"
! is_control || wait_until 60 has_ref_value voter1 repaint "$(git rev-parse HEAD)"
weir lock hero.psd || fail_setup "no lock"
is_control || kill -0 $push_pid || fail_setup "the push has ended before the grant"
wait $push_pid || fail_setup "no push of the edit"
weir unlock hero.psd || fail_setup "no unlock"
cd "$WORK/bob" || fail_setup "no workspace"
WEIR_TOKEN=$bob_token weir lock hero.psd
case $? in
  0) report_wrong "bob was granted hero.psd without the edit that landed on repaint under ada's lock" ;;
  3) ;;
  *) fail_setup "bob's request failed" ;;
esac
