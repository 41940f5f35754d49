#!/bin/bash
# Known issue: N40.
# Promise: L13 (an acknowledged submit is durable and on the branch), W34.
# Trigger: the Git setting push.recurseSubmodules=only, with which `git push` exits with 0 and sends no ref of the superproject.
# Expected: `weir submit` lands the commit, or fails.
# Failure: it prints "Commit X is on main as X" and exits with 0, at each repetition too. The server never received the commit.
# CONTROL=1: push.recurseSubmodules=on-demand.
. "$(dirname "$0")/lib.sh"
start_cluster 1 0
seed_repository
clone_with_weir ada
use_identity ada
git config --global push.recurseSubmodules "$(is_control && echo on-demand || echo only)"
commit_file src/a.c v1
output=$(weir submit) || exit 0
git config --global --unset push.recurseSubmodules
[ "$(read_remote_file main src/a.c)" = v1 ] || report_wrong "weir submit exited with 0 and printed '$output', but main lacks the commit"
