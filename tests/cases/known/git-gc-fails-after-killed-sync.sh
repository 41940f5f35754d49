#!/bin/bash
# Known issue: the README describes it.
# Trigger: a sync is killed after it has renamed a pack and before it has renamed the pack's index.
# Expected: `git gc` succeeds after the next sync. Failure: Git 2.39 cannot find that pack, which weir removes only after an hour.
# Control: no sync is killed.
. "$(dirname "$0")/../lib.sh"
start_cluster 1 0
commit_file readme old
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/template || fail_setup "no clone"
commit_file readme new
git push -q $REMOTE main
has_pack_without_index() {
  local pack
  for pack in .git/objects/pack/pack-*.pack; do [ -e "${pack%.pack}.idx" ] || return 0; done
  return 1
}
library=$(dirname "$(command -v weir)")/../tests/libfault_injection.so
for call_number in $(seq 100); do
  cd $WORK && rm -rf workspace && cp -a template workspace && cd workspace || exit 2
  is_control && break
  LD_PRELOAD=$library WEIR_KILL_AT=$call_number weir -q sync 2>/dev/null
  has_pack_without_index && break
done
is_control || has_pack_without_index || fail_setup "no kill leaves a pack without an index"
commit_file_on_server() { (cd $WORK/source && commit_file readme "$1" && git push -q $REMOTE main); }
commit_file_on_server newer
run_step weir -q sync
message=$(git gc -q 2>&1) || report_wrong "git gc fails: $message"
report_right "git gc succeeds"
