#!/usr/bin/env bash
# Promise: files get the bytes that Git writes; only a required driver fails a sync.
# Trigger: filter.NAME.process is one word that names a program which is not installed. The driver is not required.
# Expected: as "git checkout" and "weir clone" do, the sync writes the file as stored and exits with 0.
# Failure: the sync exits with 2. Its undo fails too, so the tracked file stays deleted.
. "$(dirname "$0")/../lib.sh"
configure_git protocol.file.allow=always
cd "$WORK" || exit 2
start_dev_cluster 1
[ "$CONTROL" = 1 ] || git config --global filter.asset.process absent-asset-filter
echo '*.dat filter=asset' >source/.gitattributes
push_version() {
  echo "$1" >source/level.dat
  { git -C source add -A && git -C source commit -qm "$1" && git -C source push -q "$REMOTE" main; } 2>/dev/null || fail_setup "push of $1"
}
push_version 1
weir -q clone "$REMOTE" game 2>/dev/null || fail_setup "weir clone"
git clone -q "$REMOTE" stock 2>/dev/null || fail_setup "git clone"
push_version 2
git -C stock pull -q 2>/dev/null || fail_setup "this Git refuses the absent driver too"
cd game || exit 2
output=$(weir -q sync 2>&1) || report_wrong "the sync exited with $?, and left the files [$(ls)]: $(tail -2 <<<"$output")"
[ "$(cat level.dat)" = 2 ] || report_wrong "level.dat has the content $(cat level.dat)"
