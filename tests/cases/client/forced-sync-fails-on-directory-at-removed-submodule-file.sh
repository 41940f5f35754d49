#!/usr/bin/env bash
# Promise: "sync --force" ends at the server's commit whatever the last job left.
# Trigger: a job has replaced a tracked file of a submodule with a directory, and the next commit deletes that file.
# Expected: "weir sync --force --clean" exits with 0, and the directory is gone.
# Failure: it exits with 9, "unable to unlink 'output': Is a directory". A second attempt succeeds.
. "$(dirname "$0")/../lib.sh"
configure_git protocol.file.allow=always
cd "$WORK" || exit 2
start_dev_cluster 1
git init -q lib
echo 1 >lib/output
echo 1 >lib/main.c
{ git -C lib add -A && git -C lib commit -qm first; } || fail_setup "first commit of lib"
{ git -C source submodule -q add "$PWD/lib" lib && git -C source commit -qm first && git -C source push -q "$REMOTE" main; } || fail_setup "first push"
weir -q clone --recurse-submodules "$REMOTE" game || fail_setup clone
{ git -C lib rm -q output && git -C lib commit -qm second && git -C source/lib pull -q; } || fail_setup "second commit of lib"
{ git -C source commit -qam second && git -C source push -q "$REMOTE" main; } || fail_setup "second push"
cd game || exit 2
if [ "$CONTROL" != 1 ]; then
  rm lib/output
  mkdir lib/output
  echo 1 >lib/output/result
fi
output=$(weir -q sync --force --clean --recurse-submodules 2>&1) || report_wrong "the forced sync exited with $?: $output"
[ ! -e lib/output ] || report_wrong "lib/output still exists"
