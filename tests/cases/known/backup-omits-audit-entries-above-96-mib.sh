#!/bin/bash
# Trigger: a branch is deleted, and then the repository's state grows past 96 MiB. 40,000 refs with names of about 1,000 bytes
#   reach that size; ordinary names need about 700,000 refs and ref changes.
# Expected: backup create fails, or a restore has the audit entry, so that the deleted branch can be restored.
# Failure: backup create exits with 0, with a warning. The restored repository has no record of the branch.
# Control: 2,000 refs.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file a first
git push -q $REMOTE main
base=$(git rev-parse HEAD)
commit_file a work
git push -q $REMOTE HEAD:refs/heads/topic && git push -q $REMOTE :topic || fail_setup "no push"
is_control && ref_count=2000 || ref_count=40000
python3 "$HELPERS/create_refs.py" $REMOTE $base 0 $ref_count || fail_setup "no refs"
weir admin backup create $WORK/backup >$WORK/backup.log 2>&1 || report_right "backup create failed: $(tail -1 $WORK/backup.log)"
weir admin backup restore $WORK/backup --repo game --as restored >$WORK/restore.log 2>&1 || report_wrong "the restore failed: $(tail -1 $WORK/restore.log)"
weir admin ref restore game topic >/dev/null || fail_setup "the original cannot restore the branch"
weir admin ref restore restored topic >$WORK/ref.log 2>&1 || report_wrong "after a restore: $(cat $WORK/ref.log); backup create said: $(grep -i warning $WORK/backup.log)"
report_right "the deleted branch is restored"
