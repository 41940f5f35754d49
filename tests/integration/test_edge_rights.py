"""What the key of an edge allows, and an edge's choice of voters."""

import os
import re
import signal
import ssl
import threading
import time
import tomllib

import pytest
from support.cluster import Cluster
from support.http import send_request
from support.packs import push_change
from support.programs import run_command, run_weir
from support.secure_cluster import SecureCluster
from support.waiting import wait_until


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("secure"), edges=1, has_authentication=True) as cluster:
        yield SecureCluster(cluster)


@pytest.fixture
def edge_context(secure):
    """A TLS client with the key of the edge."""
    edge = secure.cluster.edges[0]
    tls = tomllib.loads(edge.config.read_text())["tls"]
    context = ssl.create_default_context(cafile=secure.ca_file)
    context.load_cert_chain(*(edge.config.parent / tls[name] for name in ("certificate", "key")))
    return context


def test_key_of_an_edge_changes_nothing(secure, edge_context):
    voter = secure.cluster.voters[0]
    reading_calls = "register head entries snapshot status clock cluster-time format-level".split()
    reading_calls.append("latency")
    checked_count = 0
    for route in voter.call_admin("GET", "routes")["routes"]:
        pattern, name = route["pattern"], route["pattern"].rpartition("/")[2]
        is_peer_write = (
            pattern.startswith("/peer/")
            and route["method"] != "GET"
            and name not in [*reading_calls, "chunk-segments"]
        )
        if is_peer_write or route["access"] in ("write", "admin") or name == "pins":
            path = re.sub(r"\{\w+\}", "1", pattern.replace("{repository}", "game"))
            target = f"{path}?service={route['service']}"
            response = voter.send_request(route["method"], target, tls_context=edge_context)
            assert response.status == 403, route
            checked_count += 1
    assert checked_count > 30


def test_an_edge_reports_only_its_own_drain(secure, edge_context):
    voter, edge = secure.cluster.voters[0], secure.cluster.edges[0]
    for node, status in ((edge, 200), (secure.cluster.voters[1], 403)):
        response = voter.send_request(
            "POST", "/peer/v1/draining", body=node.name.encode(), tls_context=edge_context
        )
        assert response.status == status


def test_etcd_refuses_the_key_of_an_edge(secure, edge_context):
    voter = secure.cluster.voters[0]
    etcd = tomllib.loads(voter.config.read_text())["etcd"]
    for url in (f"https://127.0.0.1:{etcd['client_port']}", etcd["peer_url"]):
        assert send_request("GET", f"{url}/version", tls_context=voter._tls_context).status == 200
        with pytest.raises(OSError):
            send_request("GET", f"{url}/version", tls_context=edge_context)


def test_edge_registers_only_itself(secure):
    edge = secure.cluster.edges[0]
    original = edge.config.read_text()
    edge.kill()
    edge.config.write_text(re.sub(r"^name = .edge1.", "name = 'other'", original, flags=re.M))
    try:
        edge.start(wait=False)
        wait_until(lambda: "cannot register edge 'other'" in edge.log.read_text(), "the refusal")
    finally:
        edge.kill()
        edge.config.write_text(original)
        edge.start()
    assert "other" not in secure.run_admin("member", "list").stdout


def test_writes_through_an_edge_act_as_the_user(secure, git, tmp_path):
    edge = secure.cluster.edges[0]
    token = secure.create_token("--write", "game")
    environment = secure.make_environment(token)
    url = secure.get_url("game", token, len(secure.cluster.voters))
    source = git.init(tmp_path / "source")
    content = os.urandom(9 << 20)
    source.commit_files({"art.psd": "art", "level.pak": content})
    source.run("push", "-q", url, "main", env=environment)
    workspace = tmp_path / "workspace"
    run_weir("clone", url, workspace, env=environment)
    assert (workspace / "level.pak").read_bytes() == content
    run_weir("lock", "art.psd", cwd=workspace, env=environment)
    assert "ada" in run_weir("locks", cwd=workspace, env=environment).stdout
    administrator = secure.make_environment(secure.admin_token)
    run_weir("admin", "--url", edge.url, "repo", "create", "third", env=administrator)
    assert "third" in secure.run_admin("repo", "list").stdout
    result = run_command(["weir-server", "token", "--config", edge.config, "x"], check=False)
    assert result.returncode != 0 and "voter" in result.stderr


def test_edge_leaves_a_voter_that_is_slow_but_alive(start_cluster):
    cluster = start_cluster(edges=1)
    url = cluster.edges[0].get_repository_url(cluster.create_repository())

    def push_and_find_voter(name):
        running = [voter for voter in cluster.voters if voter is not slow_voter]
        before = [voter.get_metric("weir_pushes_total") for voter in running]
        push_change(url, f"refs/heads/{name}", name.encode())
        moved = [v for v, n in zip(running, before) if v.get_metric("weir_pushes_total") > n]
        return moved[0] if moved else slow_voter

    slow_voter = None
    slow_voter = push_and_find_voter("first")
    is_done = threading.Event()

    def throttle():
        """The server runs for 2 ms in every 300: too often for any probe to time out."""
        while not is_done.is_set():
            os.kill(slow_voter.pid, signal.SIGSTOP)
            time.sleep(0.3)
            os.kill(slow_voter.pid, signal.SIGCONT)
            time.sleep(0.002)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        names = (f"push-{number}" for number in range(1000))
        wait_until(
            lambda: all(push_and_find_voter(next(names)) is not slow_voter for _ in range(20)),
            "the edge sends 20 pushes in a row to other voters",
            30,
        )
    finally:
        is_done.set()
        thread.join()
