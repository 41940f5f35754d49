#!/usr/bin/env bash
# Promise: a valid push that contains all of its objects succeeds.
# Trigger: a slow push contains a blob of a deleted branch, which expires and is collected before the push ends.
# Expected: the push succeeds.
# Failure: it is refused with "garbage collection deleted ID, which the push needs; push again".
# CONTROL=1: the branch is not deleted.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 1 0 "retention = '2s'"
commit_random_file first 100
git push -q "$REMOTE" main || fail_setup "the first push failed"
commit_random_file duplicate 100
commit_random_file chunked-duplicate 20000000
git push -q "$REMOTE" main:topic || fail_setup "the push of topic failed"
blob=$(git rev-parse main:duplicate)
commit_random_file large 40000000
line="$(printf %040d 0) $(git rev-parse main) refs/heads/revived"
{
  printf '%04x%s\0report-status0000' $((${#line} + 18)) "$line"
  echo main | git pack-objects -q --revs --stdout
} >"$WORK/request"
is_collected() {
  weir admin gc game
  git init -q "$WORK/reader" && git -C "$WORK/reader" fetch "$REMOTE" "$blob" 2>&1 | grep expired && return
  rm -rf "$WORK/reader"
  return 1
}
# The pipe accepts the first part only once the server has begun to read the pack.
{
  head -c -100 "$WORK/request"
  is_control || { git push -q "$REMOTE" :topic && wait_until 25 is_collected; } >&2 || touch "$WORK/not-collected"
  tail -c 100 "$WORK/request"
} | curl -s --cacert "$GIT_SSL_CAINFO" -H "Authorization: Bearer $WEIR_TOKEN" \
  -H 'Content-Type: application/x-git-receive-pack-request' -X POST -T - "$REMOTE/git-receive-pack" >"$WORK/report"
[ ! -e "$WORK/not-collected" ] || fail_setup "the blob did not expire"
! grep -q 'garbage collection deleted' "$WORK/report" || report_wrong "$(head -1 "$WORK/report")"
grep -q 'ok refs/heads/revived' "$WORK/report" || fail_setup "the push failed: $(cat "$WORK/report")"
git clone -q --bare -b revived "$REMOTE" "$WORK/clone" && git -C "$WORK/clone" fsck --full || report_wrong "the pushed branch is incomplete"
