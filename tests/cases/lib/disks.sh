# Small, full and damaged disks.
# shellcheck disable=SC2034 # The cases use the variables.

flip_bit() { python3 -c 'import sys
with open(sys.argv[1], "r+b") as file:
    offset = int(sys.argv[2]); file.seek(offset, 2 if offset < 0 else 0)
    byte = file.read(1)[0]; file.seek(-1, 1); file.write(bytes([byte ^ 16]))' "$@"; } # FILE OFFSET
mount_file_system() { # mount_file_system DIRECTORY SIZE: a new ext4 file system.
  mkdir "$1" && truncate -s "$2" "$1.image" && mkfs.ext4 -q -m 0 -b 4096 -N 40000 "$1.image" && mount -o loop "$1.image" "$1" || fail_setup "mount $1"
}
mount_small_disk() { # mount_small_disk NODE SIZE: gives the node's data directory a file system of its own.
  mkdir $WORK/$1
  mount -t tmpfs -o size=$2,mode=700 tmpfs $WORK/$1 || fail_setup "cannot mount a tmpfs"
}
fill_disk() { # fill_disk NODE FREE_BYTES
  fallocate -l $(($(df -B1 --output=avail $WORK/$1 | tail -1) - $2)) $WORK/$1/filler || fail_setup "cannot fill the disk of $1"
}
# A disk of 500 MB for voter1, whose last 1,000 blocks are set aside. Its data directory is voter1/data.
mount_voter_disk() { # mount_voter_disk [MKFS_OPTION]...
  truncate -s 500M $WORK/disk.img && mkfs.ext4 -q -b 4096 "$@" $WORK/disk.img && debugfs -w -R "setb 127000 1000" $WORK/disk.img 2>/dev/null &&
    mkdir $WORK/voter1 && mount -o loop $WORK/disk.img $WORK/voter1 || fail_setup "cannot mount a loop device"
  DATA_SUBDIRECTORY=/data
}
# make_block_unreadable FILE BLOCK_INDEX. voter1 is stopped. Maps the block to the end of the disk, and cuts that end off.
make_block_unreadable() {
  umount $WORK/voter1 && debugfs -w -R "bmap ${1#"$WORK"/voter1} $2 127500" $WORK/disk.img >/dev/null 2>&1 &&
    mount -o loop $WORK/disk.img $WORK/voter1 && truncate -s $((127000 * 4096)) $WORK/disk.img &&
    losetup -c "$(findmnt -no SOURCE $WORK/voter1)" || fail_setup "cannot make the block unreadable"
  ! cat "$1" >/dev/null 2>&1 || fail_setup "$1 is still readable"
}
move_to_own_disk() { # NODE. Restarts it on a new ext4 image, which is mounted at OWN_DISK.
  local data=$WORK/cluster/$1/data
  truncate -s 2G $WORK/disk.image && mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 $WORK/disk.image || fail_setup "no disk image"
  kill_process $1
  rm -rf $data
  mkdir $data
  mount -o loop $WORK/disk.image $data || fail_setup "cannot mount the disk image"
  OWN_DISK=$data
  start_node $1
  wait_until 60 is_healthy || fail_setup "$1 did not rejoin"
}
# Pushes two large files that share 6 MB to two branches: `other` gets shared.bin, and `main` gets level.bin, which
# has other bytes around them. The pushes overlap unless $1 is "sequential". Then it flips one bit of the copy of a shared chunk
# that level.bin's push relied on, on every voter.
push_files_and_damage_shared_chunk() {
  commit_random_file readme 100
  git push -q $REMOTE main || fail_setup "first push"
  head -c 6000000 /dev/urandom >$WORK/shared
  head -c 2000000 /dev/urandom >$WORK/header
  git checkout -qb other
  cp $WORK/shared shared.bin
  git add shared.bin
  git commit -qm shared
  git checkout -q main
  {
    cat $WORK/header $WORK/shared
    head -c 24000000 /dev/urandom
  } >level.bin
  git add level.bin
  git commit -qm level
  touch $WORK/is-slow
  start_process link python3 $HELPERS/slow_link.py $WORK/is-slow $((PORT + 61)):$((PORT + 1))
  wait_until 10 curl -sf http://127.0.0.1:$((PORT + 61))/healthz || fail_setup "no proxy"
  [ $1 != sequential ] || git push -q $REMOTE other || fail_setup "push of other"
  git push -q http://127.0.0.1:$((PORT + 61))/game.git main &
  local slow_push=$!
  has_staged_shared_bytes() { find $WORK/voter1/repositories -name 'staged-*' -size +6M | grep -q .; }
  [ $1 = sequential ] || { wait_until 30 has_staged_shared_bytes && git push -q $REMOTE other; } || fail_setup "concurrent push of other"
  wait $slow_push && wait_until 20 is_healthy || fail_setup "push of main"
  python3 $HELPERS/shared_chunk.py damage $WORK $1 || fail_setup "the segments do not have the expected copies of the chunk"
}
