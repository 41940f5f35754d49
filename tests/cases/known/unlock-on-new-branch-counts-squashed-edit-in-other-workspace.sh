#!/bin/bash
# Promise: only a version that is not on the server refuses an unlock.
# Trigger: the workspace that took the lock has squashed its branch topic into main and pushed that. It still has topic. The user
#   unlocks in another workspace, on a new branch, whose name has no remote-tracking ref in the first.
# Expected: the unlock succeeds, since the file's version on topic is the one on the server's main.
# Failure: it exits with 3 and advises a fetch, although both workspaces are current.
# CONTROL=1 unlocks on main.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q clone "$(git config remote.origin.url)" "$WORK/laptop" || fail_setup "no second workspace"
weir -q lock hero.psd && git switch -qc topic && commit_file hero.psd v2 || fail_setup "no edit"
git switch -q main && git merge -q --squash topic >/dev/null && git commit -qm squash && weir -q push || fail_setup "no squash"
cd "$WORK/laptop" && weir -q sync || fail_setup "no sync"
is_control || git switch -qc feature
output=$(weir unlock hero.psd 2>&1) || report_wrong "the unlock exited with $?: $output"
report_right "the lock was released"
