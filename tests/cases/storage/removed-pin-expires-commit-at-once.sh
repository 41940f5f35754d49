#!/usr/bin/env bash
# `expired` comes only after the retention period has passed since a ref or a pin last reached
#   the object, and a pin restarts that period.
# Trigger: one identity has two workspaces that rest on the same commit of a deleted branch, and both pin it. The first
#   has local work on that commit. In the second, `weir pin --remove` frees the quota.
# Expected: the commit's files stay fetchable until the time that `weir pin` printed in the first workspace.
# Failure: the next garbage collection deletes them, within an eighth of the retention period, and `weir cat` exits with 5.
# CONTROL=1 leaves out `weir pin --remove`.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0 "retention = '24s'"
commit_random_file code/main.c 1000
git push -q $REMOTE main || fail_setup "push of main"
git checkout -qb experiment
commit_random_file art/level.bin 1000
git push -q $REMOTE experiment || fail_setup "push of experiment"
base=$(git rev-parse HEAD) blob=$(git rev-parse HEAD:art/level.bin)
cd .. || exit 2
echo code >code-only
for workspace in first second; do
  weir clone -q $REMOTE $workspace --branch experiment --sparse-file code-only || fail_setup "clone of $workspace"
done
(
  cd first || exit 2
  commit_random_file code/local.c 100
) || fail_setup "local commit"
git -C source push -q $REMOTE :experiment || fail_setup "deletion of experiment"

# Renews the pins until the retention period of the deleted branch has ended.
for _ in 1 2 3; do
  sleep 10
  for workspace in second first; do (
    cd $workspace || exit 2
    weir pin $base
  ) >$WORK/pin.log || fail_setup "pin in $workspace"; done
done
pin_time=$SECONDS
[ $CONTROL = 1 ] || (
  cd second || exit 2
  weir pin --remove $base >/dev/null
) || fail_setup "removal of the pin"
sleep 6
cd first || exit 2
weir cat $blob >$WORK/content 2>$WORK/cat.log
status=$?
((SECONDS - pin_time < 20)) || fail_setup "the machine is too slow: $((SECONDS - pin_time)) s have passed since the pin"
((status == 0)) || report_wrong "$((SECONDS - pin_time)) s after '$(head -1 $WORK/pin.log)', at $(date -u +%T), with retention 24 s: $(cat $WORK/cat.log)"
cmp -s $WORK/content ../source/art/level.bin || report_wrong "weir cat returned other bytes"
echo "the pinned commit's blob is fetchable"
