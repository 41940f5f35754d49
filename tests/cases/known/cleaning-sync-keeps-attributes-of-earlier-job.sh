#!/bin/bash
# Trigger: a job writes .git/info/attributes, and the next one runs `weir sync --force --clean --clean-ignored`.
# Expected: the files of a fresh clone. Failure: they have other line endings.
# Control: the job writes nothing.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no workspace"
mkdir -p $WORK/workspace/.git/info
is_control || echo '* text eol=crlf' >$WORK/workspace/.git/info/attributes
weir -q -C $WORK/workspace sync --force --clean --clean-ignored main || fail_setup "no sync"
cmp -s readme $WORK/workspace/readme || report_wrong "readme differs from that of a fresh clone"
report_right "the files are those of a fresh clone"
