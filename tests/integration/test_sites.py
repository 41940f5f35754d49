"""Sites: what an administrator declares, and what clients in those networks then do."""

import contextlib
import json
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import run_weir, wait_until
from support.hosts import Host, get_node_share, make_files
from support.http import send_request


@pytest.fixture
def cluster(start_cluster):
    """A private cluster, since a site applies to every repository."""
    return start_cluster(voters=1, settings=['trusted_proxies=["127.0.0.1/32"]'])


@pytest.fixture
def admin(cluster):
    def run(*arguments, **options):
        return run_weir("admin", "--url", cluster.nodes[0].url, *arguments, **options)

    return run


def test_sites_are_added_changed_and_removed(cluster, admin):
    def list_sites():
        return json.loads(admin("site", "list", "--json").stdout)["sites"]

    admin("site", "add", "farm", "--network", "10.1.0.0/16", "fd00::/8", "--peers")
    admin("site", "add", "office", "--network", "10.2.0.0/16")
    admin("site", "set", "farm", "--network", "10.1.0.0/16,10.3.0.0/16")
    cluster.nodes[0].restart()
    assert list_sites() == [
        {"name": "farm", "networks": ["10.1.0.0/16", "10.3.0.0/16"], "peers": True},
        {"name": "office", "networks": ["10.2.0.0/16"], "peers": False},
    ]
    admin("site", "set", "farm", "--no-peers")
    admin("site", "remove", "office")
    assert [(site["name"], site["peers"]) for site in list_sites()] == [("farm", False)]


def test_bad_and_overlapping_networks_are_refused_by_name(admin):
    admin("site", "add", "farm", "--network", "10.1.0.0/16")
    for network, message in [
        ("10.2.0.0", "'10.2.0.0' is not a network"),
        ("10.2.3.4/16", "expected 10.2.0.0/16"),
        ("10.1.8.0/24", "10.1.8.0/24 of site annex overlaps 10.1.0.0/16 of site farm"),
    ]:
        result = admin("site", "add", "annex", "--network", network, check=False)
        assert result.returncode != 0 and message in result.stderr
    assert "annex" not in admin("site", "list").stdout


def test_a_trusted_proxy_states_the_address_of_its_client(cluster, repository, admin):
    def get_site(headers):
        path = f"/{repository}.git/weir/v1/nodes"
        return cluster.nodes[0].send_request("GET", path, headers=headers).headers.get("Weir-Site")

    admin("site", "add", "farm", "--network", "10.1.0.0/16")
    assert get_site({}) is None
    assert get_site({"X-Forwarded-For": "10.1.0.5"}) == "farm"
    assert get_site({"X-Forwarded-For": "10.1.0.5, 192.0.2.1"}) is None


def test_a_bad_peer_network_is_refused_by_name(origin):
    origin.commit({"file": b"content"})
    host = Host(origin, "host", config="peerNetwork = 10.0.0/8")
    result = run_weir("clone", origin.url, host.workspace.path, env=host.env, check=False)
    assert result.returncode != 0 and "weir.peerNetwork has '10.0.0/8'" in result.stderr


@pytest.fixture
def add_host(origin):
    """Returns a function that adds a host with no setting of its own."""
    with contextlib.ExitStack() as stack:

        def add(name, config=""):
            host = Host(origin, name, config)
            stack.callback(host.run_weir, "daemon", "stop")
            return host

        yield add


@contextlib.contextmanager
def simulate_storm(cluster, repository, headers=None):
    """Keeps starting syncs, so that the node advises the site's hosts to serve each other."""
    is_stopped = threading.Event()

    def send_request(method, endpoint):
        path = f"/{repository}.git/weir/v1/{endpoint}"
        return cluster.nodes[0].send_request(method, path, headers=headers or {})

    def start_syncs():
        while not is_stopped.wait(0.02):
            send_request("POST", "history-plan")

    def has_advice():
        return send_request("GET", "nodes").headers.get("Weir-Use-Peers")

    with ThreadPoolExecutor() as pool:
        for _ in range(4):
            pool.submit(start_syncs)
        try:
            wait_until(has_advice, "the node advises peers")
            yield
        finally:
            is_stopped.set()


def test_hosts_of_a_site_serve_each_other_in_a_storm(cluster, repository, origin, admin, add_host):
    admin("site", "add", "farm", "--network", "127.0.0.0/8", "--peers")
    origin.commit(make_files(0))
    first, second, refusing = add_host("first"), add_host("second"), add_host("no", "peers=false")
    for host in (first, second, refusing):
        assert get_node_share(host.clone()) == 1
        assert not host.get_daemon_status()["running"]

    origin.commit(make_files(1))
    with simulate_storm(cluster, repository):
        transfers = [host.sync() for host in (first, second, refusing)]
    assert [round(get_node_share(transfer), 1) for transfer in transfers] == [1, 0, 1]
    origin.check_workspace(second.workspace, "main")
    assert not refusing.get_daemon_status()["running"]

    host_bytes = transfers[1]["peer_received_bytes"]
    site = second.run_weir("-C", second.workspace.path, "status")["site"]
    assert (site["name"], site["host_bytes"]) == ("farm", host_bytes)
    assert "% from hosts" in run_weir("-C", second.workspace.path, "status", env=second.env).stdout
    site = json.loads(admin("status", "--json").stdout)["sites"][0]
    assert 0 < site["host_bytes"] <= host_bytes < site["node_bytes"]
    assert "% from hosts" in admin("status").stdout
    metric = "weir_site_received_bytes_total"
    assert cluster.nodes[0].get_metric(metric, site="farm", source="hosts") == site["host_bytes"]

    admin("site", "remove", "farm")
    second.sync()
    assert second.run_weir("-C", second.workspace.path, "status")["site"] is None


def test_no_host_listens_in_a_site_without_peers(cluster, repository, origin, admin, add_host):
    admin("site", "add", "farm", "--network", "127.0.0.0/8", "--peers")
    origin.commit(make_files(0))
    host = add_host("host")
    with simulate_storm(cluster, repository):
        admin("site", "set", "farm", "--no-peers")
        host.clone()
    assert not host.get_daemon_status()["running"]
    assert host.run_weir("-C", host.workspace.path, "status")["site"]["name"] == "farm"


def test_a_mount_stops_listening_when_its_site_stops_allowing_peers(
    cluster, repository, origin, admin, add_host
):
    admin("site", "add", "farm", "--network", "127.0.0.0/8", "--peers")
    files = make_files(0)
    origin.commit(files)
    host = add_host("host")
    with simulate_storm(cluster, repository):
        host.clone("--virtual")
        (host.workspace.path / "d0/e0/f0").read_bytes()
    try:
        assert host.get_daemon_status()["peer_addresses"]
        admin("site", "set", "farm", "--no-peers")
        assert {name: (host.workspace.path / name).read_bytes() for name in files} == files
        wait_until(lambda: not host.get_daemon_status()["peer_addresses"], "the listener is closed")
    finally:
        host.run_weir("unmount", host.workspace.path)


def test_no_host_listens_at_a_translated_address(cluster, repository, origin, admin, add_host):
    admin("site", "add", "farm", "--network", "198.51.100.0/24", "--peers")
    origin.commit(make_files(0))
    host = add_host("host", "[http]\nextraHeader = X-Forwarded-For: 198.51.100.7")
    with simulate_storm(cluster, repository, {"X-Forwarded-For": "198.51.100.8"}):
        host.clone()
    assert host.run_weir("-C", host.workspace.path, "status")["site"]["name"] == "farm"
    assert not host.get_daemon_status()["running"]


def test_the_tracker_refuses_a_host_at_another_address(cluster, repository, admin):
    def encode_field(number, value):
        return bytes([number << 3 | 2, len(value)]) + value

    def send_claim(address, site):
        is_declared_site = bytes([6 << 3, 1])
        body = encode_field(1, encode_field(1, address)) + encode_field(2, site) + is_declared_site
        return cluster.nodes[0].send_request("POST", f"/{repository}.git/weir/v1/claim", body=body)

    admin("site", "add", "farm", "--network", "127.0.0.0/8", "--peers")
    assert send_claim(b"127.0.0.1:9", b"farm").status == 200
    assert send_claim(b"127.0.0.2:9", b"farm").status == 409
    assert send_claim(b"127.0.0.1:9", b"office").status == 409


def test_a_distant_site_is_advised_to_use_its_hosts_without_a_storm(start_site_cluster):
    cluster = start_site_cluster({"voter1": "main", "edge1": "office"})
    cluster.run_admin("repo", "create", "game")
    office = cluster.network.sites["office"]
    cluster.run_admin("site", "add", "office", "--network", office.network, "--peers")
    cluster.network.set_round_trip("office", 0.08)

    def get_site_headers(node):
        headers = {"Authorization": f"Bearer {cluster.environment['WEIR_TOKEN']}"}
        context = ssl.create_default_context(cafile=cluster.environment["GIT_SSL_CAINFO"])
        url = node.get_repository_url("game") + "/weir/v1/nodes"
        with office.enter():
            response = send_request("GET", url, headers=headers, tls_context=context)
        return response.headers.get("Weir-Site"), response.headers.get("Weir-Use-Peers")

    assert get_site_headers(cluster.nodes["voter1"]) == ("office", office.address)
    edge = cluster.nodes["edge1"]
    wait_until(lambda: get_site_headers(edge) == ("office", None), "the edge knows the site")
