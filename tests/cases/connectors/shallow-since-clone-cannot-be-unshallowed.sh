#!/usr/bin/env bash
# Promise: `deepen-since` works. Git's own server has the same defect.
# Trigger: `git clone --shallow-since` where one boundary commit is reachable only through another, then `git fetch --unshallow`.
# Expected: the clone's shallow file names only commits that were sent, and the fetch succeeds.
# Failure: the server names a boundary commit that it does not send. Each later --unshallow fails with "error in object: unshallow".
# CONTROL=1 clones with --depth=1.
. "$(dirname "$0")/../lib.sh"
configure_git weir.cacheSize=0 weir.retryTimeout=10s
start_cluster 1 0
create_commit() { GIT_COMMITTER_DATE="$1 +0000" git commit-tree -m $1 "${@:2}" $(git mktree </dev/null); } # TIME [-p PARENT]...
root=$(create_commit 1600000000)
old_topic=$(create_commit 1600000100 -p $root)
recent=$(create_commit 1600002000 -p $root)
git push -q $REMOTE $(create_commit 1600003000 -p $recent -p $old_topic):refs/heads/main || fail_setup push
is_control && depth_option=--depth=1 || depth_option=--shallow-since=1600001000
git clone -q $depth_option $REMOTE $WORK/clone || fail_setup clone
output=$(git -C $WORK/clone fetch -q --unshallow 2>&1) || report_wrong "git fetch --unshallow failed: $(head -1 <<<"$output")"
