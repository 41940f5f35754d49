#!/usr/bin/env bash
# Promise: no file changes until there is enough disk space. Needs root, for a loop device.
# Trigger: the free space is larger than the changed files plus 256 KiB, and smaller than the index (12,000 files, 1 MB).
#          With CAUSE=directories the commit adds 1,000 directories instead, and with CAUSE=encoding a UTF-16 file.
# Expected: the sync succeeds, or exits with 9 and changes no file.
# Failure: it rewrites the files and then exits with 9. HEAD and the index are old, so Git shows the commit's changes as local edits.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
cause=${CAUSE:-index}
echo 1 >source/a.txt
if [ "$cause" = index ]; then
  mkdir source/assets
  (
    cd source/assets || exit 2
    seq -f 'texture_of_the_level_%05g.meta' 12000 | xargs touch
  )
fi
commit_source first
push_source
mount_file_system disk 64M
weir -q clone "$REMOTE" disk/game || fail_setup clone
echo 2 >source/a.txt
free_kibibytes=600
if [ "$cause" = directories ]; then
  for index in $(seq 1000); do
    mkdir source/d$index
    echo same >source/d$index/file
  done
  free_kibibytes=6000
elif [ "$cause" = encoding ]; then
  echo '*.rc working-tree-encoding=UTF-16' >source/.gitattributes
  yes text | head -c 4M | iconv -f UTF-8 -t UTF-16 >source/strings.rc
  free_kibibytes=6000
fi
commit_source second
push_source
cd disk/game || exit 2
sync -f .
[ "$CONTROL" = 1 ] || fallocate -l $(($(df -k --output=avail . | tail -1) - free_kibibytes))K ../filler || fail_setup fallocate
output=$(weir sync 2>&1)
status=$?
[ $status = 0 ] || [ "$(cat a.txt)" = 1 ] ||
  report_wrong "the sync changed files and exited with $status: $output; git status: $(git --no-optional-locks status --short | head -3)"
