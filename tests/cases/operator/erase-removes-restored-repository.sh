#!/usr/bin/env bash
# Known issue: N10.
# Promise O17 (`repo restore` returns a deleted repository; `repo erase` applies only to a deleted one).
# Trigger: `repo restore` and `repo erase` of one deleted repository run at the same time, on two voters.
# Expected: one of them fails. Failure: both succeed, and the restored, live repository is erased. The log command does not check
#   that the repository is still deleted.
# CONTROL=1: the erase starts after the restore has returned.
. "$(dirname "$0")/lib.sh"
start_cluster "a b c" ""
commit_random_file first 100
for index in $(seq 200); do
  name=game$index
  create_repository $name
  git push -q $WEIR_URL/$name.git main && weir admin repo delete $name --yes >/dev/null || fail_setup "push or delete failed"
  weir admin --url ${URL[b]} repo restore $name >/dev/null 2>&1 &
  restore_pid=$!
  [ $CONTROL = 0 ] || wait_until 20 is_stopped_process $restore_pid
  weir admin --url ${URL[c]} repo erase $name --yes >/dev/null 2>&1
  erase_code=$?
  if wait $restore_pid && [ $erase_code = 0 ]; then
    report_wrong "attempt $index: restore and erase both exited with 0; $(git ls-remote $WEIR_URL/$name.git 2>&1 | head -1)"
  fi
  ((SECONDS < 100)) || break
done
