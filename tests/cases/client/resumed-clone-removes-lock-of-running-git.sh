#!/bin/bash
# Promise: stock Git works concurrently, and a lock file of Git fails a command after 3 s.
# Trigger: a clone fails in a submodule, so it stays resumable. Its user works in it, and repeats the clone
# while `git commit -a` runs a pre-commit hook that takes a few seconds.
# Expected: the clone waits, succeeds or exits with 3, and the commit has the edit and every other file.
# Failure: the clone removes the running Git's index.lock. Git commits an empty tree, which deletes every file.
# CONTROL=1 runs `weir sync --recurse-submodules` in place of the repeated clone.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git init -q library && echo 1 >library/file && commit_all library first
echo 1 >source/a && echo 2 >source/b
git config -f source/.gitmodules submodule.library.path library
git config -f source/.gitmodules submodule.library.url "$WEIR_URL/library.git"
git -C source add -A
git -C source update-index --add --cacheinfo "160000,$(git -C library rev-parse HEAD),library"
{ git -C source commit -qm first && git -C source push -q "$REMOTE" main; } || fail_setup push
weir -q clone --recurse-submodules "$REMOTE" workspace 2>clone.log && fail_setup "the first clone succeeded"
[ -f workspace/a ] || fail_setup "$(cat clone.log)"
{ weir admin repo create library >/dev/null && git -C library push -q "$WEIR_URL/library.git" main; } || fail_setup library
mkdir -p workspace/.git/hooks
cat >workspace/.git/hooks/pre-commit <<HOOK
#!/bin/sh
touch "$WORK/hook-started"
for _ in \$(seq 600); do [ -e "$WORK/hook-may-end" ] || sleep .1; done
HOOK
chmod +x workspace/.git/hooks/pre-commit
echo edit >workspace/a
git -C workspace commit -qam edit >commit.log 2>&1 &
commit_pid=$!
wait_until 30 test -e hook-started || fail_setup "the hook did not start"
if [ "$CONTROL" = 1 ]; then
  weir -q -C workspace sync --recurse-submodules >/dev/null 2>&1
else
  weir -q clone --recurse-submodules "$REMOTE" workspace
fi
clone_status=$?
touch hook-may-end
wait "$commit_pid"
commit_status=$?
changes=$(git -C workspace diff --name-status origin/main HEAD)
[[ $commit_status = 0 && $changes = $'M\ta' ]] ||
  report_wrong "weir exited with $clone_status and git commit with $commit_status; the commit has: $changes; $(cat commit.log)"
exit 0
