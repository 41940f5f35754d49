#!/usr/bin/env bash
# Promise: `--allow-damage` restores the intact entries on one voter.
# Trigger: two blobs of one segment are lost, and one of them is repaired as the manual says. The next snapshot has that blob twice:
#   damaged in the old segment, and intact in the repair's.
# Expected: `restore --allow-damage` restores everything but the other blob. Failure: it fails, so nothing can be restored.
# CONTROL=1: no blob is repaired before the backup.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
start_named_nodes "a" ""
create_repository game
commit_random_file first 1000000
commit_random_file second 1000000
git push -q "$REMOTE" main || fail_setup "the push failed"
stop_node a
segment=$(find "$WORK/a" -name '*.segment' -size +1M)
flip_bit "$segment" 500000
flip_bit "$segment" 1500000
start_node a
wait_until 30 is_ready a || fail_setup "the voter did not restart"
commit=$(git commit-tree -m Repair "$(printf '040000 tree %s\trepair\n' "$(git rev-parse 'main~^{tree}')" | git mktree)")
((CONTROL)) || git push -q "$REMOTE" "$commit:refs/heads/repair" || fail_setup "the repair failed"
weir admin backup create "$WORK/backup" >/dev/null 2>&1 && fail_setup "the snapshot is complete"
output=$(weir admin backup restore "$WORK/backup" --repo game --as copy --allow-damage 2>&1) && exit 0
report_wrong "$output"
