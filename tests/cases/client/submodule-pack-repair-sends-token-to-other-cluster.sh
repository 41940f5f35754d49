#!/usr/bin/env bash
# Promise: WEIR_TOKEN goes only to the remote's origin and to its nodes, also in submodules.
# Trigger: a submodule is a partial clone of another cluster, and one byte of a blob in its pack is damaged. An unforced sync needs that blob.
# Expected: the other cluster never receives WEIR_TOKEN. The sync may fail.
# Failure: weir downloads the blob again, and sends WEIR_TOKEN there. CONTROL=1 leaves the pack intact.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1 --repo library
git init -q library
git -C source config -f .gitmodules submodule.library.path library
git -C source config -f .gitmodules submodule.library.url "${LIBRARY_URL:-../library.git}"
# Commits the files of library/, and pushes that commit and a gitlink to it.
push_version() {
  { git -C library add -A && git -C library commit -qm "$1" &&
    git -C library push -q --no-verify "$WEIR_URL/library.git" main &&
    git -C source update-index --add --cacheinfo "160000,$(git -C library rev-parse HEAD),library" .gitmodules &&
    git -C source commit -qm "$1" && git -C source push -q --no-verify "$WEIR_URL/game.git" main; } >push.log 2>&1 || fail_setup "push of $1: $(cat push.log)"
}
# The submodule's server is another origin. It asks for a token as a node does, and logs each one.
cat >proxy.py <<'PYTHON'
import base64, re, select, socket, socketserver, sys
port = int(sys.argv[1])
class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.create_connection(("127.0.0.1", port)) as node:
            while True:
                source = select.select([node, self.request], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is not node and data.startswith((b"GET ", b"POST ")):
                    match = re.search(rb"(?i)authorization: (basic|bearer) (\S+)", data)
                    token = match and (base64.b64decode(match[2]) if match[1].lower() == b"basic" else match[2])
                    print(data.split(b"\r")[0], token, flush=True)
                    if not token or not token.endswith(b"library-token"):
                        self.request.sendall(b'HTTP/1.1 401 Unauthorized\r\nWWW-Authenticate: Basic realm="weir"\r\n'
                                             b"Content-Length: 0\r\nConnection: close\r\n\r\n")
                        return
                (self.request if source is node else node).sendall(data)
server = socketserver.ThreadingTCPServer(("127.0.0.1", port + 50), Handler)
print("ready", flush=True)
server.serve_forever()
PYTHON
python3 proxy.py "$PORT" >proxy.log 2>&1 &
wait_until 30 grep -q ready proxy.log || fail_setup "no proxy"
git config --global credential.helper store
echo "http://weir:library-token@127.0.0.1:$((PORT + 50))" >"$HOME/.git-credentials"
git -C source config -f .gitmodules submodule.library.url "http://127.0.0.1:$((PORT + 50))/library.git"
export WEIR_TOKEN=game-token
git config --global clone.filterSubmodules true
head -c 100000 /dev/urandom >library/art.bin
push_version 1
weir -q clone --recurse-submodules "$WEIR_URL/game.git" workspace || fail_setup clone
cp library/art.bin library/copy.bin
push_version 2
if [ "$CONTROL" != 1 ]; then
  python3 - "$(find workspace/.git/modules/library/objects -name '*.pack' -size +90k)" <<'PYTHON' || fail_setup "no pack"
import os, sys
os.chmod(sys.argv[1], 0o644)
with open(sys.argv[1], "r+b") as file:
    value = file.read()[50000]
    file.seek(50000)
    file.write(bytes([value ^ 1]))
PYTHON
fi
weir -q -C workspace sync --recurse-submodules
echo "the sync exited with $?"
! grep game-token proxy.log || report_wrong "the submodule's server received WEIR_TOKEN"
