#!/usr/bin/env bash
# Promise: docs/operators/backup.md: after `restore --allow-damage`, "repair the lost objects there"; "for a lost commit ...".
# Trigger: one commit in the middle of main is damaged in the backup. Another user holds a lock on an unrelated
#   file. The repository is restored with --allow-damage, and the commit is pushed as the manual says, also with `-o import`.
# Expected: the push repairs it. Failure: each push fails with "none of 0 peers supplied ...". The checks of paths and locks need
#   the history index, whose update reads the stored copy before the push has replaced it.
# CONTROL=1: no lock. The plain push still fails in the check of paths, but the one with `-o import` repairs the commit.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
start_named_nodes a ""
create_repository game
for index in 1 2 3 4; do commit_random_file file$index 40; done
git push -q $REMOTE main || fail_setup "push failed"
[ $CONTROL = 1 ] || { weir clone -q http://bob:unused@${REMOTE#http://} $WORK/bob && (cd $WORK/bob && weir lock -q file4); } || fail_setup "lock failed"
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
for options in "" "" "-o import"; do
  output=$(git push $options $REMOTE $commit:refs/heads/repair 2>&1) && break
  sleep 2
done
git clone -q --mirror $REMOTE $WORK/after 2>/dev/null || report_wrong "the repair fails, also with -o import: $(head -1 <<<"$output")"
