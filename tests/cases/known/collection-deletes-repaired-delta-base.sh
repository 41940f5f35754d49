#!/usr/bin/env bash
# Promise: garbage collection never drops good bytes for a damaged copy, and after a repair the deltas against the repaired object
#   are readable from then on.
# Trigger: two blobs of one segment are lost. One is on the branch topic, and is the delta base of a file of main. It is repaired as
#   docs/operators/backup.md says, with another compression. The other stays lost, so the segment is not rewritten. Then topic is deleted and expires.
# Expected: the file of main stays readable.
# Failure: collection deletes the only intact copy of the base, and the file of main is lost.
# Control: the second blob is not damaged.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0 "retention = '4s'"
git config core.compression 0
head -c 20000 /dev/urandom >"$WORK/base"
head -c 19000 "$WORK/base" >level.bin
head -c 5000 /dev/urandom >other.bin
git add . && git commit -qm main
git switch -qc topic
cp "$WORK/base" level.bin
git commit -qam topic
git push -q "$REMOTE" main topic || fail_setup "no push"
can_fetch_file() { # REVISION:PATH
  local id
  id=$(git rev-parse "$1")
  rm -rf "$WORK/reader"
  git init -q "$WORK/reader"
  timeout 30 git -C "$WORK/reader" fetch -q --no-tags "$REMOTE" "$id" 2>"$WORK/fetch.log" && git -C "$WORK/reader" cat-file -e "$id"
}
damage_file() { # PATH: flips one bit of the stored copy.
  python3 - "$1" "$WORK"/voter1/repositories/*/segments/*.segment <<'END'
import sys
pattern = open(sys.argv[1], "rb").read()[1000:1032]
(path,) = [path for path in sys.argv[2:] if pattern in open(path, "rb").read()]
with open(path, "r+b") as file:
    file.seek(file.read().index(pattern))
    file.write(bytes([pattern[0] ^ 16]))
END
}
stop_node voter1
damage_file "$WORK/base" || fail_setup "the base is not stored once"
is_control || damage_file other.bin || fail_setup "other.bin is not stored once"
start_node voter1
wait_until 30 git ls-remote "$REMOTE" || fail_setup "voter1 does not serve"
! can_fetch_file main:level.bin || fail_setup "main:level.bin is no delta against topic:level.bin"

files=$(git ls-tree topic level.bin | git mktree)
commit=$(git commit-tree -m Repair "$(printf '040000 tree %s\trepair\n' "$files" | git mktree)")
git -c core.compression=6 push -q "$REMOTE" "$commit:refs/heads/repair" && git push -q "$REMOTE" :refs/heads/repair || fail_setup "the repair was refused"
can_fetch_file main:level.bin || fail_setup "the repair had no effect: $(cat "$WORK/fetch.log")"
sleep 3

git push -q "$REMOTE" :topic || fail_setup "topic was not deleted"
sleep 15
weir admin gc game
sleep 3
stop_node voter1 # Empties the caches.
start_node voter1
wait_until 30 git ls-remote "$REMOTE" || fail_setup "voter1 does not serve"
can_fetch_file main:level.bin || report_wrong "the repaired main:level.bin is lost again: $(head -c 400 "$WORK/fetch.log")"
report_right "main:level.bin is readable"
