#!/usr/bin/env bash
# Promise: docs/guarantees.md, "The data disks of all voters are restored from images": the cluster stops and loses nothing.
# Trigger: v3 is down from the time of the images, while v1 and v2 acknowledge a push. All three data disks are restored.
#   Every position file is intact, and those of v1 and v2, a majority, show the rollback.
# Expected: no node serves the old ref or acknowledges a push.
# Failure: v1 and v2 refuse, but answer v3's calls for heads. So v3 serves the old ref, and
#   acknowledges pushes that need no new object. Its entries take the log past the recorded sequence, so after
#   a restart v1 and v2 serve too, and acknowledge a fork of main.
# CONTROL=1: v3 runs during the push.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
start_loopback_tls_cluster 3
stop_voters 1 2 3
save_voter_images 1 2 3
start_voters 1 2 3
for index in 1 2 3; do wait_until 60 read_main "$index" || fail_setup "no restart"; done
if ! is_control; then stop_voters 3; rm -rf "$WORK/image"?; stop_voters 1 2; save_voter_images 1 2 3; start_voters 1 2; fi
wait_until 60 read_main 1 || fail_setup "no quorum"
push_empty_commit 1 second || fail_setup "the second push failed"
acknowledged=$(git rev-parse HEAD)
sleep 3
stop_node "${!PID[@]}"
restore_voter_images 1 2 3
start_voters 1 2 3
wait_until 30 read_main 3
grep -H 'rolled back' "$WORK"/v?.log | cut -c1-160 | sort -u -t: -k1,1
served=$(read_main 3) || exit 0
[ "$served" != "$acknowledged" ] || exit 0
timeout 30 git push -q "$(get_remote 3)" "$served:refs/heads/new" && outcome=acknowledged || outcome=refused
for index in $(seq 8); do timeout 10 git push -q "$(get_remote 3)" "$served:refs/heads/new$index"; done
stop_voters 1 2
start_voters 1 2
{ wait_until 20 read_main 1 && wait_until 20 read_main 2; } || echo "v1 or v2 still refuses"
git reset -q --hard "$served"
push_empty_commit 1 fork && fork_outcome=acknowledged || fork_outcome=refused
report_wrong "v3 serves main=$served after $acknowledged was acknowledged; the creation of a branch was $outcome;" \
  "after a restart of v1 and v2, a fork of main was $fork_outcome"
