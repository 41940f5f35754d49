#!/bin/bash
# Known issue: the README describes it.
# Promise: a lock is granted to a workspace that has the latest edit.
# Trigger: main has a squashed v2 and then v3. It and the branch next each merge the original v2 and keep v3, and next gets v4.
# Expected: the lock is granted on next, which has the newest version.
# Failure: it is refused, since the two merge bases of next and main conflict.
# Control: main does not merge the original.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
merge_original() { git merge -q -s ours -m "Merge into $1" original; }
weir -q lock hero.psd && git switch -qc original && commit_file hero.psd v2 && git switch -q main && commit_file other 1 &&
  commit_file hero.psd v2 && commit_file hero.psd v3 && git branch next || fail_setup "no edits"
is_control || merge_original main || fail_setup "no merge"
git switch -q next && merge_original next && commit_file hero.psd v4 && git push -q origin main next && weir -q unlock hero.psd || fail_setup "no push"
weir lock hero.psd >$WORK/lock.log 2>&1 || report_wrong "$(tr '\n' ' ' <$WORK/lock.log)"
report_right "the lock is granted"
