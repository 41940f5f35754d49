#!/bin/bash
# Promise: core.sharedRepository is supported.
# Trigger: a commit makes a file lockable that another member of the group has checked out, so chmod(2) fails with EPERM.
# Expected: the sync completes. Failure: it exits with 9, and so does every later one.
# CONTROL=1 leaves the file's owner. Needs root and setpriv.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
git config --global core.sharedRepository group
start_lock_project
(cd ../source && commit_file .gitattributes '*.psd lockable' && git push -q $REMOTE main) || fail_setup "no push"
is_control || chown 65534 hero.psd || fail_setup "no other owner"
for option in "" --force; do
  output=$(setpriv --bounding-set=-fowner --inh-caps=-fowner weir sync $option 2>&1) || report_wrong "sync $option exited with $?: $output"
  [ -e .gitattributes ] && [ -z "$(git status --porcelain)" ] || report_wrong "$(git status --porcelain)"
done
report_right "the sync completes"
