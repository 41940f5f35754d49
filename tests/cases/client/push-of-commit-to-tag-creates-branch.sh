#!/usr/bin/env bash
# Promise: "weir push" gives the result of "git push".
# Trigger: "weir push -f origin COMMIT:nightly", where the server has the tag "nightly". The control runs "git push".
# Expected: the tag moves, as with Git, or the command fails.
# Failure: it exits with 0, the tag stays, and a branch "nightly" appears. "weir sync nightly" then exits with 2 for everyone.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
git -C source tag nightly
echo 2 >source/file
commit_source second
push_source main nightly
weir -q clone "$REMOTE" game || fail_setup clone
cd game || exit 2
commit=$(git rev-parse HEAD)
if [ "$CONTROL" = 1 ]; then program=git; else program=weir; fi
$program push -f origin "$commit:nightly" >/dev/null 2>&1 || exit 0
refs=$(git ls-remote origin nightly)
[ "$refs" = "$commit"$'\t'refs/tags/nightly ] || report_wrong "the server has: $refs; $(weir sync nightly 2>&1)"
