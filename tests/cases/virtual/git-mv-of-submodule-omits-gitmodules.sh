#!/usr/bin/env bash
# Promise: stock Git works in a mount as in a plain checkout.
# Trigger: `git mv SUBMODULE NEW_PATH && git commit` (or `git rm SUBMODULE`). Git asks the fsmonitor hook, which `weir clone --virtual` sets
#   and the manual says to keep, before it rewrites .gitmodules. It then takes that file for unchanged and does not stage it.
# Expected: the commit has the moved gitlink and the new path in .gitmodules.
# Failure: both commands exit with 0, and the commit has the old .gitmodules, so `git submodule update --init` fails in every clone of it.
#   Git 2.39 and 2.56 behave alike.
# CONTROL=1 uses a workspace of real files.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
weir admin repo create library >/dev/null && git init -q library && git -C library commit -q --allow-empty -m first &&
  git -C library push -q "$WEIR_URL/library.git" main && git -C source submodule -q add "$WEIR_URL/library.git" library || fail_setup submodule
commit_and_push_source
option=--virtual
! is_control || option=
timeout 60 weir clone $option --recurse-submodules "$REMOTE" game >/dev/null || fail_setup clone
cd game || exit 2
timeout 20 mkdir third_party
timeout 60 git mv library third_party/library && timeout 60 git commit -qm "Move the submodule" || {
  echo "OK: Git refused"
  exit 0
}
committed_path=$(timeout 60 git config --blob HEAD:.gitmodules submodule.library.path)
[ "$committed_path" = third_party/library ] ||
  report_wrong "the commit has the gitlink at third_party/library, and its .gitmodules says path = $committed_path"
echo "OK: the commit has the new .gitmodules"
