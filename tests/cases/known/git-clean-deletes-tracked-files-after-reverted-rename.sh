#!/bin/bash
# Promise: Git in a mount sees the true index or fails, also while an ancestor is renamed.
# Trigger: the parent directory of a mount is renamed while `git clean -fd` starts, and renamed back before Git removes files.
#   Two named pipes only pause Git: its trace file before it reads the index, and an untracked .gitignore afterwards.
# Expected: tracked files and their edits stay.
# Failure: Git reads the index as absent, and deletes them.
# Control: the same pauses with no rename.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file edited v1
commit_file directory/other v1
git push -q $REMOTE main
mkdir $WORK/job
weir -q clone --virtual $REMOTE $WORK/job/game || fail_setup "no mount"
echo "unsaved work" >$WORK/job/game/edited
mkfifo $WORK/trace $WORK/job/game/.gitignore
(
  cd $WORK/job/game || exit 2
  GIT_TRACE=$WORK/trace exec git clean -fd
) >$WORK/clean.log 2>&1 &
git_pid=$!
is_opening_pipe() { grep -qE 'wait_for_partner|fifo_open|pipe_wait' /proc/$git_pid/wchan; }
wait_until 10 is_opening_pipe || fail_setup "Git did not open its trace file"
is_control || mv $WORK/job $WORK/renamed
timeout 30 cat $WORK/trace >/dev/null &
sleep 1
wait_until 5 is_opening_pipe
is_control || mv $WORK/renamed $WORK/job
timeout 5 sh -c ": >$WORK/job/game/.gitignore"
wait $git_pid
exit_code=$?
[ "$(cat $WORK/job/game/edited)" = "unsaved work" ] || report_wrong "git clean exited with $exit_code, and deleted the edited tracked file: $(tr '\n' ' ' <$WORK/clean.log)"
report_right "the edit is intact; git clean exited with $exit_code: $(tr '\n' ' ' <$WORK/clean.log)"
