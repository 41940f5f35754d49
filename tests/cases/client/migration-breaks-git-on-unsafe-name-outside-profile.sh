#!/bin/bash
# Promise: a workspace of an earlier release keeps working after the upgrade.
# Trigger: a workspace with the settings of release 0.3.0 has staged work, and its commit has the imported path out/.git/file outside the profile.
# Expected: `git commit` works after `weir status`. Failure: index.sparse is removed, so `git status`, `git commit` and `git fetch` end with SIGSEGV.
# CONTROL=1 names the directory out/git.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
make_tree() { printf '040000 tree %s\t%s\n' "$@" | git -C source mktree; }
echo 1 >source/file
commit_source first
tree=$(git -C source rev-parse 'HEAD^{tree}')
name=.git
[ "$CONTROL" = 0 ] || name=git
push_source "$(git -C source commit-tree -m import "$(make_tree "$tree" in "$(make_tree "$tree" $name)" out)"):refs/heads/main"
echo in >directories
GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=index.sparse GIT_CONFIG_VALUE_0=true weir -q clone --sparse-file directories "$REMOTE" workspace || fail_setup clone
cd workspace || fail_setup cd
git config advice.sparseIndexExpanded false # As release 0.3.0 does.
echo work >in/file
git add in/file || fail_setup add
weir status >/dev/null
output=$(git commit -qm work 2>&1) || report_wrong "git commit exited with $?: $output"
