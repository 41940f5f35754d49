#!/bin/bash
# Known issue: the README describes it.
# Trigger: a file of a submodule with sparse patterns that are not a cone is saved while Git checks that out. A filter driver of an earlier file saves it.
# Expected: the save is kept. Failure: Git overwrites it, and the sync exits with 0.
# Control: the patterns are a cone, so weir writes the files.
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
if is_control; then git -C lib sparse-checkout set docs; else git -C lib sparse-checkout set --no-cone '/*' '!docs'; fi
git -C lib config filter.save.smudge "echo mine >b; touch $WORK/saved; cat"
weir -q sync --recurse-submodules
exit_code=$?
[ -e $WORK/saved ] || fail_setup "the driver did not run"
[ "$(cat lib/b)" = mine ] || report_wrong "the sync exits with $exit_code, and lib/b has '$(cat lib/b)'"
report_right "the save is kept"
