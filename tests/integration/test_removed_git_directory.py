"""A Git directory that was removed does not come back, whichever request was in flight."""

import itertools
import shutil
import socket
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.metering_proxy import ScriptedProxy
from support.programs import run_weir
from support.relay_proxy import relay_bytes
from support.workspaces import Origin

REFUSAL = (400, b"refused by the test")


@pytest.fixture
def cluster(start_cluster):
    """A private cluster, since a site applies to every repository."""
    return start_cluster(voters=1)


@pytest.fixture
def origin(git, cluster, tmp_path):
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    for version in range(3):
        origin.commit({f"directory/{index}": f"{index} {version}" for index in range(20)})
    return origin


def test_a_failed_clone_into_an_empty_directory_leaves_nothing(origin, cluster, tmp_path):
    for allowed_count in itertools.count():
        numbers = itertools.count()
        directory = tmp_path / f"clone-{allowed_count}"
        directory.mkdir()

        def answer(request, forward):
            return forward() if next(numbers) < allowed_count else REFUSAL

        with ScriptedProxy(cluster, answer) as proxy:
            options = {"cwd": directory, "env": {"http_proxy": proxy.url}, "check": False}
            if run_weir("clone", origin.url, ".", **options).returncode == 0:
                break
        assert list(directory.rglob("*")) == []
    assert allowed_count > 1


def test_a_renewal_of_pins_does_not_recreate_its_workspace(origin, cluster):
    node = cluster.nodes[0]
    run_weir("admin", "--url", node.url, "site", "add", "office", "--network", "127.0.0.0/8")
    workspace = origin.clone()
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        relay_url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        workspace.run("config", "remote.origin.url", origin.url.replace(node.url, relay_url))
        renewal = pool.submit(run_weir, "daemon", "renew-pins", workspace.path, check=False)
        listener.settimeout(60)
        client, _ = listener.accept()
        shutil.rmtree(workspace.path)
        listener.close()
        address = ("127.0.0.1", urllib.parse.urlsplit(node.url).port)
        with client, socket.create_connection(address) as server:
            relay_bytes(client, server)
        renewal.result()
    assert not workspace.path.exists()
