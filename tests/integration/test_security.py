"""TLS, tokens and their scopes, on a cluster with authentication."""

import ctypes
import http.client
import json
import random
import re
import threading
import tomllib
from urllib.parse import quote

import pytest
from support import Cluster, run_command, run_weir, send_request, wait_until
from support.programs import is_sanitized, make_clock_environment
from support.secure_cluster import SecureCluster


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    directory = tmp_path_factory.mktemp("secure")
    settings = ["log.level=debug"]
    with Cluster(directory, edges=1, settings=settings, has_authentication=True) as cluster:
        yield SecureCluster(cluster)


# Every route below /NAME.git/. A new route fails the test until its scope is stated here.
REPOSITORY_ROUTES = {
    "read": """
        GET:info/refs?git-upload-pack POST:git-upload-pack GET:info/lfs/locks
        POST:refs GET:nodes POST:history-plan GET:history-slice/{key}
        POST:objects POST:prefetch-plan
        POST:survey POST:pins GET:manifest/{id} POST:chunks
        POST:landing POST:watch POST:info/lfs/objects/batch
        GET:browse/v1/entry/{location...} GET:browse/v1/files/{location...}
        GET:browse/v1/profiles/{location...} GET:browse/v1/refs GET:browse/v1/locks
        GET:browse/v1/history/{location...} GET:browse/v1/blame/{location...}
        GET:raw/{location...} GET:archive/{location...}
        GET:browse/v1/tree/{location...} GET:browse/v1/commits/{location...}
        GET:browse/v1/changes/{location...} GET:browse/v1/diff/{location...}
        POST:tree-plan POST:query-locks POST:sizes POST:reachability POST:binary-blobs
        POST:claim GET:piece/history-slice/{key}
        POST:piece/objects POST:piece/chunks
        POST:bundle-plan GET:bundle-piece/{key} GET:piece/bundle-piece/{key}
    """,
    "write": """
        GET:info/refs?git-receive-pack POST:git-receive-pack POST:info/lfs/locks
        POST:info/lfs/locks/verify POST:info/lfs/locks/{id}/unlock
        POST:missing POST:upload-chunks POST:hash-prefix POST:upload-blobs
        POST:change-locks
    """,
}


def get_required_access(route):
    """States the policy independently of the level that the server declares for the route."""
    pattern = route["pattern"]
    if pattern in ("/healthz", "/readyz", "/auth/v1/provider", "/auth/v1/exchange"):
        return "anyone"
    if pattern in ("/", "/web/assets/{name}", "/auth/v1/authorization-endpoint"):
        return "anyone"
    if pattern == "/auth/v1/session":
        return "anyone" if route["method"] == "DELETE" else "user"
    if pattern in ("/metrics", "/auth/v1/token", "/browse/v1/repositories"):
        return "user"
    if pattern.startswith(("/peer/", "/admin/")):
        return pattern.split("/")[1]
    endpoint = pattern.removeprefix("/{repository}.git/").removeprefix("weir/v1/")
    name = f"{route['method']}:{endpoint}?{route['service']}".removesuffix("?")
    scopes = [scope for scope, names in REPOSITORY_ROUTES.items() if name in names.split()]
    assert scopes, f"REPOSITORY_ROUTES lacks {name}"
    return scopes[0]


def test_every_endpoint_refuses_a_caller_without_the_scope(secure):
    revoked = secure.create_token("--admin", "*")
    secure.run_admin("token", "revoke", revoked)
    wrong_secret = secure.admin_token.strip()[:-8] + "00000000"
    foreign = secure.create_token("--admin", "other")
    insufficient_tokens = {
        "user": [],
        "read": [foreign, secure.create_token()],
        "write": [foreign, secure.create_token("--read", "*")],
        "admin": [foreign, secure.create_token("--write", "*")],
        "peer": [secure.admin_token.strip()],
    }
    sufficient_tokens = {
        scope: secure.create_token(f"--{scope}", "game") for scope in REPOSITORY_ROUTES
    }
    checked_count = 0
    for node in (secure.cluster.voters[1], secure.cluster.edges[0]):
        wait_until(lambda: secure.get_status(node, revoked) == 401, "the revocation arrives")
        for route in node.call_admin("GET", "routes")["routes"]:
            access = get_required_access(route)
            if access == "anyone":
                continue
            path = re.sub(r"\{\w+\}", "1", route["pattern"].replace("{repository}", "game"))
            request = (route["method"], path, route["service"])
            for token in (None, revoked, wrong_secret):
                expected = 403 if access == "peer" else 401
                assert secure.get_status(node, token, *request) == expected, route
            for token in insufficient_tokens[access]:
                assert secure.get_status(node, token, *request) == 403, route
            if access in sufficient_tokens:
                status = secure.get_status(node, sufficient_tokens[access], *request)
                assert status not in (401, 403), route
            checked_count += 1
    assert checked_count > 50


def test_refusal_does_not_reveal_whether_a_repository_exists(secure):
    token = secure.create_token("--read", "game")
    node = secure.cluster.nodes[0]
    assert secure.get_status(node, token) == 200
    assert secure.get_status(node, token, path="/other.git/info/refs") == 403
    assert secure.get_status(node, token, path="/absent.git/info/refs") == 403


def test_grant_does_not_pass_to_a_new_repository_of_the_same_name(secure):
    secure.run_admin("repo", "create", "reused")
    token = secure.create_token("--read", "reused")
    secure.run_admin("repo", "delete", "reused", "--yes")
    secure.run_admin("repo", "create", "reused")
    assert secure.get_status(secure.cluster.nodes[0], token, path="/reused.git/info/refs") == 403


def test_admin_command_waits_for_a_slow_handshake(secure):
    node = secure.cluster.edges[0]
    environment = secure.make_environment(secure.admin_token)
    node.pause()
    resumption = threading.Timer(3, node.resume)  # Past the default connect timeout of 2 s.
    resumption.start()
    result = run_weir("admin", "--url", node.url, "repo", "list", env=environment, check=False)
    resumption.join()
    assert "game" in result.stdout, result.stderr


def test_token_expires(secure):
    token = secure.create_token("--read", "game", "--lifetime", "1s")
    node = secure.cluster.nodes[0]
    wait_until(lambda: secure.get_status(node, token) == 401, "the token expires")


@pytest.mark.skipif(is_sanitized(), reason="libfaketime hangs inside a sanitizer's runtime")
@pytest.mark.parametrize("offset", ["+365d", "-12h"])
def test_one_wrong_clock_does_not_change_which_tokens_have_expired(start_cluster, tmp_path, offset):
    secure = SecureCluster(start_cluster(has_authentication=True))
    node = secure.cluster.nodes[0]
    (tmp_path / "offset").write_text(offset)
    node.kill()
    node.start(env=make_clock_environment(tmp_path / "offset"))
    valid = secure.create_token("--read", "game", "--lifetime", "1h")
    expiring = secure.create_token("--read", "game", "--lifetime", "1s")
    for node in secure.cluster.nodes:
        assert secure.get_status(node, valid) == 200
        wait_until(lambda: secure.get_status(node, expiring) == 401, "the token expires")


def test_clients_work_through_an_edge_and_leave_no_secret_behind(secure, git, tmp_path):
    token = secure.create_token("--write", "game", identity="grace")
    trust = {"GIT_SSL_CAINFO": secure.ca_file}
    source = git.init(tmp_path / "source")
    commit = source.commit_files({"secret.txt": "plans"})
    blob = source.resolve_revision("HEAD:secret.txt")
    source.run("push", secure.get_url("game", token, -1), "main", env=trust)
    changes = json.loads(secure.run_admin("--json", "ref", "log", "game", "main").stdout)["changes"]
    assert [(change["identity"], change["new_value"]) for change in changes] == [("grace", commit)]

    url = secure.cluster.get_url("game", -1)
    refused = run_weir("clone", url, tmp_path / "refused", env=trust, check=False)
    assert refused.returncode != 0 and "token" in refused.stderr
    untrusted = run_weir("clone", url, tmp_path / "refused", env={"WEIR_TOKEN": token}, check=False)
    assert untrusted.returncode != 0 and "certificate" in untrusted.stderr

    stored = [secure.get_url("game", token, index).removesuffix("/game.git") for index in (0, -1)]
    (tmp_path / "credentials").write_text("\n".join(stored) + "\n")
    (tmp_path / "gitconfig").write_text(
        f"[credential]\nhelper = store --file {tmp_path}/credentials\n"
        f'[http "{secure.cluster.edges[0].url}"]\nsslCAInfo = {secure.ca_file}\n'
    )
    configured = {"GIT_CONFIG_GLOBAL": str(tmp_path / "gitconfig")}
    run_weir("clone", url, tmp_path / "workspace", env=configured)
    assert (tmp_path / "workspace" / "secret.txt").read_text() == "plans"
    workspace = git.open(tmp_path / "workspace")
    workspace.run("fetch", env=configured)
    assert workspace.run("fetch", env=trust, check=False).returncode != 0

    other_url = secure.get_url("other", secure.admin_token.strip())
    foreign = git.init(tmp_path / "foreign").run("fetch", other_url, blob, env=trust, check=False)
    assert foreign.returncode != 0 and "not our ref" in foreign.stderr

    secret = token.rpartition("_")[2]
    search = ["grep", "-rlF", secret, secure.cluster.directory, tmp_path / "workspace"]
    assert run_command(search, check=False).stdout == ""


def append_checksum(message):
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    return message + compute_checksum(message, ctypes.c_size_t(len(message))).to_bytes(8, "big")


def test_ids_of_another_repository_are_answered_like_unknown_ids(secure, git, tmp_path):
    secure.run_admin("repo", "create", "private")
    token = secure.admin_token.strip()
    environment = secure.make_environment(token)
    source = git.init(tmp_path / "source")
    source.commit_files({"small": "plans", "large": random.Random(1).randbytes(9 << 20)})
    source.run("push", secure.get_url("private", token), "main", env=environment)
    # This fills the node's caches.
    run_weir("clone", secure.cluster.get_url("private"), tmp_path / "clone", env=environment)

    def send_requests(repository, object_id):
        header, raw_id, node = b"\1\1", bytes.fromhex(object_id), secure.cluster.nodes[0]
        slice_key = b"\0\1" + bytes(20) + raw_id + b"\0\1"
        id_list = append_checksum(header + b"\1" + raw_id)
        requests = [
            ("GET", f"manifest/{object_id}", None),
            ("GET", f"bundle-piece/01{slice_key.hex()}", None),
            ("GET", f"bundle-piece/02{object_id}00", None),
            ("GET", f"bundle-piece/03{slice_key[1:].hex()}", None),
            ("POST", "tree-plan", header + raw_id + b"\0\0\1"),
            ("POST", "chunks", id_list),
            ("POST", "missing", id_list),
            ("POST", "bundle-plan", b"\x0a\x19" + header + raw_id + b"\0\0\1"),
            ("POST", "survey", header + b"\0\1" + raw_id),
            ("POST", "objects", header + b"\1" + raw_id + b"\0"),
        ]
        responses = [
            node.send_request(method, f"/{repository}.git/weir/v1/{endpoint}", body=body)
            for method, endpoint, body in requests
        ]
        responses[-1].body = responses[-1].body[:-8]  # The record's checksum covers its id.
        echoes = re.compile(b"|".join(map(re.escape, [id_list, raw_id, object_id.encode()])))
        return [(response.status, echoes.sub(b"", response.body)) for response in responses]

    manifest_path = f"/private.git/weir/v1/manifest/{source.resolve_revision('HEAD:large')}"
    manifest = secure.cluster.nodes[0].send_request("GET", manifest_path).body
    object_ids = [source.resolve_revision(f"HEAD:{path}") for path in ("", "small", "large")]
    unknown = send_requests("other", "12" * 20)
    assert all(status in (200, 404) for status, _ in unknown), unknown
    # The id of the first chunk; docs/internals/large-files.md has the format.
    chunk_id = manifest[31:51].hex()
    for object_id in [*object_ids, chunk_id]:
        assert send_requests("private", object_id) != unknown
        assert send_requests("other", object_id) == unknown


def test_control_characters_reach_neither_terminals_nor_logs(secure, git, tmp_path):
    secure.run_admin("repo", "create", "hostile")
    name = "a\x1b[2J\u009b\r\nforged"
    unsafe_text = re.compile("[\x1b\u009b\r]|^forged", re.MULTILINE)
    token = secure.create_token("--write", "hostile")
    environment = secure.make_environment(token)
    source = git.init(tmp_path / "source")
    source.commit_files({name: "", f".weir/profiles/{name}": "a"}, message=name)
    source.run("push", secure.get_url("hostile", token), "main", env=environment)
    workspace = tmp_path / "workspace"
    run_weir("clone", secure.cluster.get_url("hostile"), workspace, env=environment)
    (workspace / name).write_text("edited")
    commands = [
        *([command] for command in ("status", "verify", "locks", "sync")),
        *([command, name] for command in ("lock", "unlock", "cat", "sync", "push", "pin", "add")),
        ["locks", "--json"],
        ["profile", "list"],
        ["profile", "set", name],
        ["admin", "--url", secure.cluster.nodes[0].url, "repo", "create", name],
        ["admin", "--url", secure.cluster.nodes[0].url, "token", "create", name],
        [name],
    ]
    for environment in (environment, secure.make_environment(secure.admin_token)):
        for command in commands:
            result = run_weir(*command, cwd=workspace, env=environment, check=False)
            assert not unsafe_text.search(result.stdout + result.stderr), command

    node = secure.cluster.nodes[0]
    response = node.send_request("GET", f"/{quote(name)}.git/info/refs?service=git-upload-pack")
    assert response.status == 404 and "forged" not in str(response.headers)
    assert "forged" in node.log.read_text()
    assert not unsafe_text.search(node.log.read_text())


def test_a_token_in_a_url_or_in_the_wrong_argument_is_never_printed(secure, git, tmp_path):
    secure.run_admin("repo", "create", "printed")
    token = secure.create_token("--admin", "*")
    url, workspace = secure.get_url("printed", token), tmp_path / "workspace"
    trust = {"GIT_SSL_CAINFO": secure.ca_file}
    source = git.init(tmp_path / "source")
    source.commit_files({"file": "content"})
    source.run("push", url, "main", env=trust)
    admin = ["admin", "--url", url.removesuffix("/printed.git")]
    commands = [
        ["clone", url, workspace],
        *(["-C", workspace, command] for command in ("status", "sync", "fetch", "push", "adopt")),
        ["clone", url.replace("printed", "absent"), tmp_path / "absent"],
        ["clone", url.replace("https", "ftp"), tmp_path / "absent"],
        ["clone", url.replace("user:", ""), tmp_path / "by-user-name"],
        [*admin, "status"],
        [*admin, "repo", "create", "other"],
        [*admin, "token", "revoke", token[:-1]],
        [*admin, "token", "revoke", token],
    ]
    secret = token.rpartition("_")[2][:-1]
    for command in commands:
        for options in ([], ["--json"]):
            result = run_weir(*options, *command, env=trust, check=False)
            assert secret not in result.stdout + result.stderr, command
    assert (tmp_path / "by-user-name" / "file").exists()
    assert all(secret not in node.log.read_text() for node in secure.cluster.nodes)


def test_etcd_refuses_a_caller_without_a_certificate(secure):
    etcd = tomllib.loads(secure.cluster.nodes[0].config.read_text())["etcd"]
    for url in (f"https://127.0.0.1:{etcd['client_port']}", etcd["peer_url"]):
        for scheme in ("https:", "http:"):
            with pytest.raises((OSError, http.client.HTTPException)):
                target = url.replace("https:", scheme) + "/version"
                send_request("GET", target, tls_context=secure.tls_context)


def test_node_without_a_quorum_stops_accepting_tokens(start_cluster):
    secure = SecureCluster(start_cluster(has_authentication=True))
    token = secure.create_token()
    isolated, *others = secure.cluster.nodes
    assert secure.get_status(isolated, token, path="/metrics") == 200
    for node in others:
        node.kill()
    wait_until(lambda: secure.get_status(isolated, token, path="/metrics") == 503, "a refusal")
    # With a node's certificate, as in docs/operators/monitoring.md.
    states = [node["state"] for node in isolated.call_admin("GET", "status")["nodes"]]
    assert sorted(states) == ["not_ready", "unreachable", "unreachable"]


def test_token_may_come_from_an_extra_header(secure, git, tmp_path):
    url = secure.cluster.get_url("other")
    token = secure.create_token("--read", "other")
    config = tmp_path / "gitconfig"
    config.write_text(f'[http "{url}"]\nextraHeader = Authorization: Bearer {token}\n')
    env = {"GIT_SSL_CAINFO": secure.ca_file, "GIT_CONFIG_GLOBAL": str(config)}
    run_weir("clone", url, tmp_path / "workspace", env=env)
    git.open(tmp_path / "workspace").run("fetch", env=env)
    config.write_text(config.read_text() + "extraHeader =\n")
    assert run_weir("fetch", cwd=tmp_path / "workspace", env=env, check=False).returncode == 7


def test_a_writer_cannot_end_the_protection_of_branches_by_creating_main(secure, git, tmp_path):
    secure.run_admin("repo", "create", "imported")
    token = secure.create_token("--write", "imported")
    url, environment = secure.get_url("imported", token), secure.make_environment(token)
    local = git.init(tmp_path / "source")
    local.commit_files({"file": "1"})
    local.run("push", url, "HEAD:refs/heads/trunk", env=environment)

    for refspec in ("HEAD:refs/heads/main", "HEAD:refs/heads/master", ":trunk"):
        result = local.run("push", url, refspec, env=environment, check=False)
        assert result.returncode != 0 and "set-default-branch" in result.stderr

    admin_url = secure.get_url("imported", secure.admin_token.strip())
    local.run("push", admin_url, "main", env=environment)
    local.run("push", url, ":trunk", env=environment)
