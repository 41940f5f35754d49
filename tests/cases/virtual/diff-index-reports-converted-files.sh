#!/usr/bin/env bash
# Promise: stock Git works in a mount and sees the true index; a sync follows the rules of a real checkout.
# Trigger: a file with `eol=crlf`. The generated index has zero stat data for each converted file.
# Expected: after a clone or a sync, `git diff-index --quiet HEAD` exits with 0, as in a workspace of real files. Build scripts use it
#   to mark a version as dirty.
# Failure: it exits with 1 and names the unedited file, after the clone and again after each sync, until a command refreshes the index.
# CONTROL=1 uses a workspace of real files.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo '*.bat eol=crlf' >source/.gitattributes
printf 'a\r\nb\r\n' >source/build.bat
echo 1 >source/main.c
commit_and_push_source
option=--virtual
! is_control || option=
timeout 60 weir clone $option "$REMOTE" game >/dev/null || fail_setup clone
cd game || exit 2
sleep 2
timeout 60 git status -s
echo 2 >../source/main.c
commit_and_push_source
timeout 60 weir sync >/dev/null || fail_setup sync
changed_paths=$(timeout 60 git diff-index --name-only HEAD) || fail_setup "git diff-index"
[ -z "$changed_paths" ] || report_wrong "git diff-index HEAD reports an unedited file after a sync: $changed_paths"
echo "OK: no file is reported"
