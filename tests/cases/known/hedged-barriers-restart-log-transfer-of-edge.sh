#!/bin/bash
# Promise: an acknowledged push becomes visible everywhere, and an edge that reaches the voters keeps every guarantee.
# Trigger: the link to an edge carries 2 Mbit/s with a short queue. One push creates 20,000 tags, which is about 2 MB
#   of log entries. Four clients list the edge's branches meanwhile. No node has a fault.
# Expected: the edge shows the push once the entries have crossed the link. The timeout is several times their transfer time.
# Failure: each hedged read barrier selects the voter that answers first, and so cancels the transfer. The edge
#   downloads the same entries again and again, and refuses ref reads meanwhile.
# Control: the link has no rate limit.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 1
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 has_ref_value edge1 main "$(git rev-parse main)"; } || fail_setup "the first push failed"
is_control || limit_download_rate edge1 "${LINK_RATE:-2mbit}"
for ((index = 0; index < ${READER_COUNT:-4}; index++)); do
  start_process "reader$index" sh -c "while :; do git ls-remote --heads ${URL[edge1]}/game.git; sleep .2; done"
done
# Stock Git sends the same request, but needs a minute to match this many refs.
python3 - "$(git rev-parse main)" >"$WORK/request" <<'END'
import hashlib, os, sys
names = ["refs/heads/imported\0report-status"] + [f"refs/tags/build/{os.urandom(20).hex()}" for _ in range(20000)]
lines = [f"{'0' * 40} {sys.argv[1]} {name}\n" for name in names]
pack = b"PACK\0\0\0\2\0\0\0\0"
sys.stdout.buffer.write("".join(f"{len(line) + 4:04x}{line}" for line in lines).encode() + b"0000" + pack + hashlib.sha1(pack).digest())
END
curl -s --cacert "$GIT_SSL_CAINFO" -H "Authorization: Bearer $WEIR_TOKEN" -H 'Content-Type: application/x-git-receive-pack-request' \
  --data-binary "@$WORK/request" -o "$WORK/response" "$REMOTE/git-receive-pack"
grep -aq 'ok refs/heads/imported' "$WORK/response" || fail_setup "the push of the tags failed"
is_visible() { git ls-remote --heads "${URL[edge1]}/game.git" imported 2>"$WORK/read.log" | grep -q .; }
get_received_bytes() { ip -s link show edge1 | awk '/TX:/ { getline; print $1 }'; }
start_seconds=$SECONDS
wait_until 45 is_visible ||
  report_wrong "edge1 refuses reads after $((SECONDS - start_seconds)) s and $(get_received_bytes) received bytes: $(head -1 "$WORK/read.log")"
echo "OK: edge1 showed the push after $((SECONDS - start_seconds)) s and $(get_received_bytes) received bytes"
