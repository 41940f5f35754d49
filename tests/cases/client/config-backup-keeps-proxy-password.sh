#!/usr/bin/env bash
# Promise: a configuration file that may hold a credential has no backup.
# Trigger: http.proxy is a socks5 URL with a password during one sync. The user then removes the setting.
# Expected: no file in .git has the password.
# Failure: .git/weir-saved-config has it, until the next weir command that locks the workspace.
. "$(dirname "$0")/../lib.sh"
configure_git protocol.file.allow=always
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
{ git -C source add -A && git -C source commit -qm first && git -C source push -q "$REMOTE" main; } || fail_setup push
weir -q clone "$REMOTE" game || fail_setup clone
cd game || exit 2
if [ "$CONTROL" = 1 ]; then scheme=http; else scheme=socks5; fi
git config http.proxy "$scheme://alice:example-value@127.0.0.1:$PORT"
NO_PROXY=127.0.0.1 no_proxy=127.0.0.1 weir -q sync --no-fetch || fail_setup sync
git config --unset http.proxy
paths=$(grep -rl example-value .git) && report_wrong "the removed password is still in $paths"
exit 0
