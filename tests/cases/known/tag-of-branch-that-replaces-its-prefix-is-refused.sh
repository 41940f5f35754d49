#!/bin/bash
# Promise: L3, a lock of the default scope does not refuse the tag of a branch that has its own scope.
# Trigger: ada holds the default lock. In one push, bob deletes release/1, and creates release/1/fix and a tag with an edit.
# Expected: the push succeeds, since the log applies deletions first. Failure: the tag is refused.
# CONTROL=1 deletes release/1 in an earlier push.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
git push -q origin main:release/1 && weir admin rule set game lock-scope 'release/*' >/dev/null && weir -q lock hero.psd >/dev/null || fail_setup "no lock"
cd "$WORK/bob" && commit_file hero.psd bob && git tag v1.0 || fail_setup "no tag"
refspecs=(v1.0 HEAD:refs/heads/release/1/fix)
if is_control; then git push -q origin :release/1 || fail_setup "no deletion"; else refspecs+=(:release/1); fi
output=$(git push origin "${refspecs[@]}" 2>&1) || report_wrong "the push failed: $output"
report_right "the tag was created"
