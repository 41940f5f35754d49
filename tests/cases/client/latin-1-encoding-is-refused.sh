#!/usr/bin/env bash
# Promise: files get the bytes that Git writes for working-tree-encoding.
# Trigger: the attribute working-tree-encoding=latin-1, a name that Git maps to ISO-8859-1. The control uses the latter name.
# Expected: the clone has the bytes of Git's checkout.
# Failure: "weir clone" exits with 2, as does every sync that writes such a file, forced or not.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
if [ "$CONTROL" = 1 ]; then encoding=ISO-8859-1; else encoding=latin-1; fi
echo "*.txt working-tree-encoding=$encoding" >source/.gitattributes
printf 'caf\xe9\n' >source/menu.txt
commit_source first
push_source
git clone -q "$REMOTE" reference && cmp -s reference/menu.txt source/menu.txt || fail_setup "Git does not support $encoding"
output=$(weir clone "$REMOTE" game 2>&1) && cmp -s game/menu.txt source/menu.txt || report_wrong "$output"
