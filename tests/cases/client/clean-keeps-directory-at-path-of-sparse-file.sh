#!/usr/bin/env bash
# Promise: after "sync --force --clean --clean-ignored" the files are those of a fresh clone, whatever the last job left.
# Trigger: a job writes tools/sdk/output.o. In the commit, tools/sdk is a symbolic link outside the profile. The control writes tools/other/output.o.
# Expected: the forced sync removes the untracked file.
# Failure: it exits with 0 and the file stays, also in later syncs. "git status" shows tools/sdk as deleted, and "weir verify --clean" exits with 3.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
mkdir source/src source/tools
echo 1 >source/src/main.c
ln -s sdk-2.0 source/tools/sdk
commit_source first
push_source
echo src >sparse-file
weir -q clone "$REMOTE" game --sparse-file sparse-file || fail_setup clone
cd game || exit 2
if [ "$CONTROL" = 1 ]; then output_directory=tools/other; else output_directory=tools/sdk; fi
mkdir -p $output_directory
echo stale >$output_directory/output.o
for _ in 1 2; do weir -q sync --force --clean --clean-ignored main || exit 0; done
[ ! -e $output_directory/output.o ] ||
  report_wrong "$output_directory/output.o is still there; git status: $(git status --short); $(weir verify --clean 2>&1)"
