#!/bin/bash
# Promise: L3, no new commit on a tag may edit a file that another identity has locked.
# Trigger: ada holds the default lock. bob pushes an edit to release/1/fix, which has its own scope, with a tag of that commit.
#   The log rejects the branch, since release/1 exists. No race is needed.
# Expected: the tag is refused too. Failure: the tag is created, and no branch has its commit.
# CONTROL=1 pushes only the tag.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
git push -q origin main:release/1 && weir admin rule set game lock-scope 'release/*' >/dev/null && weir -q lock hero.psd >/dev/null || fail_setup "no lock"
cd "$WORK/bob" && commit_file hero.psd bob && git tag v1.0 || fail_setup "no tag"
refspecs=(v1.0)
is_control || refspecs+=(HEAD:refs/heads/release/1/fix)
git push origin "${refspecs[@]}" 2>"$WORK/push.log"
grep -q 'name conflicts\|is locked by ada' "$WORK/push.log" || fail_setup "no refusal: $(cat "$WORK/push.log")"
[ -z "$(git ls-remote origin refs/tags/v1.0)" ] || report_wrong "tag v1.0 has bob's edit of the locked file, and no branch has it"
report_right "the tag was refused"
