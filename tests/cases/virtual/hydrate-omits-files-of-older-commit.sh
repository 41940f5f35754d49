#!/usr/bin/env bash
# Promise: after `weir hydrate` the mount works offline ("downloads every file into the Git directory").
# Trigger: the user keeps a copy of an unedited directory with `mv config config.old`, syncs to a commit that changes those files, and
#   runs `weir hydrate`. The renamed files are still backed by the blobs of the earlier commit, and hydrate covers only refs.
# Expected: every file of the mount can be read while the server is down.
# Failure: hydrate exits with 0, and the renamed files give EIO.
# CONTROL=1 leaves out the sync.
. "$(dirname "$(realpath "$0")")/lib.sh"
mkdir seed/config
echo "version 1" >seed/config/game.ini
push_seed
timeout 60 weir clone --virtual "$URL" game >/dev/null || fail_setup clone
timeout 20 mv game/config game/config.old || fail_setup mv
if [ -z "${CONTROL:-}" ]; then
  echo "version 2" >seed/config/game.ini
  push_seed
  (cd game && timeout 60 weir sync >/dev/null) || fail_setup sync
fi
(cd game && timeout 60 weir hydrate >/dev/null) || fail_setup hydrate
stop_server
content=$(timeout 150 cat game/config.old/game.ini 2>&1)
[ "$content" = "version 1" ] || report_wrong "offline after weir hydrate: $content"
echo "OK: the file is readable offline"
