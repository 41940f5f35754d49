#!/usr/bin/env bash
# What the server has acknowledged can be cloned by stock Git.
# Trigger: a pack stores the repository's first empty file as a delta with no instructions, which has 2 bytes. Git refuses any
#   delta below 4 bytes, so its own receive-pack rejects this pack. Git does not write such packs; the script does.
# Expected: the push is refused, or the server stores the object in a form that Git can read.
# Failure: the push is acknowledged, the server copies the delta into its packs, and every full clone by Git fails.
# CONTROL=1 sends the empty file as a whole object.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0
commit_random_file readme 100
git push -q $REMOTE main || fail_setup "first push"
old_value=$(git rev-parse HEAD)
echo "some text" >notes
: >empty
git add .
git commit -qm "add two files"
python3 - $old_value $CONTROL >$WORK/request <<'END' || fail_setup "cannot write the pack"
import hashlib, subprocess, sys, zlib


def run_git(*arguments):
    return subprocess.check_output(["git", *arguments])


def encode_entry(type_number, data, base_id=b""):
    assert len(data) < 2048
    return bytes([128 | type_number << 4 | len(data) & 15, len(data) >> 4]) + base_id + zlib.compress(data)


notes = run_git("cat-file", "blob", "HEAD:notes")
notes_id = bytes.fromhex(run_git("rev-parse", "HEAD:notes").decode())
pack = b"PACK\0\0\0\2\0\0\0\4" + encode_entry(1, run_git("cat-file", "commit", "HEAD"))
pack += encode_entry(2, run_git("cat-file", "tree", "HEAD")) + encode_entry(3, notes)
pack += encode_entry(3, b"") if sys.argv[2] == "1" else encode_entry(7, bytes([len(notes), 0]), notes_id)
command = b"%s %s refs/heads/main\0report-status" % (sys.argv[1].encode(), run_git("rev-parse", "HEAD").strip())
sys.stdout.buffer.write(b"%04x%s0000" % (len(command) + 4, command) + pack + hashlib.sha1(pack).digest())
END
curl -sS -H 'Content-Type: application/x-git-receive-pack-request' --data-binary @$WORK/request $REMOTE/git-receive-pack >$WORK/report ||
  fail_setup "the request failed"
grep -aq 'ok refs/heads/main' $WORK/report || {
  [ $CONTROL = 0 ] || fail_setup "$(cat $WORK/report)"
  echo "the push was refused"
  exit 0
}
git clone -q --mirror $REMOTE $WORK/mirror 2>$WORK/clone.log ||
  report_wrong "the push was acknowledged, and now 'git clone' fails: $(tr '\n' ' ' <$WORK/clone.log)"
git -C $WORK/mirror fsck || report_wrong "the clone fails 'git fsck'"
echo "the clone is intact"
