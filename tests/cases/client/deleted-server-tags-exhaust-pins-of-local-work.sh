#!/usr/bin/env bash
# Known issue: N52.
# Promise: W28, B10 (fetches pin what local branches need).
# Trigger: the server deletes 1,001 build tags of commits that no branch reaches. The workspace keeps its copies of them, as Git does.
#          It also has a local branch on a deleted base, and runs "weir fetch" every second. The control has 900 tags.
# Expected: the local branch's base stays pinned.
# Failure: the base and all the tags are one pin request, which the server refuses as a whole. The fetch warns and exits with 0,
#         nothing is pinned, and the branch's files expire.
. "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster --retention 10s
echo 1 >source/file
commit_source first
for index in $(seq $((1001 - 101 * CONTROL))); do
  printf 'commit refs/tags/build-%d\ncommitter t <t@example.invalid> %d +0000\ndata 0\nfrom refs/heads/main^0\n' "$index" $((1700000000 + index))
done | git -C source fast-import --quiet
git -C source switch -qc base
echo base >source/base.txt
commit_source base
push_source main base 'refs/tags/*'
weir -q clone "$REPOSITORY_URL" game || fail_setup clone
cd game || exit 2
git branch -q --no-track topic origin/base
push_source :base $(git tag | sed 's,^,:refs/tags/,')
for round in $(seq 28); do
  warning=$(weir -q fetch 2>&1) && weir -q admin gc game >/dev/null || fail_setup "round $round: $warning"
  first_warning=${first_warning:-$warning}
  sleep 1
done
weir sync --no-fetch topic >/dev/null 2>&1
status=$?
[ $status = 0 ] && [ -e base.txt ] || report_wrong "the sync to the local branch exited with $status; the fetches printed: $first_warning"
