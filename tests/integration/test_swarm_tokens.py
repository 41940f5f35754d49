"""Hosts serve each other on a cluster with TLS and tokens, while tokens and hosts fail."""

import contextlib
import os
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import run_weir, wait_until
from support.hosts import Host, get_node_share, make_files
from support.secure_cluster import SecureCluster
from support.workspaces import Origin, read_working_tree

EXIT_ACCESS_DENIED = 7


class Site:
    """Hosts that each have their own token, and an origin for the repository `game`."""

    def __init__(self, git, cluster, directory, stack):
        self.secure = SecureCluster(cluster)
        self.stack = stack
        self.origin = Origin(git, directory, self.secure.get_url("game", self.secure.admin_token))
        self.origin.source.run("config", "http.sslCAInfo", self.secure.ca_file)

    def commit(self, seed):
        files = {**make_files(seed), "large": random.Random(seed).randbytes(9 << 20)}
        self.origin.commit(files)

    def add_host(self, name, repository="game"):
        host = Host(self.origin, name)
        host.url = self.secure.cluster.get_url("game")
        token = self.secure.create_token("--read", repository, identity=name)
        host.env |= self.secure.make_environment(token)
        self.stack.callback(host.run_weir, "daemon", "stop")
        return host

    def revoke_token(self, host):
        token = host.env["WEIR_TOKEN"]
        self.secure.run_admin("token", "revoke", token)
        wait_until(
            lambda: all(self.secure.get_status(n, token) == 401 for n in self.secure.cluster.nodes),
            "every node refuses the token",
        )

    def check_files(self, host):
        files = read_working_tree(host.workspace.path)
        files = {name: entry for name, entry in files.items() if not name.startswith(".weir-")}
        assert files == self.origin.read_git_checkout("main")


@pytest.fixture
def site(git, start_cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        yield Site(git, start_cluster(has_authentication=True), tmp_path, stack)


def get_sent_bytes(host):
    return host.get_daemon_status()["peer_sent_bytes"]


def test_a_revoked_token_gets_no_more_pieces_and_disturbs_no_other_host(site):
    site.commit(0)
    seed, revoked, later = (site.add_host(name) for name in ("seed", "revoked", "later"))
    seed.clone()
    assert get_node_share(revoked.clone()) < 0.05
    site.commit(1)
    revoked.run_weir("-C", revoked.workspace.path, "fetch")
    seed.sync()
    site.revoke_token(revoked)
    sent_bytes = get_sent_bytes(seed)
    result = run_weir(
        "-C", revoked.workspace.path, "sync", site.origin.source.resolve_revision("main"),
        env=revoked.env, check=False,
    )
    assert result.returncode == EXIT_ACCESS_DENIED and get_sent_bytes(seed) == sent_bytes
    later.clone()
    site.check_files(later)


def test_a_host_whose_token_is_revoked_still_serves_the_others(site):
    site.commit(0)
    seed, second = site.add_host("seed"), site.add_host("second")
    seed.clone()
    site.revoke_token(seed)
    assert get_node_share(second.clone()) < 0.05
    site.check_files(second)


def test_a_token_for_another_repository_gets_no_piece(site):
    site.commit(0)
    other_url = site.secure.get_url("other", site.secure.admin_token)
    site.origin.source.run("push", "-q", other_url, "main")
    seed, outsider = site.add_host("seed"), site.add_host("outsider", "other")
    seed.clone()
    result = run_weir("clone", outsider.url, outsider.workspace.path, env=outsider.env, check=False)
    assert result.returncode != 0
    # Equal content gives equal piece ids in both repositories.
    outsider.url = site.secure.cluster.get_url("other")
    assert get_node_share(outsider.clone()) == 1 and get_sent_bytes(seed) == 0
    site.check_files(outsider)


def test_a_mount_stops_reading_from_hosts_once_its_token_is_revoked(site):
    site.commit(0)
    seed, reader = site.add_host("seed"), site.add_host("reader")
    for host in (seed, reader):
        host.clone("--virtual")
        site.stack.callback(host.run_weir, "unmount", host.workspace.path)
    site.check_files(seed)
    site.revoke_token(reader)
    sent_bytes = get_sent_bytes(seed)
    for name in ("large", "d0/e0/f0"):
        with pytest.raises(OSError):
            (reader.workspace.path / name).read_bytes()
    assert get_sent_bytes(seed) == sent_bytes
    reader.env["WEIR_TOKEN"] = site.secure.create_token("--read", "game")
    reader.sync()
    site.check_files(reader)
    assert get_sent_bytes(seed) > sent_bytes


def flip_bits(host):
    generator = random.Random(0)
    for path in host.list_pieces():
        content = bytearray(path.read_bytes())
        content[generator.randrange(len(content))] ^= 1
        path.write_bytes(content)


def swap_pieces(host):
    """Each piece then has a valid signature, for another id."""
    paths = host.list_pieces()
    contents = [path.read_bytes() for path in paths]
    for path, content in zip(paths, contents[1:] + contents[:1]):
        path.write_bytes(content)


def truncate_pieces(host):
    for index, path in enumerate(host.list_pieces()):
        os.truncate(path, path.stat().st_size // 2 if index % 2 else 0)


@pytest.mark.parametrize("damage", [flip_bits, swap_pieces, truncate_pieces])
def test_damaged_pieces_reach_no_workspace_of_any_host(site, damage):
    site.commit(0)
    faulty, *others = hosts = [site.add_host(f"host{index}") for index in range(4)]
    faulty.clone()
    damage(faulty)
    # The host's own next command then depends on its pieces.
    for path in faulty.home.glob("cache/weir/*/*"):
        if path.is_dir() and not path.name.startswith("pieces-"):
            shutil.rmtree(path)
    shutil.rmtree(faulty.workspace.path)
    with ThreadPoolExecutor() as pool:
        list(pool.map(Host.clone, others))
    faulty.clone()
    for host in hosts:
        site.check_files(host)
        host.run_weir("-C", host.workspace.path, "verify")


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
def test_hosts_finish_when_their_source_is_killed_during_the_transfer(site, options):
    site.commit(0)
    seed, *others = (site.add_host(f"host{index}") for index in range(5))

    def clone_and_read(host):
        host.clone(*options)
        if options:
            site.stack.callback(host.run_weir, "unmount", host.workspace.path)
        site.check_files(host)

    seed.clone()
    with ThreadPoolExecutor() as pool:
        results = pool.map(clone_and_read, others)
        wait_until(lambda: get_sent_bytes(seed) > 0, "the seed has sent a piece")
        os.kill(seed.get_daemon_status()["pid"], signal.SIGKILL)
        list(results)
    site.commit(1)
    for host in [seed, *others]:
        host.sync()
        site.check_files(host)
