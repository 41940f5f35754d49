#!/usr/bin/env bash
# Promise: stock Git works in a workspace, and git-remote-weir serves its lazy fetches. It needs Git 2.56, in NEWEST_GIT_BIN.
# Trigger: "git pull --no-rebase" merges 100 files that both sides have changed without a conflict, and needs one absent blob.
#          Git 2.56 then also asks for merged blobs that it has just written, as in any partial clone. The control hydrates first.
# Expected: the merge succeeds. git-remote-weir sees that these blobs are stored.
# Failure: git-remote-weir takes the request for a refetch and sends them to the server: "object ... is not in the repository".
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
[ -x "${NEWEST_GIT_BIN:-}/git" ] || fail_setup "NEWEST_GIT_BIN has no git"
PATH=$NEWEST_GIT_BIN:$PATH
start_dev_cluster 1
for index in $(seq 100); do seq "$index" $((index + 30)) >"source/file$index"; done
commit_source first
push_source
weir -q clone "$REMOTE" game || fail_setup clone
for index in $(seq 100); do echo theirs >>"source/file$index"; done
echo new >source/new-file
commit_source second
push_source
cd game || exit 2
sed -i '1s/^/mine /' file*
git commit -qam mine
[ "$CONTROL" != 1 ] || { weir -q fetch && weir -q hydrate; } || fail_setup hydrate
output=$(git pull -q --no-rebase --no-edit 2>&1 >/dev/null) || report_wrong "git pull exited with $?: $output"
