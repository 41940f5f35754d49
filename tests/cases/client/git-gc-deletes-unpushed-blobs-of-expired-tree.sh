#!/usr/bin/env bash
# Known issue: N50.
# Promise: W29 (after expiry, local commits and files are intact), W28, W1, B10.
# Trigger: a colleague's branch adds the directory third_party/library, and the workspace fetches its trees. The branch is deleted.
#          The user imports the same files in an unpushed commit, and switches back to main. Syncs and fetches go on for longer than
#          the retention period. Then a plain "git gc" runs, when the user's loose objects are older than two weeks.
#          In the control the colleague's directory has other content.
# Expected: the user's commit stays readable and can be pushed.
# Failure: Git does not traverse the tree, which is in a promisor pack, and prunes the user's blobs. Weir has not pinned them, since they
#         were stored, and the server has deleted its copies. The committed files exist nowhere.
. "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster --retention 6s
import_library() {
  mkdir -p "$1/third_party/library"
  seq "$2" 1000 >"$1/third_party/library/library.c"
}
echo 1 >source/README
commit_source first
push_source
git -C source switch -qc abandoned
import_library source $((1 + CONTROL))
commit_source "Import the library"
push_source abandoned
weir -q clone "$REPOSITORY_URL" game || fail_setup clone
push_source :abandoned
cd game || exit 2
git switch -qc topic
import_library . 1
git add -A
git commit -qm "Add the library"
weir -q sync main || fail_setup "switch to main"
for round in $(seq 18); do
  weir -q fetch && weir -q pin && weir -q admin gc game >/dev/null || fail_setup "round $round"
  sleep 1
done
[ "$(git show topic:third_party/library/library.c)" = "$(seq 1000)" ] || fail_setup "the file is unreadable before git gc"
find .git/objects/?? -type f -exec touch -d '15 days ago' {} + # The time that a retention of 14 days would have taken.
git gc -q || fail_setup gc
output=$(git show topic:third_party/library/library.c 2>&1)
[ "$output" = "$(seq 1000)" ] || report_wrong "the unpushed commit's file is lost: $output; $(weir verify 2>&1)"
