#!/bin/bash
# Known issue: the README describes it.
# Trigger: a proxy delays a submit by stock Git, and cuts its connection. A second submit of the commit is refused because of a lock, which is then released.
# Expected: the commit does not land, since the last answer was a refusal.
# Failure: the first request arrives, and it lands.
# Control: the first request never arrives.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
cd $WORK/source || exit 2
start_process proxy python3 $HELPERS/push_proxy.py $((PORT + 12)) drop-request $WORK
wait_until 10 test -e $WORK/proxy.ready && git config http.proxy http://127.0.0.1:$((PORT + 12)) || fail_setup "no proxy"
git config http.extraHeader 'Connection: close'
commit_file hero.psd v2
! git push -q $REMOTE HEAD:refs/submit/main 2>/dev/null && wait_until 10 test -e $WORK/held || fail_setup "the submit was answered"
weir -q -C $WORK/bob lock hero.psd || fail_setup "no lock"
git push $REMOTE HEAD:refs/submit/main 2>&1 | grep -q 'locked by bob' || fail_setup "no refusal"
weir -q -C $WORK/bob unlock hero.psd || fail_setup "no unlock"
if ! is_control; then
  touch $WORK/resume
  wait_until 20 test -e $WORK/answered || fail_setup "no delivery"
fi
[ "$(read_ref $WEIR_URL main)" != "$(git rev-parse HEAD)" ] || report_wrong "the commit landed after its submit was refused"
report_right "the commit has not landed"
