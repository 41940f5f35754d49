"""Git's credentials and http.* settings, redirects and path prefixes, compared with stock Git."""

import base64
import contextlib
import http.server
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time

import pytest
from support import Cluster, run_weir, wait_until
from support.http import send_request
from support.programs import make_environment
from support.workspaces import Origin

EXIT_INVALID_INPUT = 2
EXIT_OUTAGE = 6
EXIT_ACCESS_DENIED = 7


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("tls"), voters=1, has_authentication=True) as cluster:
        cluster.token = (cluster.directory / "admin-token").read_text().strip()
        cluster.ca_file = str(cluster.tls_directory / "ca.pem")
        cluster.admin_env = {"WEIR_TOKEN": cluster.token, "GIT_SSL_CAINFO": cluster.ca_file}
        url = cluster.nodes[0].url
        run_weir("admin", "--url", url, "repo", "create", "r", env=cluster.admin_env)
        yield cluster


@contextlib.contextmanager
def run_front_end(answer, tls_context=None):
    """Yields the origin of a server for which `answer(handler, body)` gives each response."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, content = answer(self, body)
            self.send_response(status)
            for name, value in {**headers, "Content-Length": len(content)}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_POST = do_GET

        def log_message(self, *arguments):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http{'s' if tls_context else ''}://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def forward_to(node, prefix=""):
    def answer(handler, body):
        path = handler.path.removeprefix(prefix)
        response = send_request(handler.command, node.url + path, body=body or None)
        return response.status, {}, response.body

    return answer


def redirect_to(origin, status=301):
    return lambda handler, body: (status, {"Location": origin + handler.path}, b"")


def clone_with_both(git, url, directory, config, env=None):
    """Returns the results of stock Git and of `weir` under the user configuration `config`."""
    (directory / "config").write_text(config)
    env = {"HOME": str(directory), "GIT_CONFIG_GLOBAL": str(directory / "config"), **(env or {})}
    env["PATH"] = f"{os.path.dirname(shutil.which(git.program))}:{make_environment()['PATH']}"
    stock = git.run("ls-remote", url, env=env, check=False)
    return stock, run_weir("clone", url, directory / "workspace", env=env, check=False)


TRUST = "[http]\nsslCAInfo = {ca}\n"
HEADER = "extraHeader = Authorization: Bearer {token}\n"
HELPER = '[credential]\nhelper = "!f() {{ echo username=a; echo password={token}; }}; f"\n'


@pytest.mark.parametrize(
    "config, exit_code",
    [
        (TRUST + HEADER, 0),
        (TRUST + HELPER, 0),
        (TRUST, EXIT_ACCESS_DENIED),
        (HELPER, EXIT_ACCESS_DENIED),
        (HELPER + "[http]\nsslVerify = off", 0),
        (HELPER + "[http]\nsslCAPath = {ca_directory}", 0),
        (HELPER + "[http]\nsslCAInfo = ~/absent.pem", EXIT_INVALID_INPUT),
        (HELPER + TRUST + "pinnedPubkey = sha256//AAAA", EXIT_ACCESS_DENIED),
        (HELPER + TRUST + "sslVersion = tlsv1.3", 0),
        (TRUST + '[http "https://*.0.0.1:{port}"]\n' + HEADER, 0),
        (TRUST + '[http "https://nobody@127.0.0.1:{port}"]\n' + HEADER, EXIT_ACCESS_DENIED),
        (TRUST + '[http "https://127.0.0.1:{port}/r"]\n' + HEADER, EXIT_ACCESS_DENIED),
        (TRUST + HEADER + '[http "https://127.0.0.1:{port}/r.git"]\nextraHeader = A: b', 0),
        (TRUST + HEADER + '[http "https://127.0.0.1:{port}"]\nextraHeader =', EXIT_ACCESS_DENIED),
        ('[http "https://127.0.0.1:{port}"]\nextraHeader = A: b\n' + TRUST + HEADER, 7),
    ],
)
def test_settings_have_the_result_that_they_have_in_git(git, secure, tmp_path, config, exit_code):
    (tmp_path / "authorities").mkdir()
    (tmp_path / "authorities" / "ca.pem").symlink_to(secure.ca_file)
    subprocess.run(["openssl", "rehash", tmp_path / "authorities"], check=True)
    config = config.format(
        ca=secure.ca_file,
        ca_directory=tmp_path / "authorities",
        token=secure.token,
        port=secure.nodes[0].url.rpartition(":")[2],
    )
    stock, result = clone_with_both(git, secure.get_url("r"), tmp_path, config)
    assert (stock.returncode == 0) == (exit_code == 0), stock.stderr
    assert result.returncode == exit_code, result.stderr
    assert "again" not in result.stderr


def test_netrc_supplies_the_token(git, secure, tmp_path):
    (tmp_path / ".netrc").write_text(f"machine 127.0.0.1 login a password {secure.token}\n")
    results = clone_with_both(git, secure.get_url("r"), tmp_path, TRUST.format(ca=secure.ca_file))
    assert [result.returncode for result in results] == [0, 0]


def test_a_helper_may_supply_a_bearer_token(git, secure, tmp_path):
    attributes = f"capability[]=authtype authtype=Bearer credential={secure.token}"
    helper = f'[credential]\nhelper = "!f() {{ for a in {attributes}; do echo $a; done; }}; f"\n'
    config = TRUST.format(ca=secure.ca_file) + helper
    stock, result = clone_with_both(git, secure.get_url("r"), tmp_path, config)
    assert (result.returncode == 0) == (stock.returncode == 0), "Git has this since 2.46"


def test_remote_proxy_and_helpers_of_the_repository_apply(git, secure, tmp_path):
    workspace = Origin(git, tmp_path, secure.get_url("r")).clone(env=secure.admin_env)
    with (workspace.path / ".git" / "config").open("a") as config:
        config.write((TRUST + HELPER).format(ca=secure.ca_file, token=secure.token))
    workspace.run("ls-remote", "origin")
    with run_front_end(lambda handler, body: (500, {}, b"")) as proxy:
        workspace.run("config", "remote.origin.proxy", proxy)
        assert workspace.run_weir("fetch", check=False).returncode == EXIT_OUTAGE


def test_a_front_end_may_require_a_client_certificate(git, secure, cluster, origin, tmp_path):
    origin.commit({"file": "content"})
    certificate, key = secure.tls_directory / "node.pem", secure.tls_directory / "node-key.pem"
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=secure.ca_file)
    context.load_cert_chain(certificate, key)
    context.verify_mode = ssl.CERT_REQUIRED
    env = {"GIT_SSL_CAINFO": secure.ca_file}
    with run_front_end(forward_to(cluster.nodes[0]), context) as front_end:
        origin.url = f"{front_end}/{os.path.basename(origin.url)}"
        assert run_weir("clone", origin.url, tmp_path / "refused", env=env, check=False).returncode
        env |= {"GIT_SSL_CERT": str(certificate), "GIT_SSL_KEY": str(key)}
        assert (origin.clone(env=env).path / "file").read_text() == "content"


@pytest.mark.parametrize("status", [301, 307])
def test_redirects_are_followed_unless_forbidden(cluster, origin, status):
    origin.commit({"file": "old"})
    direct_url = origin.url
    with run_front_end(redirect_to(cluster.nodes[0].url, status)) as front_end:
        origin.url = direct_url.replace(cluster.nodes[0].url, front_end)
        workspace = origin.clone()
        origin.commit({"file": "new"})
        workspace.run("pull", "-q", "--ff-only")
        origin.check_workspace(workspace, "main")
        workspace.run("config", "http.followRedirects", "false")
        result = workspace.run_weir("fetch", check=False)
        assert result.returncode == EXIT_INVALID_INPUT and direct_url in result.stderr


def test_a_password_in_the_url_does_not_follow_a_redirect(git, secure, tmp_path):
    with run_front_end(redirect_to(secure.nodes[0].url)) as front_end:
        url = front_end.replace("//", f"//a:{secure.token}@") + "/r.git"
        results = clone_with_both(git, url, tmp_path, TRUST.format(ca=secure.ca_file))
        assert results[1].returncode == EXIT_ACCESS_DENIED


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_the_token_variable_follows_no_redirect_to_another_origin(secure, tmp_path, host):
    with run_front_end(redirect_to(secure.nodes[0].url.replace("127.0.0.1", host))) as front_end:
        arguments = ["clone", f"{front_end}/r.git", tmp_path / "workspace"]
        result = run_weir(*arguments, env=secure.admin_env, check=False)
    assert result.returncode == EXIT_ACCESS_DENIED


def test_the_token_variable_goes_to_submodules_on_the_cluster_only(git, secure, tmp_path):
    authorizations = []

    def refuse(handler, body):
        authorizations.append(handler.headers.get("Authorization"))
        return 401, {"WWW-Authenticate": 'Basic realm="weir"'}, b""

    def push(name, submodule_url=None, submodule_commit=None):
        source = git.init(tmp_path / name)
        modules = f'[submodule "library"]\npath = library\nurl = {submodule_url}\n'
        commit = source.commit_files({".gitmodules": modules} if submodule_url else {"file": "1"})
        if submodule_url:
            source.run("update-index", "--add", "--cacheinfo", f"160000,{submodule_commit},library")
            source.run("commit", "-qm", "Add a submodule")
        run_weir("admin", "--url", secure.nodes[0].url, "repo", "create", name, env=env)
        url = secure.get_url(name).replace("//", f"//a:{secure.token}@")
        source.run("push", "-q", url, "main", env=secure.admin_env)
        return commit

    def clone(name):
        arguments = ["--recurse-submodules", secure.get_url(name), tmp_path / f"{name}-clone"]
        return run_weir("clone", *arguments, env=env, check=False)

    (tmp_path / "config").write_text(f"[credential]\nhelper = store --file {tmp_path}/stored\n")
    env = {**secure.admin_env, "GIT_CONFIG_GLOBAL": str(tmp_path / "config")}
    library_commit = push("library")
    push("internal", "../library.git", library_commit)
    assert clone("internal").returncode == 0
    assert (tmp_path / "internal-clone/library/file").read_text() == "1"
    assert not (tmp_path / "stored").exists()
    with run_front_end(refuse) as other_origin:
        push("external", f"{other_origin}/library.git", library_commit)
        assert clone("external").returncode != 0
    assert set(authorizations) == {None}


@pytest.fixture
def clone_with_token(git, secure, daemon, tmp_path):
    """Returns a function that clones a file of 9 MiB with WEIR_TOKEN, and has a host store."""
    name = tmp_path.name.replace("_", "-")
    run_weir("admin", "--url", secure.nodes[0].url, "repo", "create", name, env=secure.admin_env)
    source = git.init(tmp_path / "source")
    source.commit_files({"large": "1" * (9 << 20)})
    url = secure.get_url(name)
    push_url = url.replace("//", f"//a:{secure.token}@")
    source.run("push", "-q", push_url, "main", env=secure.admin_env)
    (tmp_path / "config").write_text("")
    env = {
        **secure.admin_env,
        "GIT_CONFIG_GLOBAL": str(tmp_path / "config"),
        "XDG_CACHE_HOME": str(tmp_path / "cache"),
    }

    def clone(*options, host="127.0.0.1"):
        return Origin(git, tmp_path, url.replace("127.0.0.1", host)).clone(*options, env=env)

    return clone


@pytest.mark.parametrize("holder", ["mount", "restarted_mount", "follower"])
def test_a_daemon_keeps_its_token_from_a_new_origin(clone_with_token, holder):
    authorizations = []

    def refuse(handler, body):
        authorizations.append(handler.headers.get("Authorization"))
        return 401, {"WWW-Authenticate": 'Basic realm="weir"'}, b""

    def list_pids(kind):
        status = json.loads(run_weir("--json", "daemon", "status").stdout)
        return [row["pid"] for row in status[kind] if row["pid"]]

    workspace = clone_with_token("--follow=HEAD" if holder == "follower" else "--virtual")
    kind = "followers" if holder == "follower" else "mounts"
    wait_until(lambda: list_pids(kind), "the process runs")
    [pid] = list_pids(kind)
    with run_front_end(refuse) as other_origin:
        workspace.run("remote", "set-url", "origin", f"{other_origin}/r.git")
        if holder == "restarted_mount":
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: list_pids(kind) not in ([], [pid]), "the mount is restarted")
        if holder == "follower":
            wait_until(lambda: authorizations and pid not in list_pids(kind), "the follower fails")
        else:
            with pytest.raises(OSError):
                (workspace.path / "large").read_bytes()
    assert set(authorizations) == {None}


def test_a_mount_keeps_its_token_for_a_listed_node(clone_with_token):
    workspace = clone_with_token("--virtual", host="localhost")
    url = workspace.get_output("remote", "get-url", "origin")
    workspace.run("remote", "set-url", "origin", url.replace("localhost", "127.0.0.1"))
    assert len((workspace.path / "large").read_bytes()) == 9 << 20


def test_a_later_command_gives_a_mount_the_token_for_its_new_origin(clone_with_token, secure):
    workspace = clone_with_token("--virtual")
    url = workspace.get_output("remote", "get-url", "origin")
    workspace.run("remote", "set-url", "origin", url.replace("127.0.0.1", "localhost"))
    workspace.run_weir("status", "--offline", env=secure.admin_env)
    assert len((workspace.path / "large").read_bytes()) == 9 << 20


def test_cookies_reach_later_requests_and_the_cookie_file(cluster, origin, tmp_path):
    cookies = []

    def set_cookie(handler, body):
        cookies.append(handler.headers.get("Cookie"))
        status, _, content = forward_to(cluster.nodes[0])(handler, body)
        return status, {} if cookies[-1] else {"Set-Cookie": "session=one; Path=/"}, content

    origin.commit({"file": "content"})
    (tmp_path / "config").write_text(f"[http]\ncookieFile = {tmp_path}/cookies\nsaveCookies\n")
    with run_front_end(set_cookie) as front_end:
        origin.url = f"{front_end}/{os.path.basename(origin.url)}"
        origin.clone(env={"GIT_CONFIG_GLOBAL": str(tmp_path / "config")})
    assert cookies[0] is None and set(cookies[1:]) == {"session=one"}
    assert "session\tone" in (tmp_path / "cookies").read_text()


def test_a_name_whose_first_address_is_silent_is_reached_at_the_second(cluster, origin, tmp_path):
    origin.commit({"file": "content"})
    port = int(cluster.nodes[0].url.rpartition(":")[2])
    addresses = f"cluster.localhost:{port}:127.0.0.2,127.0.0.1"
    (tmp_path / "config").write_text(f"[http]\ncurloptResolve = {addresses}\n")
    origin.url = origin.url.replace("127.0.0.1", "cluster.localhost")
    # A listener whose backlog is full drops SYN packets, as a machine without power does.
    with socket.create_server(("127.0.0.2", port), backlog=0) as listener:
        with socket.create_connection(listener.getsockname()):
            workspace = origin.clone(env={"GIT_CONFIG_GLOBAL": str(tmp_path / "config")})
    assert (workspace.path / "file").read_text() == "content"


@pytest.mark.parametrize("options", [[], ["--totals"]])
def test_status_prints_the_local_state_while_the_server_is_silent(
    git, start_cluster, tmp_path, options
):
    private = start_cluster(voters=1)
    origin = Origin(git, tmp_path, private.get_url(private.create_repository()))
    origin.commit({"edited-file": "old"})
    workspace = origin.clone()
    (workspace.path / "edited-file").write_text("edit")
    private.nodes[0].pause()
    result = workspace.run_weir("status", *options)
    private.nodes[0].resume()
    assert "edited-file" in result.stdout and "timed out" in result.stderr


def clone_from_refusing_server(directory, challenge, host="127.0.0.1", user=""):
    """Returns the result of a clone with WEIR_TOKEN set, and the passwords that the server saw."""
    passwords = set()

    def refuse(handler, body):
        if authorization := handler.headers.get("Authorization"):
            passwords.add(base64.b64decode(authorization.split()[1]).decode().split(":")[1])
        return 401, {"WWW-Authenticate": challenge}, b""

    with run_front_end(refuse) as origin:
        port = origin.rpartition(":")[2]
        (directory / "config").write_text(f"[http]\ncurloptResolve = {host}:{port}:127.0.0.1\n")
        env = {"WEIR_TOKEN": "variable", "GIT_CONFIG_GLOBAL": str(directory / "config")}
        url = f"http://{user}{host}:{port}/r.git"
        return run_weir("clone", url, directory / "workspace", env=env, check=False), passwords


@pytest.mark.parametrize("realm, user, expected", [
    ("weir", "", {"variable"}),
    ("weir", "a:own@", {"variable"}),
    ("other", "", set()),
    ("other", "a:own@", {"own"}),
])
def test_the_token_variable_goes_only_to_a_cluster(tmp_path, realm, user, expected):
    result, passwords = clone_from_refusing_server(tmp_path, f'Basic realm="{realm}"', user=user)
    assert (result.returncode, passwords) == (EXIT_ACCESS_DENIED, expected)


def test_the_token_variable_is_not_sent_in_plain_text(tmp_path):
    result, passwords = clone_from_refusing_server(tmp_path, 'Basic realm="weir"', "weir.test")
    assert (result.returncode, passwords) == (EXIT_ACCESS_DENIED, set())
    assert "plain text" in result.stderr


def test_a_path_prefix_goes_to_the_proxy_only(cluster, origin):
    origin.commit({f"{index % 40}/{index}": os.urandom(8000) for index in range(2000)})
    with run_front_end(forward_to(cluster.nodes[0], "/scm")) as front_end:
        origin.url = f"{front_end}/scm/{os.path.basename(origin.url)}"
        workspace = origin.clone()
    origin.check_workspace(workspace, "main")
    workspace.run_weir("fetch")


def test_a_first_clone_survives_the_node_in_its_url(git, start_cluster, tmp_path):
    private = start_cluster()
    origin = Origin(git, tmp_path, private.get_url(private.create_repository()))
    origin.commit({"file": "content"})
    private.nodes[0].kill()
    config = tmp_path / "config"
    config.write_text("[weir]\ncluster = " + " ".join(node.url for node in private.nodes))
    origin.check_workspace(origin.clone(env={"GIT_CONFIG_GLOBAL": str(config)}), "main")


def test_a_miss_does_not_wait_while_every_node_refuses_connections(git, start_cluster, tmp_path):
    private = start_cluster(voters=1)
    origin = Origin(git, tmp_path, private.get_url(private.create_repository()))
    old_commit = origin.commit({"file": "old"})
    origin.commit({"file": "new"})
    workspace = origin.clone()
    private.nodes[0].kill()
    start = time.monotonic()
    result = workspace.run_weir("cat", f"{old_commit}:file", check=False)
    assert result.returncode == EXIT_OUTAGE and "no node is reachable" in result.stderr
    assert time.monotonic() - start < 15, "the failure waited for a timeout"


@pytest.mark.parametrize("change", ["origin", "first_token"])
def test_a_restarted_mount_has_the_latest_token(clone_with_token, secure, daemon, change):
    workspace = clone_with_token("--virtual")
    if change == "origin":
        url = workspace.get_output("remote", "get-url", "origin")
        workspace.run("remote", "set-url", "origin", url.replace("127.0.0.1", "localhost"))
    else:
        run_weir("unmount", workspace.path)
        run_weir("mount", workspace.path, env={"GIT_SSL_CAINFO": secure.ca_file})
    workspace.run_weir("status", "--offline", env=secure.admin_env)
    [pid] = daemon.list_mount_pids()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: set(daemon.list_mount_pids()) - {pid, None, 0}, "the mount is restarted")
    wait_until(lambda: os.path.exists(workspace.path / "large"), "the mount answers")
    assert len((workspace.path / "large").read_bytes()) == 9 << 20


def test_the_remote_helper_in_a_submodule_gets_no_foreign_token(clone_with_token, secure):
    authorizations = []

    def refuse(handler, body):
        authorizations.append(handler.headers.get("Authorization"))
        return 401, {"WWW-Authenticate": 'Basic realm="weir"'}, b""

    workspace = clone_with_token()
    with run_front_end(refuse) as other_origin:
        library = workspace.git.init(workspace.path / "library")
        library.commit_files({"file": "1"})
        library.run("remote", "add", "origin", f"{other_origin}/library.git")
        library.run("config", "remote.origin.vcs", "weir")
        library.run("config", "remote.origin.promisor", "true")
        library.run("config", "protocol.weir.allow", "always")
        modules = f'[submodule "library"]\npath = library\nurl = {other_origin}/library.git\n'
        workspace.commit_files({".gitmodules": modules})
        workspace.run("update-index", "--cacheinfo", f"160000,{'1' * 40},library")
        arguments = ["sync", "--recurse-submodules", "HEAD"]
        assert workspace.run_weir(*arguments, env=secure.admin_env, check=False).returncode != 0
    assert set(authorizations) == {None}
