#!/bin/bash
# Trigger: the refs of one repository alone exceed 96 MiB: 56,000 refs with names of about 1,000 bytes.
# Expected: the pushes are refused, or a backup has the repositories.
# Failure: backup create fails, and writes no snapshot for the other, small repository either.
# Control: 2,000 refs.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create tools >/dev/null
commit_file a first
git push -q $REMOTE main && git push -q $WEIR_URL/tools.git main || fail_setup "no push"
is_control && ref_count=2000 || ref_count=56000
python3 "$HELPERS/create_refs.py" $REMOTE $(git rev-parse HEAD) 0 $ref_count || echo "not every ref was accepted"
if weir admin backup create $WORK/backup >$WORK/backup.log 2>&1; then
  weir admin backup restore $WORK/backup --repo game --as restored >$WORK/restore.log 2>&1 || report_wrong "the restore failed: $(tail -1 $WORK/restore.log)"
  git ls-remote $REMOTE >$WORK/refs && git ls-remote $WEIR_URL/restored.git | cmp - $WORK/refs || report_wrong "the restored refs differ"
  report_right "the backup is complete"
fi
weir admin backup restore $WORK/backup --repo tools --as restored >$WORK/restore.log 2>&1
report_wrong "backup create: $(tail -1 $WORK/backup.log); restore of the small repository: $(tail -1 $WORK/restore.log)"
