#!/usr/bin/env bash
# Promise: a push within the limits succeeds while a majority works; a mirror push.
# Trigger: no fault. The voters have links of 100 Mbit/s. One push creates 200,000 tags, while three agents race for one branch of
#   another repository. (With no limit on the links, REF_COUNT=700000 gives the same result.)
# Expected: the push succeeds.
# Failure: the cleanup after each lost race revokes the voter's older receipts within 2 s, which is less than this push needs to pass
#   through the log. It is refused with "the voters' receipts for the objects were revoked 8 times".
# CONTROL=1: each agent has its own branch, so that no push is rejected.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
REF_COUNT=${REF_COUNT:-200000}
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
weir admin repo create builds >/dev/null && git push -q $WEIR_URL/builds.git main || fail_setup "no second repository"
for name in voter1 voter2 voter3; do
  run_on_node $name tc qdisc add dev eth0 root tbf rate 100mbit burst 256kb latency 20ms || fail_setup "tc failed"
done
for agent in 1 2 3; do
  is_control && branch=status$agent || branch=status
  start_process agent$agent bash -c "while sleep .2; do git push -qf $WEIR_URL/builds.git \$(git commit-tree -m \$RANDOM\$RANDOM 'main^{tree}'):refs/heads/$branch; done"
done
commit_random_file second 100
commit=$(git rev-parse HEAD)
{
  python3 -c 'import sys
for index in range(int(sys.argv[2])):
    line = "%040d %s refs/tags/builds/nightly/%07d" % (0, sys.argv[1], index) + "\0report-status" * (index == 0)
    sys.stdout.write("%04x%s" % (len(line) + 4, line))
sys.stdout.write("0000")' $commit $REF_COUNT
  printf '%s\n' HEAD ^HEAD~ | git pack-objects -q --revs --stdout
} >$WORK/request
sleep 3
start=$SECONDS
curl -s -m 240 --cacert $GIT_SSL_CAINFO -H "Authorization: Bearer $WEIR_TOKEN" -H 'Content-Type: application/x-git-receive-pack-request' \
  --data-binary @$WORK/request $REMOTE/git-receive-pack >$WORK/report
echo "$(head -1 $WORK/report | cut -c5-200), after $((SECONDS - start)) s; $(cat $WORK/agent?.log | grep -c 'remote rejected') other pushes lost a race; $(read_metric voter1 weir_stale_receipts_total) repetitions"
grep -q '^....unpack ok' $WORK/report || report_wrong "a push of $REF_COUNT refs failed on a healthy cluster: $(head -1 $WORK/report | cut -c5-200)"
