#!/bin/bash
# Promise: after all voters reboot, the cluster is down only until every one is back.
# Trigger: both voters lose power after etcd has promoted voter2, and before the log lists it as active. voter2 has an entry
#   that voter1 lacks, since a leader sends an entry before it syncs it. To hit that window, the script stops the server of
#   voter1, sends its promotion request to etcd, and restores the etcd directory of voter1 from before one more entry.
# Expected: the cluster serves the pushed ref. Failure: voter1 waits for voter2 to form a quorum, which needs voter1.
# CONTROL=1 keeps the etcd directory of voter1.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
call_etcd() { curl -fsS -m 5 "http://127.0.0.1:$((PORT + 41))/v3/$1" -d "$2"; } # PATH JSON, on the member of voter1.
start_cluster 1 0
commit_file file first
wait_until 20 push_commit "$WEIR_URL" main || fail_setup "no push"

# The etcd member of voter2 starts only when the file etcd.released exists.
mkdir "$WORK/bin"
cat >"$WORK/bin/etcd" <<WRAPPER
#!/bin/bash
[ "\$1" = --version ] || { touch "$WORK/etcd.held"; until [ -e "$WORK/etcd.released" ]; do sleep .05; done; }
exec "$(command -v etcd)" "\$@"
WRAPPER
chmod +x "$WORK/bin/etcd"
configure_voter 2 1
PATH=$WORK/bin:$PATH start_node voter2
wait_until 20 curl -s "${URL[voter2]}" || fail_setup "voter2 does not listen"
start_process add weir admin member add "${URL[voter2]}"
wait_until 20 test -e "$WORK/etcd.held" && wait_until 20 grep -qF "${URL[voter2]}" "$WORK/voter1.toml.membership" || fail_setup "voter2 is not joining: $(tail -n 3 "$WORK/voter2.log" "$WORK/add.log")"
kill -STOP "${PID[voter1]}"
touch "$WORK/etcd.released"
learner_id=$(call_etcd cluster/member/list '{}' | python3 -c 'import json, sys
print(*(member["ID"] for member in json.load(sys.stdin)["members"] if member.get("isLearner")))')
wait_until 20 call_etcd cluster/member/promote "{\"ID\": \"$learner_id\"}" || fail_setup "no promotion"
wait_until 20 test ! -e "$WORK/voter2/etcd/joining" || fail_setup "voter2 has no quorum"

etcd_pid=$(pgrep -P "${PID[voter1]}" -x etcd) || fail_setup "no etcd process"
kill -STOP "$etcd_pid"
save_image voter1/etcd etcd.image
kill -CONT "$etcd_pid"
wait_until 20 call_etcd lease/grant '{"TTL": 600}' || fail_setup "no further entry"
kill_process add voter1 voter2
is_control || restore_image voter1/etcd etcd.image
rm -rf "$WORK/voter1.run" "$WORK/voter2.run" # As a reboot does.
start_node voter1 voter2
is_ref_served() { [ "$(timeout 3 git ls-remote "$REMOTE" refs/heads/main | cut -f1)" = "$(git rev-parse HEAD)" ]; }
is_control && timeout_seconds=60 || timeout_seconds=20
wait_until $timeout_seconds is_ref_served || report_wrong "no ref is served after $timeout_seconds s: $(tail -qn 2 "$WORK/voter1.log" "$WORK/voter2.log")"
report_right "the cluster serves the ref"
