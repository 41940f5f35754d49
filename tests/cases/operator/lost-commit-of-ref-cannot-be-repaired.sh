#!/usr/bin/env bash
# Promise: docs/operators/backup.md: a push of its bytes repairs a lost commit.
# Trigger: the lost commit is the value of a tag, so Git does not send it to a server that advertises its refs.
# Expected: the push of the manual repairs it, and no ref has to move.
# Failure: the push brings no object, and clones keep failing.
# CONTROL=1: no ref has that commit as its value.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
start_named_nodes a ""
create_repository game
for index in 1 2 3 4; do commit_random_file file$index 40; done
git push -q $REMOTE main || fail_setup "push failed"
[ $CONTROL = 1 ] || git push -q $REMOTE main~2:refs/tags/release || fail_setup "push of the tag failed"
weir admin backup create $WORK/backup >/dev/null || fail_setup "backup failed"
commit=$(git rev-parse main~2)
damage_commit() {
  local segment offset
  for segment in "$WORK"/backup/files/*.segment; do
    for offset in $(seq 10 50 $(($(stat -c %s $segment) - 1))); do
      flip_bit $segment $offset
      weir admin backup verify $WORK/backup 2>&1 | grep -q $commit && return
      flip_bit $segment $offset
    done
  done
  return 1
}
damage_commit || fail_setup "the commit is in no segment"
weir admin repo delete game --yes >/dev/null
weir admin backup restore $WORK/backup --allow-damage >/dev/null || fail_setup "restore failed"
git clone -q --mirror $REMOTE $WORK/before 2>/dev/null && fail_setup "the commit is not lost"
git init -q $WORK/repair
cd $WORK/repair || exit 2
git fetch -q --depth 1 file://$WORK/source $commit || fail_setup "fetch failed"
output=$(git -c http.extraHeader='Weir-Repair: 1' push $REMOTE $commit:refs/heads/repair 2>&1) || report_wrong "the push failed: $output"
git clone -q --mirror $REMOTE $WORK/after || report_wrong "the push has not repaired the commit"
