#!/usr/bin/env bash
# Known issue: N66.
# Promises V8 and V13: after the daemon ends, the next weir command mounts again, and an unmount leaves one directory.
# Trigger: `weir daemon stop` (or SIGTERM, as at a logout or a shutdown) while `git gc` runs, which Git also starts by itself in the
#   background. The stop moves .weir-ID into the workspace, and Git then creates directories at the old path again.
# Expected: `weir mount` works.
# Failure: every weir command fails: ".weir-ID belongs to a copy of ...; run 'weir unmount' on the other". There is no copy, `weir unmount`
#   does not help, and the workspace's files are unreachable until the stray directory is deleted by hand.
# CONTROL=1 lets `git gc` end before the stop.
. "$(dirname "$(realpath "$0")")/lib.sh"
python3 - <<'PYTHON' | git -C seed fast-import --quiet || fail_setup "cannot create the history"
for index in range(30000):
    print(f"commit refs/heads/main\ncommitter T <t@example.invalid> {1700000000 + index} +0000\ndata 2\nc")
    print(f"M 100644 inline d{index % 50}/e{index % 7}/f{index % 300}\ndata {len(str(index)) + 1}\n{index}\n")
PYTHON
git -C seed push -q "$URL" main || fail_setup push
timeout 60 weir clone --virtual "$URL" game >/dev/null || fail_setup clone
for attempt in 1 2 3; do
  echo "edit $attempt" >game/file
  timeout 100 git -C game gc -q >/dev/null 2>&1 &
  git_pid=$!
  if [ -n "${CONTROL:-}" ]; then wait $git_pid; else sleep "0.$((attempt * attempt))"; fi
  timeout 60 weir daemon stop >/dev/null || {
    echo "OK: the stop was refused"
    exit 0
  }
  wait $git_pid
  if ! timeout 60 weir mount game >mount.log 2>&1; then
    timeout 60 weir unmount game >/dev/null 2>&1
    timeout 60 weir mount game >mount.log 2>&1 || report_wrong "weir mount exited with $?: $(head -n 1 mount.log)"
  fi
  [ "$(timeout 20 cat game/file)" = "edit $attempt" ] || report_wrong "the file has lost its edit"
  [ -z "${CONTROL:-}" ] || break
done
echo "OK: the workspace is mounted again"
