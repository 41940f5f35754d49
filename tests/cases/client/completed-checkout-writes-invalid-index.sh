#!/usr/bin/env bash
# Promise: the completion of a checkout keeps what was staged since, and leaves a consistent workspace.
# Trigger: a sync whose commit adds docs/index fails on a write error, which releases index.lock. The user stages a file "docs".
#          "weir status" then completes the checkout. In the control the staged file is "notes".
# Expected: a valid index, or a refusal.
# Failure: the index has both "docs" and "docs/index", so "git commit" and "git stash" fail.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
weir -q clone "$REMOTE" game || fail_setup clone
mkdir source/docs
echo 2 >source/docs/index
commit_source second
push_source
cd game || exit 2
strace -f -b execve -qq -o /dev/null -P "$PWD" -e trace=mkdirat -e inject=mkdirat:error=ENOSPC weir -q sync 2>/dev/null
[ -e .git/weir-checkout ] || fail_setup "the sync left no intent log"
if [ "$CONTROL" = 1 ]; then name=notes; else name=docs; fi
echo mine >$name
git add $name || exit 0
weir status >/dev/null 2>&1 || exit 0
output=$(git commit -qm mine 2>&1) || report_wrong "git commit failed: $output"
