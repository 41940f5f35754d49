#!/bin/bash
# Promise: if a submodule on the workspace's cluster cannot be fetched, the other nodes are tried.
# Trigger: the submodule's node is down, and each new connection of the client takes 3.5 s, here in an HTTP proxy.
# Expected: the sync uses another node. Failure: it exits with 3, and has skipped every node whose probe took over 3 s.
# Control: the proxy has no delay.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
weir admin repo create library >/dev/null || fail_setup "no library"
commit_file file old
git push -q $WEIR_URL/library.git main
git init -q ../outer && cd ../outer && git submodule -q add $WEIR_URL/library.git lib && git commit -qm first || fail_setup "no submodule"
git push -q $REMOTE main
weir -q clone --recurse-submodules $REMOTE $WORK/workspace || fail_setup "no workspace"
(cd lib && commit_file file new && git push -q origin HEAD:main) && git commit -qam second && git push -q $REMOTE main || fail_setup "no second commit"
weir -q -C $WORK/workspace fetch || fail_setup "no fetch"
kill_process voter1
wait_until 30 read_ref ${URL[voter2]} main || fail_setup "no quorum"
cat >$WORK/proxy.py <<'PYTHON'
import asyncio, re, sys

async def copy_stream(reader, writer):
    while data := await reader.read(65536):
        writer.write(re.sub(rb"^(GET|POST) http://[^/]*", rb"\1 ", data))
        await writer.drain()
    writer.close()

async def handle_client(reader, writer):
    try:
        line = await reader.readline()
        port = int(re.search(rb"127\.0\.0\.1:(\d+)", line)[1])
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.sleep(float(sys.argv[2]))
        node_writer.write(re.sub(rb" http://[^/]*", b" ", line))
        await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))
    except OSError:
        writer.close()

async def run_proxy():
    server = await asyncio.start_server(handle_client, "127.0.0.1", int(sys.argv[1]))
    print("ready", flush=True)
    await server.serve_forever()

asyncio.run(run_proxy())
PYTHON
is_control && delay_seconds=0 || delay_seconds=3.5
start_process proxy python3 $WORK/proxy.py $((PORT + 90)) $delay_seconds
wait_until 10 grep -q ready $WORK/proxy.log || fail_setup "no proxy"
git config --global http.proxy http://127.0.0.1:$((PORT + 90))
git config --global weir.retryTimeout 60s
unset no_proxy NO_PROXY
output=$(weir -q -C $WORK/workspace sync --recurse-submodules 2>&1) || report_wrong "exit code $?: $output"
[ "$(cat $WORK/workspace/lib/file)" = new ] || report_wrong "lib/file is old"
report_right "the submodule came from another node"
