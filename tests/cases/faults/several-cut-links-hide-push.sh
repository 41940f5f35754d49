#!/usr/bin/env bash
# Known issue: a voter gets the log only from the leader.
# Promise: an acknowledged push becomes visible everywhere within 5 seconds.
# Trigger: three links between five voters are cut, so that each voter reaches a majority and none reaches all others.
# Expected: every voter shows a push.
# Failure: a voter that the leader cannot reach answers 503 for as long as the links are cut.
# CONTROL=1: only the link between two followers is cut.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 5 0
commit_random_file first 100
git push -q "$REMOTE" main || fail_setup "the first push failed"
leader=$(get_leader)
mapfile -t followers < <(printf 'voter%s\n' 1 2 3 4 5 | grep -v "$leader")
cut_link() { # NODE NODE
  run_on_node "$1" nft "table ip faults { chain input { type filter hook input priority 0; ip saddr ${HOST[$2]} drop; };
    chain output { type filter hook output priority 0; ip daddr ${HOST[$2]} drop; }; }" || fail_setup "nft failed"
}
cut_link "${followers[1]}" "${followers[2]}"
if ! is_control; then
  cut_link "${followers[0]}" "$leader"
  cut_link "${followers[3]}" "${followers[2]}"
fi
sleep 5
commit_random_file second 100
git push -q "${URL[$leader]}/game.git" main || fail_setup "the push failed"
for name in "$leader" "${followers[@]}"; do
  value=$(timeout 6 git ls-remote "${URL[$name]}/game.git" main | cut -f1)
  [ "$value" = "$(git rev-parse main)" ] || report_wrong "$name, which reaches a majority, did not show the push within 6 s"
done
