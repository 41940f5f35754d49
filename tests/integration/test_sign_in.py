"""Single sign-on against a real OpenID Connect provider."""

import base64
import contextlib
import json
import re
import shutil
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from support import find_program, run_command, run_weir, wait_until
from support.identity_provider import CLIENT_ID, run_sign_in_cluster
from support.programs import is_sanitized, make_clock_environment, make_environment
from support.secure_cluster import SecureCluster

pytestmark = pytest.mark.skipif(not shutil.which("npm"), reason="the provider needs npm")
needs_faketime = pytest.mark.skipif(is_sanitized(), reason="libfaketime hangs in a sanitizer")

ACCESS_DENIED = 7


@pytest.fixture(scope="module")
def studio(tmp_path_factory, git):
    with run_sign_in_cluster(tmp_path_factory.mktemp("sign-in"), edges=1) as running:
        source = git.init(tmp_path_factory.mktemp("source"))
        source.commit_files({"hero.psd": "hero", "tree.psd": "tree"})
        environment = {"GIT_SSL_CAINFO": running.ca_file}
        url = running.get_url("game", running.admin_token)
        source.run("push", "-q", url, "HEAD:refs/heads/main", env=environment)
        yield running


class Machine:
    """The home directory of one account of the provider."""

    def __init__(self, studio, directory, subject):
        self.studio = studio
        self.directory = directory
        self.subject = subject
        self.identity = f"{subject}@example.com"
        self.url = studio.cluster.get_url("game")
        self.workspace = directory / "game"
        self.env = {
            "GIT_SSL_CAINFO": studio.ca_file,
            "GIT_CONFIG_GLOBAL": str(directory / "gitconfig"),
            "XDG_CONFIG_HOME": str(directory / "config"),
            "XDG_CACHE_HOME": str(directory / "cache"),
        }
        self.set_account()

    def set_account(self, **changes):
        claims = {"email": self.identity, "email_verified": True, "groups": ["art", "unused"]}
        claims.update(changes)
        self.studio.provider.run_action("set_account", subject=self.subject, claims=claims)

    def make_options(self, clock_offset=None, **options):
        env = self.env | options.pop("env", {})
        if clock_offset:
            (self.directory / "clock").write_text(clock_offset)
            env |= make_clock_environment(self.directory / "clock")
        cwd = self.workspace if self.workspace.exists() else self.directory
        return {"cwd": cwd, "env": env, **options}

    def run_weir(self, *arguments, **options):
        return run_weir(*arguments, **self.make_options(**options))

    def run_git(self, *arguments, **options):
        return run_command(["git", *arguments], **self.make_options(**options))

    def get_caller(self, **options):
        return json.loads(self.run_weir("--json", "whoami", self.url, **options).stdout)

    def log_in(self, *options):
        command = [find_program("weir"), "login", self.url, *options]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen(command, env=make_environment(self.env), **pipes) as process:
            try:
                prompt = process.stderr.readline()
                url = re.search(r"Open (\S+) in a browser, and confirm the code \S+", prompt)
                assert url, prompt
                self.studio.provider.confirm_device(url[1], self.subject)
                output, errors = process.communicate()
            finally:
                process.kill()
        return subprocess.CompletedProcess(command, process.returncode, output, errors)

    def log_in_and_clone(self, *options):
        assert self.log_in().returncode == 0
        self.run_weir("clone", self.url, self.workspace, *options)

    def get_token(self):
        result = self.run_git("credential", "fill", stdin=f"url={self.url}\n")
        return re.search("password=(.*)", result.stdout)[1]

    def revoke_token(self):
        token = self.get_token()
        self.studio.run_admin("token", "revoke", token)
        wait_until_refused(self.studio, token)


@pytest.fixture
def machine(studio, tmp_path):
    return Machine(studio, tmp_path, tmp_path.name)


def wait_until_refused(studio, token):
    for node in studio.cluster.nodes:
        wait_until(lambda: studio.get_status(node, token) == 401, f"{node.name} refuses the token")


def count_refreshes(studio):
    return studio.provider.run_action("get_request_counts")["/token"]


def test_one_login_serves_weir_and_stock_git_through_an_edge(studio, machine):
    machine.url = studio.cluster.edges[0].get_repository_url("game")
    store_file = machine.directory / "credentials"
    machine.run_git("config", "--global", "credential.helper", f"store --file {store_file}")
    result = machine.log_in()
    assert (result.returncode, result.stderr) == (0, "")
    assert f"as {machine.identity}\nGroups: artists\nGrants: game:write\n" in result.stdout
    machine.run_git("clone", "-q", machine.url, "stock")
    machine.run_weir("clone", machine.url, machine.workspace)
    machine.run_git("push", "-q", "origin", "HEAD:refs/heads/from-login")
    assert machine.run_weir("whoami").stdout.splitlines()[0] == machine.identity
    refused = machine.run_git("ls-remote", machine.url.replace("game", "other"), check=False)
    assert "has no read scope" in refused.stderr

    assert not store_file.exists()
    (login_file,) = machine.directory.glob("config/weir/logins/*.login")
    assert login_file.stat().st_mode & 0o777 == 0o600
    secret = machine.get_token().rpartition("_")[2]
    search = ["grep", "-rlaF", secret, studio.cluster.directory, machine.workspace]
    assert run_command(search, check=False).stdout == ""
    assert machine.identity not in studio.run_admin("token", "list").stdout


def test_logout_revokes_both_tokens_and_restores_the_git_configuration(studio, machine):
    origin = studio.cluster.nodes[0].url
    machine.run_git("config", "--global", f"credential.{origin}.helper", "cache")
    configuration = (machine.directory / "gitconfig").read_text()
    machine.log_in()
    token = machine.get_token()
    (login_file,) = machine.directory.glob("config/weir/logins/*.login")
    leaked_login = login_file.read_bytes()
    assert machine.run_weir("logout").stdout == f"Signed out of {origin}\n"
    assert (machine.directory / "gitconfig").read_text() == configuration
    assert "not signed in" in machine.run_weir("logout", origin, check=False).stderr
    wait_until_refused(studio, token)
    login_file.write_bytes(leaked_login)
    assert "invalid_grant" in machine.run_weir("whoami", check=False).stderr


@contextlib.contextmanager
def run_foreign_server(make_documents):
    """Yields its URL and the requests that it got. `make_documents` maps its paths to JSON."""
    requests = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            requests.append(f"{self.command} {self.path}")
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(make_documents(url).get(self.path, {})).encode())

        do_POST = do_GET

    with HTTPServer(("127.0.0.1", 0), Handler) as server, ThreadPoolExecutor() as executor:
        url = f"http://127.0.0.1:{server.server_port}"
        executor.submit(server.serve_forever, 0.05)
        try:
            yield url, requests
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    "states_own_issuer, message", [(False, "does not confirm that"), (True, "has another origin")]
)
def test_first_login_gives_no_token_to_a_foreign_server(
    studio, machine, states_own_issuer, message
):
    issuer = studio.provider.issuer

    def make_documents(url):
        return {
            "/auth/v1/provider": {
                "issuer": url if states_own_issuer else issuer,
                "client_id": CLIENT_ID,
                "scopes": "openid",
            },
            "/.well-known/openid-configuration": {
                "issuer": url,
                "authorization_endpoint": f"{url}/auth",
                "jwks_uri": f"{issuer}/jwks",
                "device_authorization_endpoint": f"{issuer}/device/auth",
                "token_endpoint": f"{issuer}/token",
            },
        }

    def count_device_flows():
        return studio.provider.run_action("get_request_counts").get("/device/auth", 0)

    device_flow_count = count_device_flows()
    with run_foreign_server(make_documents) as (url, requests):
        refusal = machine.run_weir("login", url, check=False)
    assert refusal.returncode == ACCESS_DENIED and message in refusal.stderr
    assert count_device_flows() == device_flow_count
    assert requests and not any(request.startswith("POST") for request in requests)


def test_damaged_login_names_the_remedy(machine):
    machine.log_in()
    (login_file,) = machine.directory.glob("config/weir/logins/*.login")
    login_file.write_bytes(bytes(100))
    assert "is damaged; run 'weir login" in machine.run_weir("whoami", check=False).stderr
    machine.log_in()
    assert machine.get_caller()["identity"] == machine.identity


@needs_faketime
def test_parallel_commands_renew_an_expired_token_once(studio, machine):
    machine.log_in()
    first_id = machine.get_caller()["token_id"]
    refresh_count = count_refreshes(studio)
    options = machine.make_options(clock_offset="+2h")
    commands = [["git", "ls-remote", machine.url], ["weir", "whoami"]] * 4
    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(lambda command: run_command(command, **options), commands))
    assert count_refreshes(studio) == refresh_count + 1
    assert machine.get_caller()["token_id"] != first_id


@needs_faketime
def test_outage_of_the_provider_stops_nobody_whose_token_is_valid(studio, machine):
    machine.log_in_and_clone()
    first_id = machine.get_caller()["token_id"]
    signed_token = studio.provider.sign_token(aud="weir-ci", sub="repo:game:main")
    studio.provider.run_action("set_outage", is_down=True)
    try:
        refresh_count = count_refreshes(studio)
        machine.run_weir("sync", clock_offset="+40m")
        assert count_refreshes(studio) == refresh_count + 1
        machine.run_git("ls-remote", machine.url, clock_offset="+40m")
        assert studio.exchange_token(signed_token).status == 200
        failure = machine.run_weir("whoami", clock_offset="+2h", check=False)
        assert failure.returncode == 6
        assert "cannot renew the sign-in" in failure.stderr and "status 503" in failure.stderr
        failure = machine.run_weir("login", check=False)
        assert failure.returncode == 6 and "identity provider" in failure.stderr
        unknown_key = studio.provider.sign_token(sub="a", uses_foreign_key=True)
        response = studio.exchange_token(unknown_key)
        assert response.status == 503 and "cannot fetch the signing keys" in response.text
    finally:
        studio.provider.run_action("set_outage", is_down=False)
    assert machine.get_caller(clock_offset="+59m")["token_id"] != first_id


def test_rotation_admits_the_new_key_and_retires_the_old_one(studio, machine):
    machine.log_in()
    old_token = studio.provider.sign_token(aud="weir-ci", sub="repo:game:main")
    assert studio.exchange_token(old_token).status == 200
    studio.provider.run_action("rotate_key")
    machine.revoke_token()
    assert machine.get_caller()["identity"] == machine.identity
    response = studio.exchange_token(old_token)
    assert response.status == 401 and "no current key" in response.text


def test_stock_git_recovers_from_a_revoked_token(machine):
    machine.log_in()
    machine.revoke_token()
    machine.run_git("ls-remote", machine.url, check=False)  # Git erases it, and may give up.
    assert "refs/heads/main" in machine.run_git("ls-remote", machine.url).stdout


def test_mount_renews_its_token(machine, daemon):
    machine.log_in_and_clone("--virtual")
    token = machine.get_token()  # The mount may renew it as soon as it is revoked.
    machine.revoke_token()
    assert (machine.workspace / "hero.psd").read_text() == "hero"
    assert machine.get_token() != token


def test_follower_renews_its_token(studio, machine, daemon, git):
    machine.log_in_and_clone("--follow=followed/*")
    token = machine.get_token()  # The follower may renew it as soon as it is revoked.
    machine.revoke_token()
    source = git.init(machine.directory / "source")
    url = studio.get_url("game", studio.admin_token)

    def push_and_compare_tokens():
        source.commit_files({"counter": str(time.monotonic())})
        source.run("push", "-q", url, "HEAD:refs/heads/followed/a", env=machine.env)
        return machine.get_token() != token

    wait_until(push_and_compare_tokens, "the follower renews the token")
    assert studio.get_status(studio.cluster.nodes[0], machine.get_token()) == 200


def test_renewal_follows_the_groups_and_keeps_the_identity_of_a_renamed_account(studio, machine):
    group = "CN=Art Leads,OU=Groups"
    studio.run_admin("group", "create", "leads", f"oidc:{group}", "--read", "other")
    refusal = studio.run_admin("rule", "set", "game", "push", "release", "oidc:art", check=False)
    assert "add it to a group" in refusal.stderr
    studio.run_admin("rule", "set", "game", "push", "release", "@leads")
    machine.log_in_and_clone()
    push = ("push", "-q", "origin", "HEAD:refs/heads/release")
    assert "may not write to this ref" in machine.run_git(*push, check=False).stderr
    machine.set_account(email="renamed@example.com", groups=["art", group])
    machine.revoke_token()
    caller = machine.get_caller()
    assert (caller["identity"], caller["groups"]) == (machine.identity, ["artists", "leads"])
    machine.run_git(*push)

    # It would outlive the account at the provider.
    created_token = studio.create_token(identity=machine.identity)
    assert studio.get_status(studio.cluster.nodes[0], created_token) == 403


def test_account_that_the_provider_disables_cannot_renew(studio, machine):
    machine.log_in()
    studio.provider.run_action("set_account", subject=machine.subject, claims=None)
    machine.revoke_token()
    for result in (
        machine.run_weir("whoami", check=False),
        machine.run_weir("clone", machine.url, "clone", check=False),
    ):
        assert result.returncode == ACCESS_DENIED
        assert "invalid_grant" in result.stderr and "weir login" in result.stderr
    machine.run_git("ls-remote", machine.url, check=False)
    assert "invalid_grant" in machine.run_git("ls-remote", machine.url, check=False).stderr


def test_disabled_user_loses_every_token_and_its_locks(studio, machine):
    machine.log_in_and_clone()
    machine.run_weir("lock", "tree.psd")
    tokens = [machine.get_token(), studio.create_token("--read", "*", identity=machine.identity)]
    output = studio.run_admin("user", "disable", machine.identity).stdout
    assert "revoked 2 tokens\nIt still holds 1 lock" in output
    for token in tokens:
        wait_until_refused(studio, token)
    assert "is disabled" in machine.run_weir("sync", check=False).stderr
    creation = studio.run_admin("token", "create", machine.identity, check=False)
    assert "is disabled" in creation.stderr
    assert re.search(f"{machine.identity} +disabled", studio.run_admin("user", "list").stdout)
    output = studio.run_admin("user", "disable", machine.identity, "--release-locks").stdout
    assert "Released 1 lock" in output

    studio.run_admin("user", "enable", machine.identity)
    assert "tree.psd" not in machine.run_weir("locks").stdout
    assert studio.get_status(studio.cluster.nodes[0], tokens[1]) == 401
    assert "no user, token" in studio.run_admin("user", "disable", "typo", check=False).stderr


def test_second_account_gets_an_identity_only_after_unlink(studio, machine, tmp_path_factory):
    machine.log_in()
    successor = Machine(studio, tmp_path_factory.mktemp("successor"), "successor")
    successor.set_account(email=machine.identity)
    refusal = successor.log_in()
    assert refusal.returncode == ACCESS_DENIED and "belongs to another account" in refusal.stderr
    studio.run_admin("user", "unlink", machine.identity)
    assert f"as {machine.identity}" in successor.log_in().stdout


def test_workload_signs_in_from_a_file_and_renews_from_it(studio, machine):
    token_file = machine.directory / "job.jwt"
    signed_token = studio.provider.sign_token(aud="weir-ci", sub="repo:game:ref:main")
    token_file.write_bytes(b"\xef\xbb\xbf" + signed_token.encode() + b"\r\n\r\n")
    login = ("login", machine.url, "--workload-token-file", "job.jwt")
    printed_token = machine.run_weir(*login, "--print-token").stdout.strip()
    assert not (machine.directory / "config").exists()
    assert machine.get_caller(env={"WEIR_TOKEN": printed_token})["identity"] == "ci"

    refusal = machine.run_weir(*login[:-1], "/dev/stdin", stdin=signed_token, check=False)
    assert refusal.returncode == 2 and "add --print-token" in refusal.stderr

    token_file.write_text(signed_token + "\r\n", encoding="utf-16")
    machine.run_weir(*login)
    machine.run_weir("clone", machine.url, machine.workspace)
    machine.revoke_token()
    assert machine.get_caller()["groups"] == ["agents"]
    token_file.write_text(studio.provider.sign_token(aud="weir-ci", sub="repo:fork:ref:main"))
    machine.revoke_token()
    assert "no rule accepts" in machine.run_weir("whoami", check=False).stderr


def test_login_keeps_a_global_configuration_that_is_not_a_regular_file(studio, machine):
    token_file = machine.directory / "job.jwt"
    token_file.write_text(studio.provider.sign_token(aud="weir-ci", sub="repo:game:a"))
    login = ("login", machine.url, "--workload-token-file", token_file)
    # A private device like /dev/null, so that a failure damages nothing.
    device = Path(machine.env["GIT_CONFIG_GLOBAL"])
    if run_command(["mknod", device, "c", "1", "3"], check=False).returncode != 0:
        pytest.skip("this user cannot create a device")
    assert "stock Git cannot use this sign-in" in machine.run_weir(*login).stderr
    assert device.is_char_device()
    assert machine.get_caller()["identity"] == "ci"


def encode_segment(value):
    return base64.urlsafe_b64encode(json.dumps(value).encode()).decode().rstrip("=")


def test_exchange_refuses_bad_tokens_and_logs_nothing(studio):
    provider = studio.provider
    claims = {"sub": "mallory", "email": "mallory@example.com", "groups": ["art"]}
    now = int(time.time())
    header, payload, signature = provider.sign_token(**claims).split(".")
    other_payload = encode_segment(provider.make_claims(**claims | {"sub": "ada"}))
    refusals = [
        ("expired", provider.sign_token(**claims, iat=now - 120, exp=now - 60)),
        ("the audience 'wiki'", provider.sign_token(**claims, aud="wiki")),
        ("not configured to trust", provider.sign_token(**claims, iss=provider.issuer + "/other")),
        ("no current key", provider.sign_token(**claims, uses_foreign_key=True)),
        ("no current key", f"{header}.{other_payload}.{signature}"),
        ("algorithm 'none'", f"{encode_segment({'alg': 'none'})}.{payload}."),
        ("algorithm 'HS256'", f"{encode_segment({'alg': 'HS256'})}.{payload}.{signature}"),
        ("not a signed JSON Web Token", studio.admin_token),
        ("not a signed JSON Web Token", ""),
        ("is in no group", provider.sign_token(**claims | {"groups": ["sales"]})),
    ]
    for cause, token in refusals:
        response = studio.exchange_token(token, studio.cluster.edges[0])
        assert response.status in (401, 403) and cause in response.text, (cause, response.text)
    assert "mallory" not in studio.run_admin("user", "list").stdout
    assert studio.exchange_token(f"{header}.{payload}.{signature}").status == 200


def test_login_renews_and_fetches_submodules_while_its_node_is_down(tmp_path, git):
    with run_sign_in_cluster(tmp_path / "cluster") as studio:
        machine = Machine(studio, tmp_path, "ada")
        studio.run_admin("group", "grant", "artists", "--write", "other")
        machine.log_in()
        library, source = git.init(tmp_path / "library"), git.init(tmp_path / "source")
        source.commit_files({".gitmodules": '[submodule "lib"]\npath = lib\nurl = ../other.git\n'})

        def push_library(content):
            commit = library.commit_files({"file": content})
            source.run("update-index", "--add", "--cacheinfo", f"160000,{commit},lib")
            source.run("commit", "-qm", content)
            for repository, name in ((library, "other"), (source, "game")):
                url = studio.cluster.get_url(name)
                repository.run("push", "-q", url, "HEAD:refs/heads/main", env=machine.env)

        push_library("1")
        machine.run_weir("clone", "--recurse-submodules", machine.url, machine.workspace)
        push_library("2")
        machine.revoke_token()
        studio.cluster.nodes[0].kill()
        # The first refusal may arrive during the election.
        wait_until(studio.cluster.nodes[1].is_ready, "the other voters have a leader")
        machine.run_weir("sync", "--recurse-submodules")
        assert (machine.workspace / "lib/file").read_text() == "2"


def test_expired_token_is_refused_and_then_purged(tmp_path):
    with run_sign_in_cluster(tmp_path, token_lifetime="2s", voters=1) as studio:
        node = studio.cluster.nodes[0]
        signed_token = studio.provider.sign_token(aud="weir-ci", sub="repo:game:a")
        token = studio.exchange_token(signed_token).parse_json()["token"]
        wait_until_refused(studio, token)

        def read_refusal():
            headers = {"Authorization": f"Bearer {token}"}
            options = {"headers": headers, "tls_context": studio.tls_context}
            return node.send_request("GET", "/auth/v1/token", **options).text

        wait_until(lambda: "is not valid" in read_refusal(), "the token is purged")
        assert "has no token" in studio.run_admin(
            "token", "revoke", "--identity", "ci", check=False
        ).stderr


def test_stalled_sign_ins_are_bounded_evicted_and_delay_no_push(start_cluster, git, tmp_path):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    node = secure.cluster.nodes[0]
    url = urlsplit(node.url)
    header = b"POST /auth/v1/exchange HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n"
    header += b"Expect: 100-continue\r\n\r\n"  # Without it, no handler starts before the body.

    def get_status():
        return secure.get_status(node, None, path="/auth/v1/provider")

    def count_refusals():
        for connection in list(stalled_connections):
            with contextlib.suppress(ssl.SSLWantReadError):
                if b"HTTP/1.1 429" in connection.recv(4096):
                    stalled_connections.remove(connection)
        return connection_count - len(stalled_connections)

    connection_count, max_request_count = 540, 512
    stalled_connections = []
    with contextlib.ExitStack() as connections:
        for _ in range(connection_count):
            connection = socket.create_connection((url.hostname, url.port))
            tls = secure.tls_context.wrap_socket(connection, server_hostname=url.hostname)
            connections.enter_context(tls).sendall(header)
            tls.setblocking(False)
            stalled_connections.append(tls)
        excess_count = connection_count - max_request_count
        wait_until(lambda: count_refusals() >= excess_count, "the excess is refused or evicted")
        assert secure.get_status(node, None, path="/") == 200
        wait_until(lambda: get_status() == 400, "a sign-in is admitted")
        wait_until(lambda: count_refusals() > excess_count, "it has evicted a stalled one")
        source = git.init(tmp_path / "source")
        source.commit_files({"file": "1"})
        push = ("push", "-q", secure.get_url("game", secure.admin_token), "HEAD:refs/heads/main")
        source.run(*push, env={"GIT_SSL_CAINFO": secure.ca_file})


def test_cluster_without_a_provider_says_so(cluster, tmp_path):
    url = cluster.nodes[0].url
    result = run_weir("login", url, cwd=tmp_path, check=False)
    assert result.returncode == 2 and "has no identity provider" in result.stderr
    body = b'{"provider_token": "a.b.c"}'
    assert "no issuer" in cluster.nodes[0].send_request("POST", "/auth/v1/exchange", body=body).text
    assert run_weir("whoami", url, cwd=tmp_path).stdout == "anonymous\n"
