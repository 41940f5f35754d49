#!/bin/bash
# Promise: "If a restore is interrupted, repeat it with --repo for each repository that is still empty" (docs/operators/backup.md, O6).
# Trigger: the scheduled `backup create --keep 30` runs during a restore. The restore is interrupted, and repeated as the manual says.
# Expected: the repository has its refs, or the command fails and names --snapshot, as it does for a snapshot with no repository.
# Failure: it restores the new snapshot of the empty target, prints "Restored", and exits with 0. The repository has no ref.
# Control: no backup runs during the restore.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
head -c 8M /dev/urandom >art.psd
git add art.psd
start_lock_project
expected=$(git rev-parse HEAD)
weir admin backup create "$WORK/backup" >/dev/null || fail_setup "no backup"
weir admin repo delete game --yes >/dev/null || fail_setup "no deletion"
start_relay $((PORT + 11)) $((PORT + 1))
touch "$WORK/relay.hold"
start_process restore sh -c "weir admin --url http://127.0.0.1:$((PORT + 11)) backup restore $WORK/backup; echo \$? >$WORK/restore-status"
wait_until 30 test -e "$WORK/relay.held" || fail_setup "no upload: $(cat "$WORK/restore.log")"
is_control || weir admin backup create "$WORK/backup" --keep 30 >/dev/null 2>&1
kill_process restore
rm "$WORK/relay.hold"
output=$(weir admin backup restore "$WORK/backup" --repo game 2>&1) || report_right "refused: $output"
[ "$(read_ref "$WEIR_URL" refs/heads/main)" = "$expected" ] || report_wrong "'$output', and the repository has $(git ls-remote "$REMOTE" | wc -l) refs"
report_right "the repository is restored"
