#!/usr/bin/env bash
# Promise: "A driver that weir.skipFilter lists is not run, and its files are written as stored."
# Trigger: a submodule's driver fails. The user sets weir.skipFilter in the workspace, as the error message says.
# Expected: the next sync writes the file as stored, or the message names the submodule's configuration.
# Failure: the sync exits with 9 and the same advice. CONTROL=1 sets the key in the submodule.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1 --repo library
git init -q library
git -C source config -f .gitmodules submodule.library.path library
git -C source config -f .gitmodules submodule.library.url "${LIBRARY_URL:-../library.git}"
# Commits the files of library/, and pushes that commit and a gitlink to it.
push_version() {
  { git -C library add -A && git -C library commit -qm "$1" &&
    git -C library push -q --no-verify "$WEIR_URL/library.git" main &&
    git -C source update-index --add --cacheinfo "160000,$(git -C library rev-parse HEAD),library" .gitmodules &&
    git -C source commit -qm "$1" && git -C source push -q --no-verify "$WEIR_URL/game.git" main; } >push.log 2>&1 || fail_setup "push of $1: $(cat push.log)"
}
git config --global filter.asset.smudge "test ! -e '$WORK/outage' && cat"
git config --global filter.asset.clean cat
git config --global filter.asset.required true
echo '*.dat filter=asset' >library/.gitattributes
echo 1 >library/level.dat
push_version 1
weir -q clone --recurse-submodules "$WEIR_URL/game.git" workspace || fail_setup clone
echo 2 >library/level.dat
push_version 2
touch outage
if [ "$CONTROL" = 1 ]; then directory=workspace/library; else directory=workspace; fi
git -C "$directory" config weir.skipFilter asset
output=$(weir -q -C workspace sync --recurse-submodules 2>&1) && exit 0
[[ $output != *"set weir.skipFilter to the driver's name" ]] || report_wrong "the key is set, but: $(tail -1 <<<"$output")"
