#!/usr/bin/env bash
# Promise: stock Git works in a mount and sees the true index; a sync follows the rules of a real checkout.
# Trigger: a file with `eol=crlf`. The generated index has zero stat data for each converted file.
# Expected: after a clone or a sync, `git diff-index --quiet HEAD` exits with 0, as in a workspace of real files. Build scripts use it
#   to mark a version as dirty.
# Failure: it exits with 1 and names the unedited file, after the clone and again after each sync, until a command refreshes the index.
# CONTROL=1 uses a workspace of real files.
. "$(dirname "$(realpath "$0")")/lib.sh"
echo '*.bat eol=crlf' >seed/.gitattributes
printf 'a\r\nb\r\n' >seed/build.bat
echo 1 >seed/main.c
push_seed
option=--virtual
[ -z "${CONTROL:-}" ] || option=
timeout 60 weir clone $option "$URL" game >/dev/null || fail_setup clone
cd game || exit 2
sleep 2
timeout 60 git status -s
echo 2 >../seed/main.c
push_seed
timeout 60 weir sync >/dev/null || fail_setup sync
changed_paths=$(timeout 60 git diff-index --name-only HEAD) || fail_setup "git diff-index"
[ -z "$changed_paths" ] || report_wrong "git diff-index HEAD reports an unedited file after a sync: $changed_paths"
echo "OK: no file is reported"
