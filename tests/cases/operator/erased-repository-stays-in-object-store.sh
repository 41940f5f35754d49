#!/usr/bin/env bash
# shellcheck disable=SC2317  # wait_until calls the predicates.
# Promises: `repo erase` removes its files at once; the store's copy goes a day later; `disable` ends. Needs minio on PATH.
# Trigger: `repo erase` of a repository with an uploaded segment, and then `object-store disable`.
# Expected: the status says "off", with the objects being deleted. Actual: "turning off; still needed for 8.6 MiB" until the
#   leader's daily listing, which only then starts the day until the deletion.
# CONTROL=1: the repository is deleted, but not erased.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
# The runner installs MinIO for a script that names start_minio.
command -v minio >/dev/null || fail_setup "minio is not on PATH"
store_url=http://127.0.0.1:$((PORT + 99))
mkdir -p "$WORK/store/bucket"
start_process minio env MINIO_ROOT_USER=key MINIO_ROOT_PASSWORD=secretsecret MINIO_BROWSER=off MINIO_UPDATE=off MINIO_CI_CD=on \
  minio server --quiet --address "${store_url#http://}" "$WORK/store"
wait_until 30 curl -sf "$store_url/minio/health/cluster" || fail_setup "MinIO did not start"
echo secretsecret >"$WORK/secret-key"
start_named_nodes "a" "" "object_store = {url = '$store_url/bucket', access_key = 'key', secret_key_file = 'secret-key', min_segment_size = '4MiB'}"
create_repository game
weir admin object-store enable --redundant >/dev/null || fail_setup "enable failed"
sleep 3  # The first listing runs within a second.
commit_random_file art 9000000
git push -q "$REMOTE" main || fail_setup "the push failed"
has_store_status() { weir admin status | grep -q "^Object store: $1"; }
wait_until 30 has_store_status "on.* in 1 segments" || fail_setup "the segment was not uploaded"
weir admin repo delete game --yes >/dev/null || fail_setup "repo delete failed"
((CONTROL)) || weir admin repo erase game --yes >/dev/null || fail_setup "repo erase failed"
weir admin object-store disable >/dev/null || fail_setup "disable failed"
wait_until 20 has_store_status off && exit 0
report_wrong "20 s after the erasure of the only repository: $(weir admin status | grep '^Object store')"
