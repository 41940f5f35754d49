#!/usr/bin/env bash
# Promise: docs/operators/migration.md, "Convert": after the repair of the attributes, files have the right contents.
# Trigger: the repository has `* text=auto eol=crlf`, so .gitattributes itself is checked out with CRLF. The guide is followed as written.
# Expected: a new clone has the bytes of the former LFS file. Failure: the guide's `sed` pattern ends in `diff$`, which misses the line
#   before a CR. The other edit applies, so the commit and the submit succeed. Every later checkout inserts CRs into binary files.
# CONTROL=1: .gitattributes is checked out with LF.
# Needs git-lfs. IMPORT_SCRIPT names the import script; the default is weir-import-repository, or scripts/import-repository below the
# current directory. MIGRATION_GUIDE names the guide, whose commands for the repair are run; the default is below the current directory.
IMPORT_SCRIPT=${IMPORT_SCRIPT:-$(command -v weir-import-repository || echo "$PWD/scripts/import-repository")}
MIGRATION_GUIDE=${MIGRATION_GUIDE:-$PWD/docs/operators/migration.md}
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
[ -f "$IMPORT_SCRIPT" ] && [ -f "$MIGRATION_GUIDE" ] && git lfs install >/dev/null || fail_setup "set IMPORT_SCRIPT and MIGRATION_GUIDE, and install git-lfs"
repair_commands=$(sed -n '/^weir clone .* && cd game$/,/^```/p' "$MIGRATION_GUIDE" | sed '1d;$d')
[ -n "$repair_commands" ] || fail_setup "the guide has no commands after its clone"
start_named_nodes a ""
create_repository game
printf '%s\n' '* text=auto eol=crlf' '*.psd filter=lfs diff=lfs merge=lfs -text' >.gitattributes
[ $CONTROL = 0 ] || echo '.gitattributes eol=lf' >>.gitattributes
head -c 100000 /dev/urandom >hero.psd
git init -q --bare $WORK/old.git
git remote add origin file://$WORK/old.git
{ git add -A && git commit -qm first && git push -q origin main && cd $WORK && git clone -q --mirror file://$WORK/old.git game.git &&
  (cd game.git && git lfs fetch --all && git lfs migrate export --everything --include='*' --object-map=../old-to-new-commits.csv &&
    [ -z "$(git lfs ls-files --all)" ] && git config core.hooksPath /dev/null) &&
  bash "$IMPORT_SCRIPT" game.git $REMOTE && weir clone $REMOTE; } >$WORK/setup.log 2>&1 || fail_setup "$(tail -1 $WORK/setup.log)"
(cd game && bash -ec "$repair_commands") >$WORK/repair.log 2>&1 || exit 0
weir clone -q $REMOTE fresh >/dev/null 2>&1 || fail_setup "clone failed"
cmp -s source/hero.psd fresh/hero.psd ||
  report_wrong "after the repair, hero.psd has $(stat -c %s fresh/hero.psd) bytes in a new clone, and 100000 in the original"
