#!/usr/bin/env bash
# An unparsable object is refused for everyone, and a mirror clone passes `git fsck`.
# Trigger: a push has a tag object with an empty name and no tagger, which has 63 bytes. Git cannot parse a tag below 64 bytes,
#   so its own receive-pack rejects it. Git does not write such packs; the script does.
# Expected: the push is refused.
# Failure: it is acknowledged with no warning, so any writer may do it. While the tag exists, a partial clone by Git 2.56 fails,
#   and one by Git 2.39 fails `git fsck`.
# CONTROL=1 gives the tag a name and a tagger.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0
commit_random_file readme 100
git push -q $REMOTE main || fail_setup "first push"
python3 - $(git rev-parse HEAD:readme) $CONTROL >$WORK/request <<'END' || fail_setup "cannot write the pack"
import hashlib, sys, zlib
tag = b"object %s\ntype blob\n" % sys.argv[1].encode()
tag += b"tag v1\ntagger t <t@example.invalid> 1 +0000\n" if sys.argv[2] == "1" else b"tag \n"
tag_id = hashlib.sha1(b"tag %d\0" % len(tag) + tag).hexdigest()
pack = b"PACK\0\0\0\2\0\0\0\1" + bytes([128 | 4 << 4 | len(tag) & 15, len(tag) >> 4]) + zlib.compress(tag)
command = b"%s %s refs/tags/v1\0report-status side-band-64k" % (b"0" * 40, tag_id.encode())
sys.stdout.buffer.write(b"%04x%s0000" % (len(command) + 4, command) + pack + hashlib.sha1(pack).digest())
END
curl -sS -H 'Content-Type: application/x-git-receive-pack-request' --data-binary @$WORK/request $REMOTE/git-receive-pack >$WORK/report ||
  fail_setup "the request failed"
grep -aq 'ok refs/tags/v1' $WORK/report || {
  [ $CONTROL = 0 ] || fail_setup "$(cat $WORK/report)"
  echo "the push was refused"
  exit 0
}
git clone -q --filter=blob:none $REMOTE $WORK/clone 2>$WORK/clone.log ||
  report_wrong "the push was acknowledged with $(grep -ac warning $WORK/report) warnings, and now 'git clone' fails: $(tr '\n' ' ' <$WORK/clone.log)"
git -C $WORK/clone fsck || report_wrong "the clone fails 'git fsck'"
echo "the clone is intact"
