#!/bin/bash
# Promise: `weir sync --force` ends at the server's commit whatever the last job left, and discards changes in submodules.
# Trigger: a job edits a file of a submodule and hides that with `git update-index --assume-unchanged`. The next
#          commit deletes the file.
# Expected: exit code 0, and the submodule is at its commit.
# Failure: exit code 9, "Entry 'settings' not uptodate. Cannot merge". HEAD has moved, and the submodule has not.
# CONTROL=1 edits the file without the bit.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no repository"
git init -q library
git config -f .gitmodules submodule.library.path library
git config -f .gitmodules submodule.library.url ../library.git
push_version() {
  git -C library add -A && git -C library commit -qm "$1" && git -C library push -q "$WEIR_URL/library.git" main &&
    git add -A 2>/dev/null && git commit -qm "$1" && git push -q "$REMOTE" main || fail_setup "no push of version $1"
}
echo 1 | tee library/settings >library/file
push_version 1
weir -q clone --recurse-submodules "$REMOTE" "$WORK/workspace" || fail_setup "no clone"
rm library/settings
push_version 2
cd "$WORK/workspace" || exit 2
is_control || git -C library update-index --assume-unchanged settings || fail_setup "no bit"
echo edit >>library/settings
output=$(weir -q sync --force --clean --recurse-submodules 2>&1) || report_wrong "the sync exited with $?: $output"
[ ! -e library/settings ] || report_wrong "the deleted file remains"
report_right "the submodule is at its commit"
