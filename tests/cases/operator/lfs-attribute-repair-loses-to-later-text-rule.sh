#!/usr/bin/env bash
# Promise: both Git LFS procedures give correct file contents. Needs git-lfs.
# Trigger: "Convert" in migration.md, where `* text=auto eol=crlf` follows the LFS patterns in .gitattributes. Under Git LFS that
#   line converts only the pointer, so checkouts have the file's exact bytes.
# Expected: a clone after the repair has the same bytes. Failure: each former LFS file without a NUL byte gets CRs.
# CONTROL=1: that line precedes the LFS patterns.
repair_commands=$(sed -n '/^weir clone .* && cd game$/,/^```/p' "${MIGRATION_GUIDE:-docs/operators/migration.md}" | sed '1d;$d')
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
cd "$WORK" || exit 2
declare_nodes a
export WEIR_URL=${URL[a]}
git lfs install >/dev/null || fail_setup "git-lfs is not installed"
write_config a a
start_node a
wait_until 90 is_ready a || fail_setup "voter a is not ready"
weir admin repo create game >/dev/null || fail_setup "repo create failed"
lines=('*.obj filter=lfs diff=lfs merge=lfs -text' '* text=auto eol=crlf')
((CONTROL)) && lines=("${lines[1]}" "${lines[0]}")
printf '%s\n' "${lines[@]}" >source/.gitattributes
seq 1000 >source/mesh.obj
git init -q --bare -b main old.git
(
  set -e
  cd source
  git add .
  git commit -qm First
  git remote add origin "file://$WORK/old.git"
  git push -q origin main
  cd ..
  git clone -q "file://$WORK/old.git" before
  git clone -q --mirror "file://$WORK/old.git" game.git
  cd game.git
  git lfs fetch --all
  git lfs migrate export --everything --include='*' --object-map=../old-to-new-commits.csv
  git config core.hooksPath /dev/null
  git push -o import --mirror "$WEIR_URL/game.git"
  cd ..
  weir clone "$WEIR_URL/game.git"
  cd game
  bash -ec "$repair_commands"
  cd ..
  weir clone "$WEIR_URL/game.git" after
) >migration.log 2>&1
weir daemon stop >/dev/null 2>&1
[ -f after/mesh.obj ] || fail_setup "$(tail -3 migration.log)"
cmp -s source/mesh.obj before/mesh.obj || fail_setup "Git LFS did not check out the exact bytes"
cmp -s before/mesh.obj after/mesh.obj ||
  report_wrong "mesh.obj had $(wc -c <before/mesh.obj) bytes under Git LFS, and has $(wc -c <after/mesh.obj) after the repair"
