#!/usr/bin/env bash
# Promise: `gc --erase` removes every expired byte from the voters' disks; replaced segments go within minutes.
# Trigger: a restore through one voter fails at its last step, and is repeated through another. A load balancer that spreads one
#   restore's connections should do the same.
# Expected: the replaced segment is removed. Failure: the first voter holds it for 7 days, and the others for one.
# CONTROL=1: the restore is repeated through the same voter.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
start_named_nodes "a b c" "" "retention = '1s'"
create_repository old
commit_random_file first 100
git checkout -q -b leak
commit_random_file secret 2000000
git push -q "$WEIR_URL/old.git" main leak || fail_setup "the push failed"
weir admin backup create "$WORK/backup" >/dev/null || fail_setup "the backup failed"
weir admin repo delete old --yes >/dev/null
weir admin repo erase old --yes >/dev/null
state_file=$(find "$WORK/backup" -name '*.state')
flip_bit "$state_file" 50
weir admin backup restore "$WORK/backup" --repo old --as game >/dev/null 2>&1 && fail_setup "the first restore succeeded"
flip_bit "$state_file" 50
second_voter=b
((CONTROL)) && second_voter=a
weir admin --url "${URL[$second_voter]}" backup restore "$WORK/backup" --repo old --as game >/dev/null || fail_setup "the restore failed"
git push -q "$REMOTE" :leak || fail_setup "the deletion failed"
is_collected() { weir admin gc game --erase | grep -q 'kept 3 objects'; }
wait_until 30 is_collected || fail_setup "the secret did not expire"
list_secret_files() { find "$WORK"/[abc] -name '*.segment' -size +1M; }
is_erased() { ! list_secret_files | grep -q .; }
wait_until 25 is_erased && exit 0
report_wrong "25 s after gc --erase, $(list_secret_files | wc -l) voters still have the expired file"
