#!/bin/bash
# Promise: `weir sync --force --clean` keeps the files of an output directory.
# Trigger: the output directory is in a submodule, whose next commit adds a .gitignore with `!*/` and `!*.c`.
# Expected: the outputs stay. Failure: the submodule is cleaned before its output directory gets a .gitignore, and loses *.c files.
# Control: the new .gitignore has no negated pattern.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no library"
commit_file main.c old
git push -q $WEIR_URL/library.git main
git init -q ../outer && cd ../outer && git submodule -q add $WEIR_URL/library.git lib && git commit -qm first && git push -q $REMOTE main || fail_setup "no submodule"
weir -q clone --virtual --recurse-submodules --output-directory lib/out $REMOTE $WORK/workspace || fail_setup "no mount"
is_control && rules='*.log' || rules=$'*\n!*/\n!*.c\n!.gitignore'
(cd lib && commit_file .gitignore "$rules" && git push -q origin HEAD:main) && git commit -qam second && git push -q $REMOTE main || fail_setup "no second commit"
echo output >$WORK/workspace/lib/out/generated.c || fail_setup "no output directory"
weir -q -C $WORK/workspace sync --force --clean || fail_setup "no sync"
[ -e $WORK/workspace/lib/out/generated.c ] || report_wrong "the sync has deleted lib/out/generated.c"
report_right "the output is kept"
