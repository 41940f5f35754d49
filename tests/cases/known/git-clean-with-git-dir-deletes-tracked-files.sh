#!/bin/bash
# Promise: Git in a mount sees the true index or fails, also while an ancestor is renamed.
# Trigger: GIT_DIR has the value of `git rev-parse --absolute-git-dir`, as in hooks and scripts. The parent directory of the mount is
#   renamed while `git clean -fd` starts. A named pipe as its trace file only pauses Git before it reads the index.
# Expected: tracked files and their edits stay.
# Failure: Git reads the index as absent, and deletes them.
# Control: the same rename without GIT_DIR.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file edited v1
commit_file directory/other v1
git push -q $REMOTE main
mkdir $WORK/job
weir -q clone --virtual $REMOTE $WORK/job/game || fail_setup "no mount"
echo "unsaved work" >$WORK/job/game/edited
mkfifo $WORK/trace
git_directory=$(git -C $WORK/job/game rev-parse --absolute-git-dir)
(
  cd $WORK/job/game || exit 2
  is_control || export GIT_DIR=$git_directory
  GIT_TRACE=$WORK/trace exec git clean -fd
) >$WORK/clean.log 2>&1 &
git_pid=$!
wait_until 10 grep -qE 'wait_for_partner|fifo_open|pipe_wait' /proc/$git_pid/wchan || fail_setup "Git did not open its trace file"
mv $WORK/job $WORK/renamed
timeout 30 cat $WORK/trace >/dev/null
wait $git_pid
exit_code=$?
[ "$(cat $WORK/renamed/game/edited)" = "unsaved work" ] || report_wrong "git clean exited with $exit_code, and deleted the edited tracked file: $(tr '\n' ' ' <$WORK/clean.log)"
report_right "the edit is intact"
