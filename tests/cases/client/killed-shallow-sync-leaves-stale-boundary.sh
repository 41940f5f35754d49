#!/usr/bin/env bash
# Promise: the repeated command gives the uninterrupted result; a sync of a branch fetches all of its new commits.
# Trigger: a shallow workspace has a second branch, release, at an old commit, and has been forced to a far descendant by its id. "weir sync release" is killed
#          after it has stored the commits between them and before it updates .git/shallow, and is repeated.
# Expected: Git finds the old value of release in the history of the new one.
# Failure: the descendant stays in .git/shallow although its parents are stored. "git log" ends there, and "git merge-base" finds nothing.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
for index in $(seq 300); do
  printf 'commit refs/heads/main\ncommitter t <t@example.invalid> %d +0000\ndata 0\nM 644 inline file\ndata <<END\n%d\nEND\n' $((1700000000 + index)) "$index"
done | git -C source fast-import --quiet
old_commit=$(git -C source rev-parse main~295)
push_source "$old_commit:refs/heads/main" "$old_commit:refs/heads/release"
weir -q clone "$REMOTE" game --depth 1 && weir -q -C game sync release || fail_setup clone
push_source main:release
cd game || exit 2
weir -q sync --force "$(git -C ../source rev-parse main)" || fail_setup "forced sync"
[ "$CONTROL" = 1 ] || run_until_system_call "$PWD/.git/shallow.lock" symlink weir sync release
weir -q sync release || report_wrong "the repeated sync exited with $?"
git merge-base --is-ancestor "$old_commit" release ||
  report_wrong "release was fast-forwarded from $old_commit, but Git sees only $(git rev-list --count release) commit(s) and not that one"
