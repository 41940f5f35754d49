#!/bin/bash
# Promise: Git ignores an output directory, and an interrupted command leaves the client in its previous consistent state.
# Trigger: negated patterns make weir write out/.gitignore. An unforced sync gets SIGINT while it updates a submodule, here during a
#   slow post-checkout hook.
# Expected: Git still ignores the outputs. Failure: the sync has removed out/.gitignore, so `git add -A` stages the outputs, and
#   `git clean -fd` deletes them.
# Control: the unforced sync is not interrupted.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no library"
rules=$'*\n!*/\n!*.c\n!.gitignore\n!.gitmodules'
commit_file .gitignore "$rules"
git push -q $WEIR_URL/library.git main
git init -q ../outer && cd ../outer && commit_file .gitignore "$rules" && git submodule -q add -f $WEIR_URL/library.git lib &&
  git commit -qm first && git push -q $REMOTE main || fail_setup "no submodule"
weir -q clone --virtual --recurse-submodules --output-directory out $REMOTE $WORK/workspace || fail_setup "no mount"
(cd lib && commit_file main.c new && git push -q origin HEAD:main) && git commit -qam second && git push -q $REMOTE main || fail_setup "no second commit"
cd $WORK/workspace || exit 2
echo output >out/generated.c
[ -z "$(git status --short)" ] || fail_setup "Git lists the outputs from the start"
hook_path=$(git -C lib rev-parse --absolute-git-dir)/hooks/post-checkout
mkdir -p "$(dirname "$hook_path")"
printf '%s\n' '#!/bin/sh' "touch $WORK/started" "until [ -e $WORK/released ]; do sleep .05; done" >"$hook_path"
chmod +x "$hook_path"
start_process sync env --default-signal=INT weir sync --recurse-submodules
wait_until 30 test -e $WORK/started || fail_setup "the hook did not start"
is_control || { kill -INT -- -${PID[sync]} && sleep 1; }
touch $WORK/released
wait_until 30 has_exited ${PID[sync]} || fail_setup "the sync did not end"
git clean -qfd
[ -e out/generated.c ] || report_wrong "git clean -fd has deleted out/generated.c"
report_right "the output is ignored and kept"
