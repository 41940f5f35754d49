#!/usr/bin/env bash
# Trigger: 30 local branches are pinned, the identity's quota is full, and 40 further branches lose their base.
# Expected: the 30 pins are renewed. The defect: after 32 refusals whole batches are given up, renewals included, in the same order each time.
# CONTROL=1 has one further branch.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
export GIT_AUTHOR_DATE='1700000000 +0000' GIT_COMMITTER_DATE='1700000000 +0000'
start_dev_cluster 1
echo 1 >source/file
commit_source first
for index in $(seq 1040); do
  printf 'commit refs/heads/topic-%d\ncommitter T <t@example.invalid> %d +0000\ndata 0\nfrom refs/heads/main^0\n' "$index" "$index"
done | git -C source fast-import --quiet
push_source 'refs/heads/*'
weir clone -q "$REMOTE" workspace && cd workspace || fail_setup clone
mapfile -t ids < <(seq -f origin/topic-%g 1040 | xargs git rev-parse)
mapfile -t deletions < <(seq -f :topic-%g 1040)
push_source "${deletions[@]}"
for id in "${ids[@]:0:30}"; do git branch "old-$id" "$id"; done
weir pin >/dev/null && weir pin "${ids[@]:30:970}" >/dev/null || fail_setup pin
[ "$CONTROL" = 1 ] && new_count=1 || new_count=40
for id in "${ids[@]:1000:new_count}"; do git branch "new-$id" "$id"; done
echo "weir-promises 1" >.git/weir/promises # The ledger then lists only what the next command pins.
weir pin >/dev/null 2>&1
renewed_count=$(grep -cFf <(printf '%s\n' "${ids[@]:0:30}") .git/weir/promises)
[ "$renewed_count" = 30 ] || report_wrong "only $renewed_count of the 30 existing pins were renewed"
