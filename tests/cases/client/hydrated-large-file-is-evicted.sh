#!/usr/bin/env bash
# Promise: after "weir fetch && weir hydrate", local branches work offline, and hydrated blobs stay until "weir evict".
# Trigger: a large file of a local branch was staged with "weir add" and pushed before the hydrate. Then a sync switches to main.
# Expected: with the cluster stopped, "weir sync --no-fetch topic" checks the branch out.
# Failure: the automatic maintenance has evicted the file, and the sync exits with 6. No setting is changed.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
weir -q clone "$REMOTE" game || fail_setup clone
cd game || exit 2
git switch -qc topic
head -c 9M /dev/urandom >hero.psd
expected_checksum=$(sha1sum <hero.psd)
if [ "$CONTROL" = 1 ]; then git add hero.psd; else weir -q add hero.psd; fi || fail_setup add
git commit -qm hero && git push -qu origin topic || fail_setup push
weir -q fetch && weir -q hydrate || fail_setup hydrate
wait_for_maintenance .
weir -q sync main || fail_setup "switch to main"
wait_for_maintenance .
stop_dev_cluster
output=$(weir sync --no-fetch topic 2>&1)
status=$?
[ $status = 0 ] && [ "$(sha1sum <hero.psd)" = "$expected_checksum" ] || report_wrong "the offline sync to a hydrated branch exited with $status: $output"
