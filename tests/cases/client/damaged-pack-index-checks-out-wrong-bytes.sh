#!/usr/bin/env bash
# Promise: the client hashes every object from any source before use; no file gets the bytes of a damaged pack.
# Trigger: one bit flips in the offset table of a fetched pack's index, so that the offset is that of another blob.
#          A sync then checks that blob out from .git.
# Expected: the sync fetches the blob again, or fails.
# Failure: it exits with 0, and the file has another file's content. Unless its index entry is racily clean, "git status" reports no change.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/README
commit_source first
git -C source branch old
for index in $(seq 200); do seq "$index" $((index + index % 50)) >"source/asset$index.meta"; done
commit_source second
push_source main old
weir -q clone "$REMOTE" game && weir -q -C game sync old || fail_setup clone
cd game || exit 2
[ "$CONTROL" = 1 ] || python3 - "$(git rev-parse main:asset1.meta)" <<'END' || fail_setup "no bit flip leads to another entry"
import glob, os, struct, sys
for path in glob.glob(".git/objects/pack/*.idx"):
    data = bytearray(open(path, "rb").read())
    (entry_count,) = struct.unpack_from(">I", data, 1028)
    if bytes.fromhex(sys.argv[1]) not in data:
        continue
    table_offset = 1032 + 24 * entry_count
    offsets = struct.unpack_from(f">{entry_count}I", data, table_offset)
    for index, offset in enumerate(offsets):
        for bit in range(16):
            if offset ^ (1 << bit) in offsets:
                struct.pack_into(">I", data, table_offset + 4 * index, offset ^ (1 << bit))
                os.chmod(path, 0o644)
                open(path, "r+b").write(data)
                sys.exit(0)
sys.exit(1)
END
weir -q sync main || exit 0
differences=$(diff -rq -x .git . ../source) ||
  report_wrong "the sync exited with 0, and $differences; git status: '$(git status --short)'; weir status: $(weir status | tail -1)"
