#!/usr/bin/env bash
# Promise: after `weir hydrate` the mount works offline ("downloads every file into the Git directory").
# Trigger: the user keeps a copy of an unedited directory with `mv config config.old`, syncs to a commit that changes those files, and
#   runs `weir hydrate`. The renamed files are still backed by the blobs of the earlier commit, and hydrate covers only refs.
# Expected: every file of the mount can be read while the server is down.
# Failure: hydrate exits with 0, and the renamed files give EIO.
# CONTROL=1 leaves out the sync.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
mkdir source/config
echo "version 1" >source/config/game.ini
commit_and_push_source
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null || fail_setup clone
timeout 20 mv game/config game/config.old || fail_setup mv
if ! is_control; then
  echo "version 2" >source/config/game.ini
  commit_and_push_source
  (cd game && timeout 60 weir sync >/dev/null) || fail_setup sync
fi
(cd game && timeout 60 weir hydrate >/dev/null) || fail_setup hydrate
stop_dev_cluster
content=$(timeout 150 cat game/config.old/game.ini 2>&1)
[ "$content" = "version 1" ] || report_wrong "offline after weir hydrate: $content"
echo "OK: the file is readable offline"
