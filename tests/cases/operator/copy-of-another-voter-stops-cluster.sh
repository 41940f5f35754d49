#!/usr/bin/env bash
# Known issue: N29.
# Promises C25 and O20 (a voter with a new or old disk rejoins by itself; a node refuses a data directory with foreign content).
# Trigger: voter a has lost its disk. The operator stops b, fills a's new disk with a copy of b's data directory, and starts both.
# Expected: a refuses the directory or joins as a new member, and the intact majority b and c serves.
# Failure: a runs etcd with b's member id. That member is then replaced, which removes it for both. The etcd members that remain are c
#   and a's lost one, so there is no quorum again, even after a's directory is emptied. Only `recover` helps.
# CONTROL=1: a's new disk stays empty.
. "$(dirname "$0")/lib.sh"
start_cluster "a b c" ""
create_repository game
commit_random_file first 100
git push -q $REMOTE main && wait_until 20 is_healthy || fail_setup "push failed"
try_push() {
  git commit -q --allow-empty -m next
  timeout 15 git push -q ${URL[c]}/game.git main
}
for attempt in 1 2 3 4; do # The outcome depends on which etcd process c reaches first.
  kill_process a
  rm -rf $WORK/a $WORK/a.run
  wait_until 30 is_ready b c || break
  sleep 2
  terminate_process b
  [ $CONTROL = 1 ] || cp -a $WORK/b $WORK/a
  start_node a b
  sleep 10
  wait_until 15 try_push && wait_until 15 is_healthy || break
done
[ -z "${PID[a]:-}" ] || kill_process a
rm -rf $WORK/a $WORK/a.run
start_node a
wait_until 40 try_push || report_wrong "attempt $attempt: no quorum, also with an empty a: $(grep -h 'not running' $WORK/b.log | tail -1 | cut -c26-160)"
