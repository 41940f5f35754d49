#!/bin/bash
# Promise: an acknowledged push becomes visible everywhere within 5 seconds, also if one voter is paused.
# Trigger: the link to an edge carries 1 Mbit/s during a push of 40,000 tags, so the edge's lag timeout grows. The voter from which
#   it reads the entries pauses, and the rate limit ends. Another voter then acknowledges a small push.
# Expected: the edge shows that push through one of the two healthy voters.
# Failure: the paused voter has reported a head, and is not asked for another until the lag timeout ends. Until then no
#   hedged barrier replaces it.
# Control: no voter pauses.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 1
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 has_ref_value edge1 main "$(git rev-parse main)"; } || fail_setup "the first push failed"
start_process reader sh -c "while :; do git ls-remote --heads ${URL[edge1]}/game.git; sleep .2; done"
python3 - "$(git rev-parse main)" >"$WORK/request" <<'END'
import hashlib, os, sys
names = ["refs/heads/imported\0report-status"] + [f"refs/tags/build/{os.urandom(20).hex()}" for _ in range(40000)]
lines = [f"{'0' * 40} {sys.argv[1]} {name}\n" for name in names]
pack = b"PACK\0\0\0\2\0\0\0\0"
sys.stdout.buffer.write("".join(f"{len(line) + 4:04x}{line}" for line in lines).encode() + b"0000" + pack + hashlib.sha1(pack).digest())
END
run_on_node edge1 nft "table ip traffic { chain input { type filter hook input priority 0;
  ip saddr ${HOST[voter1]} counter; ip saddr ${HOST[voter2]} counter; ip saddr ${HOST[voter3]} counter; }; }" || fail_setup "nft failed"
limit_download_rate edge1 1mbit
curl -s --cacert "$GIT_SSL_CAINFO" -H "Authorization: Bearer $WEIR_TOKEN" -H 'Content-Type: application/x-git-receive-pack-request' \
  --data-binary "@$WORK/request" -o "$WORK/response" "$REMOTE/git-receive-pack"
grep -aq 'ok refs/heads/imported' "$WORK/response" || fail_setup "the push of the tags failed"
list_received_bytes() { run_on_node edge1 nft list table ip traffic | awk '/counter/ { print $NF }'; }
# Prints the voter that sends the most to the edge in the next second.
find_followed_voter() {
  local initial_bytes
  initial_bytes=$(list_received_bytes)
  sleep 1
  paste <(echo "$initial_bytes") <(list_received_bytes) | awk '$2 - $1 > max { max = $2 - $1; line = NR } END { print "voter" line }'
}
# The selection that follows one of at least 6 s has the longest lag timeout.
previous_voter='' sample_count=0 end_seconds=$((SECONDS + 40))
while followed_voter=$(find_followed_voter) && { [ "$followed_voter" = "$previous_voter" ] || ((sample_count < 6)); }; do
  ((SECONDS < end_seconds)) || fail_setup "the edge has not left a voter after 6 s"
  [ "$followed_voter" = "$previous_voter" ] || sample_count=0
  previous_voter=$followed_voter sample_count=$((sample_count + 1))
done
followed_voter=$(find_followed_voter) # By now it has reported a head.
is_control || kill -STOP "${PID[$followed_voter]}"
tc qdisc del dev edge1 root
commit_random_file second 100
git push -q "${URL[$previous_voter]}/game.git" main || fail_setup "the small push failed"
value=$(timeout 5 git ls-remote --heads "${URL[edge1]}/game.git" main | cut -f1)
[ "$value" = "$(git rev-parse main)" ] || report_wrong "edge1 did not show the push within 5 s, while $followed_voter was paused"
echo "OK: edge1 showed the push"
