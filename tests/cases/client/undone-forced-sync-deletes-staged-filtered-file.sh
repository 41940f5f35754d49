#!/bin/bash
# Promise: "If the driver fails, the files that are equal in both commits and were to be written again are left as stored."
# Trigger: a file with a required filter driver has a staged change, and the driver fails during `weir sync --force`.
# Expected: the file exists. Failure: "the checkout was undone", but the file is deleted, and the next sync takes that for the user's deletion.
# CONTROL=1 does not stage the change.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git config --global filter.store.clean cat
git config --global filter.store.smudge "test ! -e '$PWD/unavailable' && cat"
git config --global filter.store.required true
echo '*.bin filter=store' >source/.gitattributes
echo content >source/art.bin
commit_source first
push_source
weir -q clone "$REMOTE" workspace || fail_setup clone
touch unavailable
cd workspace || fail_setup cd
echo edit >art.bin
[ "$CONTROL" != 0 ] || git add art.bin
output=$(weir sync --force 2>&1 | tail -n 1)
weir -q sync
status=$?
[ -e art.bin ] || report_wrong "art.bin is gone, and the next sync exited with $status, after: $output"
