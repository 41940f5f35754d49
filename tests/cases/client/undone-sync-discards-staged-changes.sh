#!/bin/bash
# Promise: an unforced sync never discards local work, and is undone if a required filter driver fails.
# Trigger: the user has staged an edit, a new file and a deletion that the target commit has too. The driver fails, as Git LFS does while its server is down.
# Expected: the state before the sync. Actual: HEAD is the old one, but the staged edit is reverted in the file too, and the new file is deleted.
# CONTROL=1 stages other paths.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git config --global filter.asset.clean cat
git config --global filter.asset.smudge 'grep -v unavailable'
git config --global filter.asset.required true
echo '*.psd filter=asset' >source/.gitattributes
echo 1 | tee source/hero.psd source/edited source/deleted source/other >/dev/null
commit_source first
push_source
weir -q clone "$REMOTE" workspace || fail_setup clone
echo 2 | tee source/edited source/added >/dev/null
echo unavailable >source/hero.psd
rm source/deleted
commit_source second
push_source
cd workspace || fail_setup cd
if [ "$CONTROL" = 0 ]; then
  echo 2 | tee edited added >/dev/null
  rm deleted
else
  echo 2 >other
fi
git add -A
expected=$(git status --short)
weir -q sync 2>/dev/null
[ $? = 2 ] || fail_setup "the driver did not fail the sync"
actual=$(git status --short)
[ "$actual" = "$expected" ] || report_wrong "git status was '$expected' before the undone sync, and is '$actual'; files: $(echo *)"
