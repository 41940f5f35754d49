#!/bin/bash
# Promise: core.sharedRepository is supported, and `weir lock` makes a lockable file writable.
# Trigger: another member of the group has checked the file out, so chmod(2) fails with EPERM.
# Expected: exit code 0, and a writable file with the same content.
# Failure: exit code 9, at each repetition too.
# CONTROL=1 leaves the file's owner. Needs root and setpriv.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
git config --global core.sharedRepository group
commit_file .gitattributes '*.psd lockable'
start_lock_project
[ "$(stat -c %a hero.psd)" = 444 ] || fail_setup "the file is not read-only"
is_control || chown 65534 hero.psd || fail_setup "no other owner"
output=$(setpriv --bounding-set=-fowner --inh-caps=-fowner weir lock hero.psd 2>&1) || report_wrong "the lock exited with $?: $output"
[ "$(stat -c '%u %a' hero.psd) $(cat hero.psd)" = "0 644 v1" ] || report_wrong "$(ls -l hero.psd)"
[ -z "$(git status --porcelain)" ] || report_wrong "$(git status --porcelain)"
report_right "the file is writable"
