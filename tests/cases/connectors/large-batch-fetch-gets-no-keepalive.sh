#!/usr/bin/env bash
# Known issue: N27.
# Promise: G12 (a queued request gets a keepalive each second, so that no proxy closes the connection), B9, B14.
# Trigger: stock Git checks out 25,000 files in a partial clone, through a TCP proxy with an idle timeout of 8 s, while the
#   slots of the class `bulk` are taken for 25 s. Git sends a request of that size (above 1 MiB) with chunked encoding.
# Expected: the fetch waits in the queue with keepalives, and the checkout succeeds.
# Failure: the node never parses the last chunk, so the request does not count as received and gets no keepalive. The checkout fails.
# CONTROL=1 checks out 2,000 files, which wait in the same queue.
. "$(dirname "$0")/lib.sh"
start_cluster 1 0 'admission.bulk = {max_running = 1, max_admitted = 1}'
start_process proxy socat -T 8 TCP-LISTEN:$((PORT + 100)),bind=127.0.0.1,reuseaddr,fork TCP:127.0.0.1:$((PORT + 1))
is_control && file_count=2000 || file_count=25000
python3 -c 'import sys
print("commit refs/heads/main\ncommitter t <t@t> 1 +0000\ndata 0")
for index in range(int(sys.argv[1])): print(f"M 644 inline {index % 100}/{index}\ndata 6\n{index:06}")' $file_count | git fast-import --quiet
large_blob=$(head -c 40000000 /dev/urandom | git -c core.compression=0 hash-object -w --stdin)
git tag large $large_blob
git -c core.compression=0 push -q $REMOTE main large || fail_setup push
git clone -q --no-checkout --no-tags --filter=blob:none http://127.0.0.1:$((PORT + 100))/game.git $WORK/clone || fail_setup clone
start_slow_fetch holder other $large_blob 25
wait_until 10 has_metric 'admitted.*"bulk".* 1$' || fail_setup "the slot is not taken"
start_time=$SECONDS
output=$(git -C $WORK/clone checkout -q main 2>&1) ||
  report_wrong "the proxy closed the queued fetch after $((SECONDS - start_time)) s: $(head -1 <<<"$output")"
((SECONDS - start_time >= 15)) || fail_setup "the fetch was not queued"
