#!/usr/bin/env bash
# Promise: migration.md, "Convert": afterwards large files are in Weir, and clients need no git-lfs.
# Trigger: .gitattributes has a tab after the pattern. The guide is followed as written, and an artist who still has git-lfs edits the file.
# Expected: the edit is stored in Weir. Failure: the repair removes the line that cancels the filter, but not `filter=lfs`. The commit
#   has an LFS pointer, whose content no server stores.
# CONTROL=1: a space in place of the tab.
# Needs git-lfs. MIGRATION_GUIDE names the guide, whose commands for the repair are run; the default is below the current directory.
MIGRATION_GUIDE=${MIGRATION_GUIDE:-$PWD/docs/operators/migration.md}
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
git lfs install >/dev/null || fail_setup "install git-lfs"
repair_commands=$(sed -n '/^weir clone .* && cd game$/,/^```/p' "$MIGRATION_GUIDE" | sed '1d;$d')
[ -n "$repair_commands" ] || fail_setup "set MIGRATION_GUIDE"
start_named_nodes a ""
create_repository game
separator=$'\t'
((CONTROL)) && separator=' '
echo "*.psd${separator}filter=lfs diff=lfs merge=lfs -text" >.gitattributes
git add .gitattributes
commit_random_file hero.psd 100000
git lfs migrate export --everything --include='*' >/dev/null 2>&1 || fail_setup "the export failed"
git -c core.hooksPath=/dev/null push -q -o import "$REMOTE" main || fail_setup "the import failed"
weir clone -q "$REMOTE" "$WORK/game" >/dev/null 2>&1 || fail_setup "the clone failed"
cd "$WORK/game" || fail_setup "no clone"
bash -ec "$repair_commands" >"$WORK/repair.log" 2>&1 || fail_setup "the repair failed: $(tail -3 "$WORK/repair.log")"
commit_random_file hero.psd 100000
blob_size=$(git cat-file -s HEAD:hero.psd)
((blob_size == 100000)) && exit 0
output=$(weir submit 2>&1)
report_wrong "the edit of hero.psd was committed as a pointer of $blob_size bytes; weir submit exited with $?: $output"
