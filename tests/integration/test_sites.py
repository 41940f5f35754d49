"""Sites: what an administrator declares, and what clients in those networks then do."""

import json

import pytest
from support import run_weir
from support.hosts import Host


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
