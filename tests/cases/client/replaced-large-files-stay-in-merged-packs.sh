#!/usr/bin/env bash
# Promise: automatic maintenance removes replaced large files; host-store.md: "When a sync or a push has replaced a version, its pack leaves .git".
# Trigger: the workspace has more than 128 large files below 256 MiB: here 140 of 8 MiB. The control has 100. A sync replaces 10 of them.
# Expected: after the maintenance, .git has none of the 10 replaced versions.
# Failure: the fetch has merged the files' packs into one, which the eviction of large files skips. The replaced versions stay until the small blobs have doubled.
#         The script needs 1.5 GB of disk space.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
commit_files() { # commit_files COUNT: each file has 8 MiB, of which 1.1 MiB are incompressible.
  {
    printf 'commit refs/heads/main\ncommitter t <t@example.invalid> 1700000000 +0000\ndata 0\n'
    git -C source rev-parse -q --verify main >/dev/null && echo 'from refs/heads/main^0'
    for index in $(seq "$1"); do
      printf 'M 644 inline level%d.bin\ndata %d\n' "$index" $((8 << 20))
      head -c $((1100 << 10)) /dev/urandom
      head -c $(((8192 - 1100) << 10)) /dev/zero
    done
  } | git -C source -c pack.compression=1 fast-import --quiet --depth=0
  git -C source -c pack.window=0 push -q "$REMOTE" main || fail_setup push
}
commit_files $((140 - 40 * CONTROL))
weir -q clone "$REMOTE" game || fail_setup clone
sleep 3
echo 'commit refs/heads/other
committer t <t@example.invalid> 1700000000 +0000
data 0
from refs/heads/main^0' | git -C source fast-import --quiet
push_source other
weir -q -C game fetch || fail_setup fetch
wait_for_maintenance game
old_commit=$(git -C source rev-parse main)
commit_files 10
push_source :other
weir -q -C game sync || fail_setup sync
wait_for_maintenance game
replaced_ids=$(git -C source diff --raw --no-abbrev "$old_commit" main | cut -d' ' -f3)
stored_count=$(git -C game cat-file --batch-all-objects --batch-check 2>/dev/null | grep -cF "$replaced_ids")
[ "$stored_count" = 0 ] ||
  report_wrong "$stored_count of 10 replaced versions are still stored; .git has $(ls game/.git/objects/pack/*.pack | wc -l) packs"
