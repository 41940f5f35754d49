#!/bin/bash
# Promise: `weir unlock` refuses only if a local branch "has a version that is not on the server" (docs/users/locks.md).
# Trigger: ada squashes her topic branch into main, pushes main, starts a new branch and unlocks, all in one workspace.
# Expected: the unlock succeeds, as it does from another workspace since 610c6942.
# Failure: exit code 3, "unsubmitted edits: hero.psd (refs/heads/topic)", also after the fetch that the message advises.
# CONTROL=1 stays on main.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd >/dev/null && git switch -qc topic && commit_file hero.psd v2 || fail_setup "no edit"
git switch -q main && git merge -q --squash topic >/dev/null && git commit -qm squash && git push -q origin main || fail_setup "no squash"
is_control || git switch -qc next
weir -q fetch || fail_setup "no fetch"
output=$(weir unlock hero.psd 2>&1) || report_wrong "the unlock exited with $?: $(head -2 <<<"$output" | xargs -d '\n')"
report_right "the unlock succeeded"
