#!/bin/bash
# Promise: the setup guide works as written; the status shows each member's state and cause.
# Trigger: each voter's URL names a secondary address of its machine, as with a service address. No fault.
# Expected: the cluster starts.
# Failure: etcd refuses a peer whose source address is not in its certificate, and logs that below the level that Weir
#   selects. The cluster never gets a quorum, and no log names the cause.
# CONTROL=1 uses the primary addresses.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
create_named_machines 3
for index in 1 2 3; do run_on_node voter$index ip addr add 10.9.0.10$index/24 dev eth0; done
if is_control; then configure_tls_cluster 10.9.0.{1,2,3}; else configure_tls_cluster 10.9.0.10{1,2,3}; fi
for name in "${!URL[@]}"; do start_tls_node $name; done
wait_until 10 curl -sf ${URL[voter1]}/healthz || fail_setup "voter1 does not answer"
wait_until 40 is_ready voter1 && exit 0
curl -s ${URL[voter1]}/readyz >$WORK/readiness.log
weir admin status >$WORK/status.log 2>&1
create_first_token 2>>$WORK/status.log
cat $WORK/{voter1,readiness,status}.log $WORK/cluster/voter1/data/etcd.log
report_wrong "no quorum after 40 s"
