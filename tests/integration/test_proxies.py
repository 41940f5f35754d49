"""The client and the remote helper behind each kind of proxy, with and without TLS."""

import random
import ssl
import threading
import tomllib

import pytest
from support import Cluster, run_weir
from support.metering_proxy import ScriptedProxy
from support.packs import push_change
from support.relay_proxy import CREDENTIALS, RelayProxy
from support.workspaces import Origin


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("tls"), voters=1, has_authentication=True) as cluster:
        yield cluster


def make_proxy_context(tls_cluster):
    """Borrows a node's certificate, which names 127.0.0.1."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    config = tls_cluster.nodes[0].config
    files = tomllib.loads(config.read_text())["tls"]
    context.load_cert_chain(config.parent / files["certificate"], config.parent / files["key"])
    return context


@pytest.mark.parametrize("scheme", ["http", "https", "socks5h"])
@pytest.mark.parametrize("has_tls", [False, True])
def test_clone_push_and_fetch_through_a_proxy(git, cluster, tls_cluster, tmp_path, scheme, has_tls):
    target = tls_cluster if has_tls else cluster
    env = {
        "SSL_CERT_FILE": str(tls_cluster.tls_directory / "ca.pem"),
        "WEIR_TOKEN": (tls_cluster.directory / "admin-token").read_text() if has_tls else "",
    }
    name = f"proxied-{scheme}"
    run_weir("admin", "--url", target.nodes[0].url, "repo", "create", name, env=env)
    origin = Origin(git, tmp_path, target.get_url(name).replace("127.0.0.1", "localhost"))
    content = random.Random(1).randbytes(3 << 20)
    proxy_context = make_proxy_context(tls_cluster) if scheme == "https" else None
    variable = "https_proxy" if has_tls else "http_proxy"
    with RelayProxy(target, proxy_context) as proxy:
        env[variable] = f"{scheme}://{CREDENTIALS}@{proxy.address}"
        writer = origin.clone(name="writer", env=env)
        (writer.path / "file").write_bytes(content)
        writer.run("add", "file")
        writer.run("commit", "-qm", "Add a file")
        writer.run("push", "-q", "origin", "HEAD:refs/heads/main", env=env)
        assert (origin.clone(name="reader", env=env).path / "file").read_bytes() == content
        assert proxy.relayed_count >= 3
        assert proxy.interrupted_upload_count == 0

        env[variable] = f"{scheme}://ada:wrong@{proxy.address}"
        result = writer.run_weir("fetch", env=env, check=False)
        assert result.returncode != 0
        assert "proxy" in result.stderr and "wrong" not in result.stderr
        writer.run_weir("fetch", env=env | {"no_proxy": "localhost,127.0.0.0/8"})


def test_large_first_request_waits_for_the_proxys_challenge(git, cluster, tmp_path):
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    writer = origin.clone(name="writer")
    writer.commit_files({f"old/{index}": str(index) for index in range(1000)})
    blob_ids = writer.run("ls-tree", "-r", "--object-only", "HEAD").stdout.split()
    writer.run("rm", "-qr", "old")
    writer.commit_files({"file": "new"})
    writer.run("push", "-q", "origin", "HEAD:refs/heads/main")
    reader = origin.clone(name="reader")
    with RelayProxy(cluster) as proxy:
        env = {"http_proxy": f"http://{CREDENTIALS}@{proxy.address}"}
        reader.run("fetch", "-q", "--no-tags", "--filter=blob:none", "origin", *blob_ids, env=env)
        assert proxy.relayed_count > 0
        assert proxy.interrupted_upload_count == 0


def test_digest_proxy_that_remembers_the_client(origin, cluster):
    origin.commit({"file": "content"})
    is_authenticated = threading.Event()

    def answer(request, forward):
        if "Proxy-Authorization" in request.headers:
            is_authenticated.set()
        return forward() if is_authenticated.is_set() else (407, b'Digest realm="r", nonce="n"')

    with ScriptedProxy(cluster, answer) as proxy:
        workspace = origin.clone(env={"http_proxy": proxy.url.replace("//", f"//{CREDENTIALS}@")})
    origin.check_workspace(workspace, "main")


def test_streamed_restore_through_a_proxy(start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    name = cluster.create_repository()
    push_change(cluster.get_url(name), "refs/heads/main", b"content")
    backup = ["admin", "--url", cluster.nodes[0].url, "backup"]
    run_weir(*backup, "create", tmp_path / "backup")
    with RelayProxy(cluster) as proxy:
        env = {"http_proxy": f"http://{CREDENTIALS}@{proxy.address}"}
        run_weir(*backup, "restore", tmp_path / "backup", "--repo", name, "--as", "copy", env=env)
        assert proxy.relayed_count > 0
        assert proxy.interrupted_upload_count == 0
