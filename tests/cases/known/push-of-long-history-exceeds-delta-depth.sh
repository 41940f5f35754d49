#!/bin/bash
# Promise: a workspace is an ordinary partial clone, and a push from it that breaks no rule succeeds.
# Trigger: `git push` in a workspace sends 10,100 commits, each of which changes one file.
# Expected: the push succeeds.
# Failure: the server refuses the pack that the remote helper has written: "a delta chain is longer than 10000".
# Control: the same commits are pushed to the HTTP URL, without the helper.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
for index in $(seq 50); do echo 0 >"file$index"; done
git add .
start_lock_project
python3 - <<'END' | git fast-import --quiet || fail_setup "no commits"
for index in range(10_100):
    print(f"commit refs/heads/long\ncommitter t <t@example.invalid> {1700000000 + index} +0000\ndata 1\nx")
    if index == 0:
        print("from refs/heads/main^0")
    print(f"M 644 inline file{index % 50 + 1}\ndata {len(str(index)) + 1}\nv{index}")
END
git repack -q -f -d
is_control && remote=$REMOTE || remote=origin
git push -q "$remote" long 2>"$WORK/push.log" || report_wrong "$(tr '\n' ' ' <"$WORK/push.log")"
report_right "the push has succeeded"
