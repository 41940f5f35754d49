#!/usr/bin/env bash
# Promise: a command gives the result of its Git counterpart, and submodules are updated.
# Trigger: a commit of a submodule replaces a directory with a file or a symbolic link. There is no local work.
# Expected: "weir sync --recurse-submodules" exits with 0, and the submodule is clean at the new commit.
# Failure: every attempt exits with 3. The submodule has the new files and index, and the old HEAD.
. "$(dirname "$0")/../lib.sh"
configure_git protocol.file.allow=always
cd "$WORK" || exit 2
start_dev_cluster 1
git init -q lib
mkdir lib/include lib/src
echo 1 >lib/include/a.h
echo 1 >lib/src/a.h
{ git -C lib add -A && git -C lib commit -qm first; } || fail_setup "first commit of lib"
{ git -C source submodule -q add "$PWD/lib" lib && git -C source commit -qm first && git -C source push -q "$REMOTE" main; } || fail_setup "first push"
weir -q clone --recurse-submodules "$REMOTE" game || fail_setup clone
git -C lib rm -rq include
if [ "$CONTROL" = 1 ]; then ln -s src lib/headers; else ln -s src lib/include; fi
{ git -C lib add -A && git -C lib commit -qm second && git -C source/lib pull -q; } || fail_setup "second commit of lib"
{ git -C source commit -qam second && git -C source push -q "$REMOTE" main; } || fail_setup "second push"
cd game || exit 2
weir -q sync --recurse-submodules >/dev/null 2>&1
output=$(weir -q sync --recurse-submodules 2>&1) ||
  report_wrong "the repeated sync exited with $?: $output; status of lib: $(git -C lib status --short)"
[ -z "$(git status --short)" ] || report_wrong "the workspace is not clean: $(git status --short)"
