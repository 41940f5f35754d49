#!/bin/bash
# Promise: only a transient failure is repeated; a request past a limit is refused at once.
# Trigger: a shallow `git fetch` with a sparse:oid filter passes the limit for paths, which the node reports on side band 3.
# Expected: the fetch fails at once, as in release 0.3.0. Failure: the helper repeats the request until weir.retryTimeout has passed.
# CONTROL=1 stays within the limit.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git config --global weir.retryTimeout 30s
echo '*' >source/patterns
commit_source first
tree=$(git -C source rev-parse 'HEAD^{tree}')
depth=40
[ "$CONTROL" = 0 ] || depth=2
for _ in $(seq $depth); do tree=$(printf '040000 tree %s\t%s\n' "$tree" a "$tree" b | git -C source mktree); done
push_source main "$(git -C source commit-tree -m large -p HEAD "$tree"):refs/heads/large"
weir -q clone --depth 1 "$REMOTE" workspace || fail_setup clone
start=$SECONDS
output=$(git -C workspace fetch -q --depth 1 --filter="sparse:oid=$(git -C source rev-parse HEAD:patterns)" origin large 2>&1)
((SECONDS - start < 20)) || report_wrong "the refusal took $((SECONDS - start)) s: $output"
