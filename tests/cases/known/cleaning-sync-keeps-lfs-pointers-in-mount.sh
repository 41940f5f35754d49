#!/bin/bash
# Promise: with --clean-ignored the files are those of a fresh clone, and a mount refuses a smudge filter that weir.skipFilter does not list.
# Trigger: a mount's own configuration lists the driver in weir.skipFilter, and a cleaning sync removes that key.
# Expected: the sync is refused, or the key stays. Failure: it exits with 0 and keeps the stored bytes, which a fresh clone refuses.
# Control: the key is global.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
commit_file readme text
start_mount
commit_file .gitattributes '*.psd filter=driver'
commit_file hero.psd stored
git push -q $REMOTE main
git config --global filter.driver.smudge 'sed s/stored/converted/'
git config --global filter.driver.clean 'sed s/converted/stored/'
cd $WORK/workspace || exit 2
is_control && scope=--global || scope=--local
git config $scope weir.skipFilter driver
weir -q sync --force || fail_setup "no sync"
weir -q sync --force --clean --clean-ignored || report_right "the sync is refused"
git config weir.skipFilter >/dev/null && report_right "the driver is still listed"
[ "$(cat hero.psd)" = converted ] || report_wrong "the driver is not listed, and hero.psd has the stored bytes after exit code 0"
report_right "hero.psd is converted"
