#!/bin/bash
# Known issue: the README describes it.
# Trigger: a filter driver kills the sync at a new file of a submodule. The workspace then returns to its previous commit.
# Expected: that sync succeeds, with the old files. Failure: it exits with 3, and the submodule has files of both commits.
# Control: the driver works.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no library"
commit_file .gitattributes 'z filter=driver'
commit_file file old
git push -q $WEIR_URL/library.git main
git init -q ../outer && cd ../outer && git submodule -q add $WEIR_URL/library.git lib && git commit -qm first || fail_setup "no submodule"
first_commit=$(git rev-parse HEAD)
git push -q $REMOTE main
weir -q clone --recurse-submodules $REMOTE $WORK/workspace || fail_setup "no workspace"
(cd lib && commit_file file new && commit_file z new && git push -q origin HEAD:main) && git commit -qam second && git push -q $REMOTE main || fail_setup "no second commit"
cd $WORK/workspace || exit 2
if is_control; then driver='cat'; else driver='kill -KILL 0'; fi
git -C lib config filter.driver.smudge "$driver"
git -C lib config filter.driver.clean cat
git -C lib config filter.driver.required true
setsid -w weir -q sync --recurse-submodules 2>/dev/null && ! is_control && fail_setup "the sync was not killed"
output=$(weir -q sync --recurse-submodules $first_commit 2>&1) || report_wrong "$output"
[ "$(cat lib/file)" = old ] || report_wrong "lib/file has the content of the second commit"
report_right "the submodule has its old files"
