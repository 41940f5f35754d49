#!/bin/bash
# Promise: through the remote helper, Git's fetches fail over, also shallow ones.
# Trigger: during `git fetch` in a shallow workspace, after the ref listing, the fetch's voter is cut off from the other two.
# core.alternateRefsCommand only selects that moment. The client still reaches every voter, and two have a quorum.
# Expected: the helper repeats the request on another node, and the fetch succeeds (weir.retryTimeout is 120 s).
# Failure: the node reports the missing quorum on side band 3, the helper passes that to Git, and the fetch fails.
# CONTROL=1 cuts no link. DEPTH=0 uses a workspace that is not shallow. Needs root, nft, ss and setpriv.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
for index in 1 2 3; do # The group id identifies a voter's sockets.
  configure_voter $index '1 2 3'
  SERVER_PROGRAM="setpriv --regid 6000$index --clear-groups weir-server" start_node voter$index
done
export WEIR_URL=http://127.0.0.1:$((PORT + 1))
REMOTE=$WEIR_URL/game.git
wait_until 90 weir admin repo create game || fail_setup "$(tail -3 voter1.log)"
echo 1 >source/file && commit_all source first && echo 2 >source/file && commit_all source second
wait_until 30 git -C source push -q "$REMOTE" main || fail_setup push
options=(--depth 1)
[ "${DEPTH:-1}" != 0 ] || options=()
weir -q clone "${options[@]}" "$REMOTE" workspace || fail_setup clone
echo 3 >source/file && commit_all source third
git -C source push -q "$REMOTE" main || fail_setup "second push"
git init -q --bare empty.git && echo "$PWD/empty.git/objects" >workspace/.git/objects/info/alternates
cat >pause-fetch <<SCRIPT
#!/bin/sh
touch "$WORK/refs-listed"
for _ in \$(seq 600); do [ -e "$WORK/may-continue" ] || sleep .1; done
SCRIPT
chmod +x pause-fetch
git -C workspace -c core.alternateRefsCommand="$PWD/pause-fetch" fetch -q >fetch.log 2>&1 &
fetch_pid=$!
wait_until 30 test -e refs-listed || fail_setup "the fetch did not pause"
port=$(ss -Htnp state established | awk '/git-remote-weir/ { sub(/.*:/, "", $4); print $4; exit }')
[ -n "$port" ] || fail_setup "the helper has no connection"
cut_index=$((port - PORT))
if [ "$CONTROL" = 0 ]; then
  nft add table ip partition && nft add chain ip partition output '{ type filter hook output priority 0; }'
  for index in 1 2 3; do
    ((index != cut_index)) || continue
    nft add rule ip partition output meta skgid "6000$index" tcp dport "{ $port, $((port + 20)) }" drop || fail_setup nft
    nft add rule ip partition output meta skgid "6000$cut_index" tcp dport "{ $((PORT + index)), $((PORT + 20 + index)) }" drop || fail_setup nft
  done
  sleep 1
fi
touch may-continue
wait "$fetch_pid" && exit 0
git ls-remote "http://127.0.0.1:$((PORT + cut_index % 3 + 1))/game.git" >/dev/null || fail_setup "the other voters have no quorum"
report_wrong "git fetch failed although two voters work: $(cat fetch.log)"
