#!/usr/bin/env bash
# Promise (docs/operators/backup.md: with a lost object, the status "keeps showing MISSING or DAMAGED", and a push
#   that renames a file known to be lost is refused).
# Trigger: a file is damaged on all voters, a read finds that, and the voters then all restart, as after a power loss.
# Expected: the status still shows MISSING. Failure: every voter is ready with nothing MISSING, and the rename is accepted, until a read
#   or the scrubber finds the damage again. A low storage.scrub_rate stands for a repository whose pass takes the default 7 days.
# CONTROL=1: no restart.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
start_named_nodes "a b c" "" "storage.scrub_rate = '16KiB'"
create_repository game
commit_random_file asset 12000000
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "push failed"
for name in a b c; do flip_bit $(find $WORK/$name/repositories -name '*.segment' -size +4M) 11000000 || fail_setup "no segment"; done
for name in a b c; do git clone -q ${URL[$name]}/game.git $WORK/clone 2>/dev/null && fail_setup "the file is not lost"; done
is_healthy && fail_setup "the status never showed the loss"
if [ $CONTROL = 0 ]; then
  kill_process a b c
  start_node a b c
  wait_until 40 is_ready a b c || fail_setup "no restart"
fi
sleep 10
is_healthy || exit 0
git mv asset renamed
git commit -qm rename
git push -q $REMOTE main 2>/dev/null
report_wrong "every voter is ready with nothing MISSING although a file is lost; the push of its rename exited with $?"
