#!/bin/bash
# Known issue: the README describes it.
# Trigger: two workspaces share packs through the host store, and `chmod -R go-rwx` runs in one.
# Expected: the other's packs keep their mode. Failure: they lose it, since they are hard links.
# Control: no chmod.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
head -c 9M /dev/urandom >art.psd
git add . && git commit -qm art && git push -q $REMOTE main || fail_setup "no push"
for name in first second; do weir -q clone $REMOTE $WORK/$name || fail_setup "no workspace"; done
list_modes() { stat -c '%a %n' $WORK/second/.git/objects/pack/*.pack; }
expected_modes=$(list_modes)
is_control || chmod -R go-rwx $WORK/first
[ "$(list_modes)" = "$expected_modes" ] || report_wrong "the other workspace's packs now have: $(list_modes)"
report_right "the modes are unchanged"
