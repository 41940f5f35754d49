#!/bin/bash
# Known issue: the README describes it.
# Trigger: a mount's process is killed while `git status` runs. A clean filter only times the signal.
# Expected: Git fails, or lists the edited and the new file. Failure: it exits with 0 and omits one.
# Control: the filter sends no signal.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
commit_file .gitattributes 'a filter=signal'
commit_file a old
commit_file src/edited old
start_mount
echo new >$WORK/workspace/a
echo new >$WORK/workspace/src/edited
echo new >$WORK/workspace/src/untracked
filter='cat'
is_control || filter="cat; kill -9 $MOUNT_PID 2>/dev/null; until ! ls src >/dev/null 2>&1 || ! stat -f . >/dev/null 2>&1; do sleep .05; done"
status=$(git -C $WORK/workspace -c "filter.signal.clean=$filter" status --short 2>/dev/null) || report_right "Git has failed"
[[ $status = *src/edited* && $status = *src/untracked* ]] || report_wrong "git status exits with 0, and lists only: $status"
report_right "Git lists both files"
