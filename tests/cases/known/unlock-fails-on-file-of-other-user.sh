#!/bin/bash
# Known issue: only its owner can make a writable lockable file read-only.
# Promise: core.sharedRepository is supported, and `weir unlock` makes a lockable file read-only.
# Trigger: another member of the group owns the writable file, so chmod(2) fails with EPERM.
# Expected: exit code 0, and a read-only file. Failure: exit code 9, and the file stays writable.
# CONTROL=1 leaves the file's owner. Needs root and setpriv.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
git config --global core.sharedRepository group
commit_file .gitattributes '*.psd lockable'
start_lock_project
weir -q lock hero.psd && [ "$(stat -c %a hero.psd)" = 644 ] || fail_setup "the file is not writable"
is_control || chown 65534 hero.psd || fail_setup "no other owner"
output=$(setpriv --bounding-set=-fowner --inh-caps=-fowner weir unlock hero.psd 2>&1) || report_wrong "the unlock exited with $?: $output"
[ "$(stat -c %a hero.psd) $(cat hero.psd)" = "444 v1" ] || report_wrong "$(ls -l hero.psd)"
report_right "the file is read-only"
