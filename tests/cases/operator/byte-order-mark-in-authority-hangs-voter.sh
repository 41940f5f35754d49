#!/usr/bin/env bash
# shellcheck disable=SC2317  # wait_until calls the predicates.
# Promise: a bad value stops the start and names it.
# Trigger: ca.pem was saved with a byte order mark, as a Windows editor does. OpenSSL, and so Weir, accepts that; etcd finds no certificate.
# Expected: the voter works, or its log names the file. Failure: it is never ready, and its log has no warning.
# CONTROL=1: the file has only CRLF line ends.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
cd "$WORK" || fail_setup "no directory"
weir-server init --dir cluster --voter "a=127.0.0.1:$((PORT + 1))" --data-directory "$WORK/data" >/dev/null || fail_setup "init failed"
sed -i "1i runtime_directory = '$WORK/a.run'" cluster/a/node.toml
sed -i 's/$/\r/' cluster/a/ca.pem
((CONTROL)) || sed -i '1s/^/\xef\xbb\xbf/' cluster/a/ca.pem
start_process a weir-server run --config cluster/a/node.toml
is_ready_or_refused() { curl -sfm 5 --cacert cluster/ca.pem "https://127.0.0.1:$((PORT + 1))/readyz" || grep -q 'ca\.pem' a.log; }
wait_until 25 is_ready_or_refused && exit 0
report_wrong "the voter is not ready after 25 s; its last log line: $(tail -1 a.log)"
