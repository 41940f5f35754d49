#!/bin/bash
# Known issue: the README describes it.
# Trigger: a job configures a filter driver that the commit names and no other scope defines. The next one runs a cleaning sync.
# Expected: the files of a fresh clone. Failure: the driver converts them.
# Control: the job configures nothing.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file .gitattributes 'readme filter=upper'
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no workspace"
is_control || git -C $WORK/workspace config filter.upper.smudge 'tr a-z A-Z'
commit_file readme text
git push -q $REMOTE main
weir -q -C $WORK/workspace sync --force --clean --clean-ignored main || fail_setup "no sync"
cmp -s readme $WORK/workspace/readme || report_wrong "readme differs from that of a fresh clone"
report_right "the files are those of a fresh clone"
