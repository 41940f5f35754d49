#!/bin/bash
# Promise: B1, B5, C26: `member remove` without --force waits until the remaining voters have the data.
# Trigger: a cluster of one voter moves to voter2. While `member add` runs, requests to remove voter1 are repeated on voter2 until
#   one succeeds.
# Expected: the removal is refused, or succeeds after voter2 has every segment.
# Failure: a request that sees voter1 as the last active voter skips all checks, and its log entry follows the promotion of voter2.
# Control: the removal starts after `member add` has ended.
# The disk of voter2 is too small for the data. SMALL_DISK=0 omits that fault, and then shows the bug only in some runs.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
git config --global core.compression 0
for index in $(seq ${PUSH_COUNT:-2}); do
  head -c 25M /dev/urandom >art$index
  git add art$index && git commit -qm art$index && push_commit "$WEIR_URL" main || fail_setup "push $index failed"
done
configure_voter 2 "1"
if [ "${SMALL_DISK:-1}" = 1 ]; then
  mkdir -p "$WORK/voter2/repositories"
  mount -t tmpfs -o size=10M none "$WORK/voter2/repositories" || fail_setup "no mount"
fi
start_node voter2
wait_until 30 curl -sf "${URL[voter2]}/healthz" || fail_setup "voter2 does not answer"
timeout 20 weir admin member add "${URL[voter2]}" >"$WORK/add.log" 2>&1 &
is_control && wait $!
remove_voter() {
  python3 - "$((PORT + 2))" <<'P'
import http.client, sys, threading, time
removed, deadline, answers = threading.Event(), time.time() + 12, set()
def repeat_removal():
    while not removed.is_set() and time.time() < deadline:
        try:
            connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=30)
            connection.request("DELETE", "/admin/v1/members/voter1")
            response = connection.getresponse()
            answers.add((response.status, response.read()[:140]))
            if response.status == 200:
                removed.set()
        except OSError:
            time.sleep(.01)
threads = [threading.Thread(target=repeat_removal, daemon=True) for _ in range(32)]
for thread in threads: thread.start()
is_removed = removed.wait(12)
print(*answers, sep="\n")
sys.exit(not is_removed)
P
}
remove_voter || report_right "the removal was refused"
kill_process voter1
du -sm "$WORK"/voter?/repositories
cat "$WORK/add.log"
timeout 40 git clone -q --bare "${URL[voter2]}/game.git" "$WORK/clone" 2>"$WORK/clone.log" && report_right "voter2 has all data"
report_wrong "voter1 was removed without --force, and a clone from voter2 fails: $(head -2 "$WORK/clone.log")"
