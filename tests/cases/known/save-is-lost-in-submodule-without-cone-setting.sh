#!/bin/bash
# Promise: W8, and docs/users/working-tree.md: weir keeps saves in a submodule whose sparse patterns are a cone.
# Trigger: the patterns have cone form, core.sparseCheckoutCone is unset, and a file is saved during the update.
# Expected: the save is kept. Failure: Git overwrites it, and the sync exits with 0.
# CONTROL=1 keeps the setting.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null
git init -q $WORK/library
publish_library() ( # CONTENT
  cd $WORK/library && commit_file a $1 && commit_file b $1 && git push -q $WEIR_URL/library.git main
)
(cd $WORK/library && commit_file .gitattributes 'a filter=save')
publish_library old || fail_setup "no library"
git submodule -q add $WEIR_URL/library.git lib && git commit -qm library && git push -q $REMOTE main || fail_setup "no push"
weir -q clone --recurse-submodules $REMOTE $WORK/workspace || fail_setup "no clone"
publish_library new && git -C lib pull -q && git commit -qam update && git push -q $REMOTE main || fail_setup "no update"
cd $WORK/workspace || exit 2
git -C lib sparse-checkout set docs
is_control || git -C lib config --worktree --unset core.sparseCheckoutCone
git -C lib config filter.save.smudge "echo mine >b; touch $WORK/saved; cat"
weir -q sync --recurse-submodules
exit_code=$?
[ -e $WORK/saved ] || fail_setup "the driver did not run"
[ "$(cat lib/b)" = mine ] || report_wrong "the sync exits with $exit_code, and lib/b has '$(cat lib/b)'"
report_right "the save is kept"

