#!/bin/bash
# Promise: W28, and "If the quota does not suffice, branches and stashes come before tags" (docs/users/commands.md).
# Trigger: `weir pin` has pinned a chain of 790 build tags of a deleted branch, which one pin covers. Later the server
#   deletes 250 branches that the workspace has. 251 pins cover everything, and the quota is 1,000.
# Expected: every branch is pinned.
# Failure: 40 branches are refused at each renewal, which also renews the 789 redundant pins.
# CONTROL=1 deletes the tags and the branches at once.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file file 1
python3 - <<'END' | git fast-import --quiet || fail_setup "no history"
def print_commit(ref, unix_time, parent):
    print(f"commit {ref}\ncommitter t <t@example.invalid> {unix_time} +0000\ndata 0\nfrom {parent}")
    print(f"M 644 inline file\ndata {len(ref)}\n{ref}")
for index in range(790):
    print_commit(f"refs/tags/build{index}", 1700000000 + index, f"refs/tags/build{index - 1}" if index else "refs/heads/main^0")
for index in range(250):
    print_commit(f"refs/heads/topic{index}", 1700000000 + index, "refs/heads/main^0")
END
git push -q --mirror "$REMOTE" && weir -q clone "$REMOTE" "$WORK/workspace" || fail_setup "no workspace"
git -C "$WORK/workspace" fetch -q origin 'refs/heads/topic*:refs/heads/topic*' || fail_setup "no fetch"
delete_refs() { git for-each-ref --format=':%(refname)' "$1" | xargs git push -q "$REMOTE" || fail_setup "no deletion of $1"; }
delete_refs refs/tags
is_control || weir -q -C "$WORK/workspace" pin >/dev/null || fail_setup "the first pin failed"
delete_refs 'refs/heads/topic*'
weir -q -C "$WORK/workspace" pin >/dev/null 2>&1
output=$(weir -C "$WORK/workspace" pin 2>&1) && report_right "every branch is pinned"
exit_code=$?
listed_count=$(git for-each-ref --format='%(objectname)' 'refs/heads/topic*' | grep -cFf - <(echo "$output"))
((listed_count > 0)) || fail_setup "weir pin exited with $exit_code: $output"
report_wrong "weir pin exited with $exit_code and lists $listed_count branches: $(sed -n '1p;/more/p' <<<"$output" | xargs -d '\n')"
