#!/usr/bin/env bash
# Promise: "weir adopt --undo" reverses the adoption.
# Trigger: "weir adopt" and at once "weir adopt --undo" in a full clone. The control runs only the undo.
# Expected: the configuration is that of before.
# Failure: four of the five keys stay, among them remote.origin.promisor, which makes Git treat the clone as partial.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
git clone -q "$REMOTE" game || fail_setup clone
cd game || exit 2
git config --local --list >../old-settings
[ "$CONTROL" = 1 ] || weir -q adopt || fail_setup adopt
weir -q adopt --undo
added_keys=$(git config --local --list | grep -vFxf ../old-settings | cut -d= -f1)
[ -z "$added_keys" ] || report_wrong "these keys remain: $added_keys"
