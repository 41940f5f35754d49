#!/bin/bash
# Trigger: the user has configured a mirror as a submodule's URL. The mirror is behind when an unforced sync needs a new commit.
# Expected: the configured URL stays, whether or not the sync succeeds.
# Failure: the sync replaces it with that of .gitmodules, with a warning.
# Control: the mirror is current.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
for name in library mirror; do weir admin repo create $name >/dev/null; done
MIRROR=$WEIR_URL/mirror.git
git init -q $WORK/library
push_library() { (
  cd $WORK/library || exit 2
  commit_file file $1
  shift
  for name in "$@"; do git push -q $WEIR_URL/$name.git main; done
); }
push_library v1 library mirror
git submodule -q add $WEIR_URL/library.git library
git commit -qm library
git push -q $REMOTE main
weir -q clone --recurse-submodules $REMOTE $WORK/workspace || fail_setup "no clone"
git -C $WORK/workspace config submodule.library.url $MIRROR
git -C $WORK/workspace/library remote set-url origin $MIRROR
if is_control; then push_library v2 library mirror; else push_library v2 library; fi
git -C library pull -q
git commit -qam update
git push -q $REMOTE main
cd $WORK/workspace || exit 2
weir sync --recurse-submodules >$WORK/sync.log 2>&1
exit_code=$?
configured_url=$(git config submodule.library.url) remote_url=$(git -C library remote get-url origin)
[ $configured_url = $MIRROR ] && [ $remote_url = $MIRROR ] && report_right "the URL stays; exit code $exit_code"
report_wrong "the sync exited with $exit_code; the configured URL is $configured_url and the remote's is $remote_url: $(grep -m1 warning $WORK/sync.log)"
