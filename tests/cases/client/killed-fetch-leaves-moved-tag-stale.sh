#!/usr/bin/env bash
# Promise: the repeated command succeeds after SIGKILL, and commands.md: "A tag follows the server if weir fetched its old value".
# Trigger: the server's tag "nightly" has moved, and "weir sync nightly" is killed before it updates the local tag.
#          With FAULT=lock there is no kill: a "weir fetch" fails once on a lock file of Git.
# Expected: the repeated "weir fetch" moves the tag, and "weir sync nightly" checks out its new value.
# Failure: the tag keeps its old value in every later fetch, which exits with 0, and "weir sync nightly" exits with 3.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
git -C source tag nightly
push_source main nightly
weir -q clone "$REMOTE" game || fail_setup clone
echo 2 >source/file
commit_source second
git -C source tag -f nightly >/dev/null
push_source main +nightly
cd game || exit 2
if [ "$CONTROL" = 1 ]; then
  :
elif [ "${FAULT:-kill}" = lock ]; then
  touch .git/packed-refs.lock
  weir -q fetch 2>/dev/null && fail_setup "the fetch ignored packed-refs.lock"
  rm .git/packed-refs.lock
else
  run_until_system_call "$PWD/.git/refs/tags/nightly.lock" symlink weir sync nightly
fi
fetch_output=$(weir fetch 2>&1)
sync_output=$(weir sync nightly 2>&1)
sync_status=$?
[ $sync_status = 0 ] && [ "$(cat file)" = 2 ] ||
  report_wrong "the repeated sync exited with $sync_status: $sync_output; the fetch printed: $fetch_output"
