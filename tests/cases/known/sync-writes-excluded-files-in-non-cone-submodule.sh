#!/bin/bash
# Promise: docs/users/working-tree.md: Git writes the files of a submodule whose sparse patterns are not a cone.
# Trigger: the submodule has the non-cone patterns '/*' '!/*/' '/assets/ui/', which exclude assets/big.bin.
# Expected: the sync writes no excluded file. Actual: it reads the patterns as a cone, and writes assets/big.bin.
# CONTROL=1 adds a wildcard pattern that matches nothing, so weir leaves the checkout to Git.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null
git init -q $WORK/library
publish_library() ( # CONTENT
  cd $WORK/library && commit_file assets/ui/icon $1 && commit_file assets/big.bin $1 && commit_file assets/$1.bin $1 && git push -q $WEIR_URL/library.git main
)
publish_library old || fail_setup "no library"
git submodule -q add $WEIR_URL/library.git lib && git commit -qm library && git push -q $REMOTE main || fail_setup "no push"
weir -q clone --recurse-submodules $REMOTE $WORK/workspace || fail_setup "no clone"
publish_library new && git -C lib pull -q && git commit -qam update && git push -q $REMOTE main || fail_setup "no update"
cd $WORK/workspace || exit 2
patterns=('/*' '!/*/' '/assets/ui/')
is_control && patterns+=('*.none')
git -C lib sparse-checkout set --no-cone "${patterns[@]}"
[ "$(ls lib/assets)" = ui ] || fail_setup "Git does not exclude assets/big.bin"
weir -q sync --recurse-submodules || fail_setup "no sync"
[ "$(ls lib/assets)" = ui ] || report_wrong "the sync exits with 0, and lib/assets has $(ls lib/assets | xargs)"
report_right "lib/assets has only ui"
