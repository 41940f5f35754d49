#!/usr/bin/env bash
# Promise: a sync gives the result of its Git counterpart.
# Trigger: tools/sdk/ has an ignored build output when the user narrows the profile to src, so the directory stays. A later commit
#          replaces it by a symbolic link, and the user runs "weir sync". The control uses Git for the narrowing and the pull.
# Expected: "git status" is clean, or the sync refuses or warns.
# Failure: the sync exits with 0 and no warning. Git then shows tools/sdk as deleted, and "git pull --rebase" refuses to run.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
mkdir -p source/src source/tools/sdk
echo 1 >source/src/main.c
echo 1 >source/tools/sdk/sdk.c
echo '*.o' >source/.gitignore
commit_source first
push_source
weir -q clone "$REMOTE" game || fail_setup clone
rm -r source/tools/sdk
ln -s sdk-2.0 source/tools/sdk
commit_source second
push_source
cd game || exit 2
echo output >tools/sdk/sdk.o
if [ "$CONTROL" = 1 ]; then
  git sparse-checkout set --cone --sparse-index src && git pull -q || fail_setup pull
else
  weir -q profile switch -d src || exit 0
  warnings=$(weir -q sync 2>&1) && [ -z "$warnings" ] || exit 0
fi
changes=$(git status --short)
[ -z "$changes" ] || report_wrong "git status: $changes; git pull --rebase: $(git pull --rebase 2>&1)"
