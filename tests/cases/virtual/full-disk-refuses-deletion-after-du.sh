#!/usr/bin/env bash
# Promise: on a full disk, writes fail with ENOSPC while reads and deletions continue.
# Trigger: a build output fills the disk below a mount of 12,000 directories, and the user runs `du -s` to find it.
#   Each directory that is looked up for the first time appends a journal record, which uses up the journal's reserve of 1 MiB.
# Expected: `rm output.bin` succeeds and frees its space.
# Failure: every unlink fails with ENOSPC, also after `weir unmount` and `weir mount`.
# CONTROL=1 leaves out `du`. Needs root, a loop device and mkfs.ext4.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
python3 - <<'PYTHON' || fail_setup "cannot create the tree"
import os
for index in range(12000):
    directory = f"source/module{index // 100}/component{index % 100}"
    os.makedirs(directory)
    with open(f"{directory}/file.txt", "w") as file:
        file.write("x\n")
PYTHON
commit_and_push_source
mkdir disk && truncate -s 100M image && mkfs.ext4 -q -m 0 image && mount -o loop image disk || fail_setup "cannot mount the disk image"
timeout 60 weir clone --virtual "$REMOTE" disk/game >/dev/null || fail_setup clone
timeout 60 dd if=/dev/zero of=disk/game/output.bin bs=1M 2>/dev/null
timeout 60 dd if=/dev/zero of=disk/game/output.log bs=1k 2>/dev/null
[ "$(stat -f -c %a disk)" -lt 64 ] || fail_setup "the disk is not full"
is_control || timeout 120 du -s disk/game >/dev/null || fail_setup du
error=$(timeout 20 rm disk/game/output.bin 2>&1) || report_wrong "a deletion on the full disk failed: $error"
echo "OK: the deletion succeeded"
