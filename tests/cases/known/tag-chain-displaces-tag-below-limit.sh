#!/bin/bash
# Promise: of the commits that only a tag names, `weir pin` pins "first those that no other tag reaches".
# Trigger: a workspace has 250 branches, a chain of 790 build tags and one older tag, all deleted on the server.
#   252 pins cover them, and the quota is 1,000.
# Expected: the older tag is pinned.
# Failure: the chain takes the rest of the quota, since the tags are reordered only if there are over 800.
# CONTROL=1: the chain has 900 tags.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file file 1
is_control && tag_count=900 || tag_count=790
python3 - "$tag_count" <<'END' | git fast-import --quiet || fail_setup "no history"
import sys
def print_commit(ref, unix_time, parent):
    print(f"commit {ref}\ncommitter t <t@example.invalid> {unix_time} +0000\ndata 0\nfrom {parent}")
    print(f"M 644 inline file\ndata {len(ref)}\n{ref}")
print_commit("refs/tags/older", 1600000000, "refs/heads/main^0")
for index in range(int(sys.argv[1])):
    print_commit(f"refs/tags/build{index}", 1700000000 + index, f"refs/tags/build{index - 1}" if index else "refs/heads/main^0")
for index in range(250):
    print_commit(f"refs/heads/topic{index}", 1700000000 + index, "refs/heads/main^0")
END
git push -q --mirror "$REMOTE" && weir -q clone "$REMOTE" "$WORK/workspace" || fail_setup "no workspace"
git -C "$WORK/workspace" fetch -q --tags origin 'refs/heads/topic*:refs/heads/topic*' || fail_setup "no fetch"
git for-each-ref --format=':%(refname)' refs/tags 'refs/heads/topic*' | xargs git push -q "$REMOTE" || fail_setup "no deletion"
cd "$WORK/workspace" || exit 2
weir -q fetch 2>/dev/null
output=$(weir pin 2>&1) || report_wrong "weir pin exited with $?: $(head -1 <<<"$output")"
report_right "every tag is covered"
