#!/usr/bin/env bash
# Promise: WEIR_TOKEN goes to the origin of the remote's URL, "also for the submodules that weir updates".
# Trigger: a submodule uses Git LFS at its default endpoint, which a reverse proxy serves at the remote's origin. WEIR_TOKEN is the only credential.
# Expected: the sync writes the new content, as the clone and a forced sync do.
# Failure: Git LFS gets no credential, and every unforced sync exits with 9. CONTROL=1 also stores the token in a credential helper.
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
# A reverse proxy on PORT+50. It serves Git LFS itself, for the password "example-token" only.
cat >proxy.py <<'PYTHON'
import base64, glob, http.server, json, select, socket, sys
port = int(sys.argv[1])
class Handler(http.server.BaseHTTPRequestHandler):
    def handle(self):
        if b"/info/lfs" in self.request.recv(200, socket.MSG_PEEK).split(b"\r")[0]:
            return super().handle()
        with socket.create_connection(("127.0.0.1", port)) as node:
            while True:
                source = select.select([node, self.request], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                (self.request if source is node else node).sendall(data)
    def send_reply(self, status, body):
        self.send_response(status)
        self.send_header("Content-Type", "application/vnd.git-lfs+json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
    def do_POST(self):
        objects = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["objects"]
        if not base64.b64decode(self.headers.get("Authorization", "")[6:]).endswith(b":example-token"):
            return self.send_reply(401, b"{}")
        for item in objects:
            item["actions"] = {"download": {"href": f"http://127.0.0.1:{port + 50}/info/lfs/{item['oid']}"}}
        self.send_reply(200, json.dumps({"objects": objects}).encode())
    def do_GET(self):
        with open(glob.glob("library/.git/lfs/objects/*/*/" + self.path[-64:])[0], "rb") as file:
            self.send_reply(200, file.read())
server = http.server.ThreadingHTTPServer(("127.0.0.1", port + 50), Handler)
print("ready", flush=True)
server.serve_forever()
PYTHON
python3 proxy.py "$PORT" >proxy.log 2>&1 &
wait_until 30 grep -q ready proxy.log || fail_setup "no proxy"
git lfs install --skip-repo >/dev/null || fail_setup "no Git LFS"
git -C library lfs track '*.bin' >/dev/null
echo 1 >library/art.bin
push_version 1
export WEIR_TOKEN=example-token
if [ "$CONTROL" = 1 ]; then
  git config --global credential.helper store
  echo "http://weir:$WEIR_TOKEN@127.0.0.1:$((PORT + 50))" >"$HOME/.git-credentials"
fi
weir -q clone --recurse-submodules "http://127.0.0.1:$((PORT + 50))/game.git" workspace || fail_setup clone
[ "$(cat workspace/library/art.bin)" = 1 ] || fail_setup "the clone did not run Git LFS"
echo 2 >library/art.bin
push_version 2
output=$(weir -q -C workspace sync --recurse-submodules 2>&1) || report_wrong "the sync exited with $?: $output"
[ "$(cat workspace/library/art.bin)" = 2 ] || report_wrong "art.bin has the content $(cat workspace/library/art.bin)"
