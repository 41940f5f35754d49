#!/usr/bin/env bash
# Trigger: ca.pem was moved out of the directory of `init`, to give it to clients. `init` then adds a node.
# Expected: `init` refuses, or keeps the key. Failure: it exits with 0, and replaces the only copy of ca-key.pem with a new
#   authority's key. No node can be added until the authority is replaced, which stops the whole cluster.
# CONTROL=1: ca.pem is copied.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
weir-server init --dir cluster --voter a=a.example.com b=b.example.com c=c.example.com >/dev/null || fail_setup "init failed"
cp cluster/ca-key.pem original-key.pem
if [ $CONTROL = 0 ]; then mv cluster/ca.pem .; else cp cluster/ca.pem .; fi
weir-server init --dir cluster --voter d=d.example.com >/dev/null
exit_code=$?
cmp -s cluster/ca-key.pem original-key.pem || report_wrong "init exited with $exit_code and replaced ca-key.pem"
