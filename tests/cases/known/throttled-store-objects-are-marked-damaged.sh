#!/usr/bin/env bash
# Throttled requests are retried, and a read that still fails begins an outage.
# Trigger: the store answers each GET of more than one byte with 503 SlowDown. It returns no wrong byte and cuts no response.
#   Refusing a random 85% of the GET requests for segment objects has the same effect within a minute.
# Expected: the scrub skips the objects that it cannot read.
# Failure: a refused request fails at offset 0 each time, so the scrub records an intact object as DAMAGED.
# CONTROL=1 leaves out the throttling.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
mkdir $WORK/store
echo secret >$WORK/secret-key
sed 's/fault == "throttle" and/& not re.fullmatch(r"bytes=(\\d+)-\\1", self.headers.get("Range", "")) and/' $HELPERS/mock_object_store.py >$WORK/store.py
start_process store python3 $WORK/store.py $WORK/store $((PORT + 99))
start_cluster 1 0 "storage.scrub_interval = '1s'" "object_store = {url = 'http://127.0.0.1:$((PORT + 99))/bucket', \
access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
wait_until 20 weir admin object-store enable --redundant || fail_setup "no object store"
for index in 1 2 3; do head -c 2M /dev/urandom >file$index; done
git add . && git commit -qm files && git push -q $REMOTE main || fail_setup "the push failed"
is_stored() { weir admin status | grep -q '^Object store: on.* in 1 segments'; }
wait_until 30 is_stored || fail_setup "no upload"
is_control || echo throttle >$WORK/store/mode
wait_until 20 grep -q 'is damaged or absent' $WORK/voter1.log || exit 0
report_wrong "an intact object was recorded as damaged: $(weir admin status | grep DAMAGED)"
