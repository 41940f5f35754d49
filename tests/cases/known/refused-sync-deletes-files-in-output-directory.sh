#!/bin/bash
# Promise: W20, V15: an unforced sync that exits with 3 changes nothing in a submodule's directory that may be local work.
# Trigger: the output directory deps has a patched copy of a library at deps/lib, and a commit adds that library as a submodule there.
# Expected: the refusal leaves the copy intact. Actual: it exits with 3 after deleting every unpatched file, and leaves a .git without an index.
# CONTROL=1 makes deps no output directory.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null
git init -q $WORK/library
(cd $WORK/library && commit_file a.c a && commit_file b.c b && commit_file src/c.c c && git push -q $WEIR_URL/library.git main) || fail_setup "no library"
commit_file readme text && git push -q $REMOTE main || fail_setup "no push"
if is_control; then output_directory=out; else output_directory=deps; fi
weir -q clone --virtual --output-directory $output_directory $REMOTE $WORK/workspace || fail_setup "no mount"
git submodule -q add $WEIR_URL/library.git deps/lib && git commit -qm library && git push -q $REMOTE main || fail_setup "no submodule"
cd $WORK/workspace && mkdir -p deps/lib && git -C $WORK/library archive HEAD | tar -xC deps/lib && echo patch >>deps/lib/a.c || fail_setup "no copy"
weir -q sync --recurse-submodules 2>$WORK/sync.log
exit_code=$?
[ -e deps/lib/b.c ] && [ -e deps/lib/src/c.c ] || report_wrong "the sync exits with $exit_code, and deps/lib has only: $(ls -A deps/lib | xargs)"
report_right "the sync exits with $exit_code, and the files are kept"
