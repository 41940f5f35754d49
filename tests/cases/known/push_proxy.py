"""An HTTP proxy that keeps its clients' connections alive, and holds the first push.

Usage: push_proxy.py LISTEN_PORT MODE DIRECTORY

It creates DIRECTORY/held, and goes on once DIRECTORY/resume exists. DIRECTORY/answered marks the
node's response.

| MODE | Before the wait | After it |
|---|---|---|
| delay | | Forwards the push and its response |
| drop-request | Closes the connection | Forwards the push |
| drop-response | Forwards the push | Closes the connection |
"""

import http.client
import http.server
import pathlib
import socket
import sys
import threading
import time
import urllib.parse

HOP_HEADERS = {"connection", "proxy-connection", "transfer-encoding", "content-length", "expect"}
mode, directory = sys.argv[2], pathlib.Path(sys.argv[3])
first_push = threading.Lock()


def wait_for_resumption():
    (directory / "held").touch()
    while not (directory / "resume").exists():
        time.sleep(0.02)


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def read_body(self):
        if self.headers["Transfer-Encoding"] != "chunked":
            return self.rfile.read(int(self.headers["Content-Length"] or 0))
        body = b""
        while size := int(self.rfile.readline(), 16):
            body += self.rfile.read(size + 2)[:-2]
        self.rfile.readline()
        return body

    def forward_request(self, body):
        url = urllib.parse.urlsplit(self.path)
        headers = {
            key: text for key, text in self.headers.items() if key.lower() not in HOP_HEADERS
        }
        connection = http.client.HTTPConnection(url.hostname, url.port)
        connection.request(self.command, f"{url.path}?{url.query}".rstrip("?"), body, headers)
        response = connection.getresponse()
        return response, response.read()

    def close_client(self):
        self.close_connection = True
        self.connection.shutdown(socket.SHUT_RDWR)

    def do_POST(self):
        body = self.read_body()
        is_push = self.command == "POST" and self.path.endswith("/git-receive-pack")
        is_held = is_push and first_push.acquire(blocking=False)
        if is_held and mode == "drop-request":
            self.close_client()
        if is_held and mode != "drop-response":
            wait_for_resumption()
        response, content = self.forward_request(body)
        if is_held:
            (directory / "answered").touch()
            if mode == "drop-response":
                wait_for_resumption()
                self.close_client()
            if mode != "delay":
                return
        self.send_response_only(response.status)
        for key, text in response.getheaders():
            if key.lower() not in HOP_HEADERS:
                self.send_header(key, text)
        self.send_header("Content-Length", str(len(content)))
        if self.headers["Connection"] == "close":
            self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST


with http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler) as server:
    (directory / "proxy.ready").touch()
    server.serve_forever()
