#!/usr/bin/env bash
# Promise: "a rejected update never takes effect".
# Trigger: a voter is near its memory limit (RLIMIT_DATA), and an allocation fails after a push has been committed to the log. To make that
#   repeatable, the push has a long report: one valid ref and 20,000 whose names are too long. The script tries several amounts of free
#   memory. Pushes of one ref meet it too under an overload, but rarely.
# Expected: a push that gets status 429 has changed nothing.
# Failure: it gets 429 "the server is out of memory" with Retry-After, and its branch exists.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_cluster 1 0
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the first push failed"
for free_mebibytes in $(seq 20 4 100); do
  is_running voter1 || {
    kill_process voter1
    start_node voter1
    wait_until 30 is_ready voter1 || fail_setup "no restart"
  }
  ((CONTROL)) || set_free_memory voter1 $free_mebibytes
  response=$(
    python3 - $REMOTE $(git rev-parse HEAD) refs/heads/new$free_mebibytes <<'END'
import sys
from packs import *
url, commit_id, ref = sys.argv[1:]
refs = [ref] + [f"refs/heads/{index:0300}" for index in range(20000)]
try:
    status, report = send_push(url, [(ZERO_ID, commit_id, name) for name in refs], Pack(), timeout=30)[1]
    print(status, report[:40].decode().strip())
except (OSError, http.client.HTTPException):
    print("disconnected")
END
  )
  prlimit --pid ${PID[voter1]} --data=$((2 << 30)): 2>/dev/null
  [[ $response == 429* ]] && git ls-remote --exit-code $REMOTE refs/heads/new$free_mebibytes >/dev/null 2>&1 &&
    report_wrong "with $free_mebibytes MiB free, the push got '$response', but has created refs/heads/new$free_mebibytes"
done
exit 0
