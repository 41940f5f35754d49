"""The format level, and the upgrade of a cluster from the previous release."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from support.programs import run_weir
from support.releases import RELEASE_FORMAT_LEVEL, needs_release, run_release_weir, use_release
from support.users import HERO, User
from support.waiting import wait_until

FORMAT_LEVEL = 6


def read_format_status(node):
    status = node.call_admin("GET", "status")
    return status["format_level"], status["format_level_held_back_by"]


def wait_for_format_level(node):
    wait_until(lambda: read_format_status(node) == (FORMAT_LEVEL, []), "the highest format level")


def test_new_cluster_starts_at_the_highest_level(cluster):
    for node in cluster.nodes:
        assert read_format_status(node) == (FORMAT_LEVEL, [])


@needs_release
def test_level_rises_only_after_the_last_member(start_cluster):
    with use_release():
        cluster = start_cluster(voters=3, edges=1)
    for voter in cluster.voters:
        voter.restart()
    voter, edge = cluster.voters[0], cluster.edges[0]
    output = run_weir("admin", "status", env={"WEIR_URL": voter.url}).stdout
    assert f"Format level: {RELEASE_FORMAT_LEVEL}, held back by {edge.name}" in output
    edge.restart()
    wait_for_format_level(voter)


class Pusher:
    """Pushes a chain of commits through the nodes in turn, and records the acknowledged ones."""

    def __init__(self, git, directory, urls):
        self.repository = git.init(directory)
        self.urls = urls
        self.acknowledged = []
        self.stop_event = threading.Event()

    def run(self):
        for index in itertools.count():
            if self.stop_event.is_set():
                return
            commit = self.repository.commit_files({"counter": str(index)})
            url = self.urls[index % len(self.urls)]
            result = self.repository.run("push", url, "HEAD:refs/heads/load", check=False)
            if result.returncode == 0:
                self.acknowledged.append(commit)

    def wait_for_each_node(self):
        count = len(self.acknowledged) + 2 * len(self.urls)
        wait_until(lambda: len(self.acknowledged) >= count, "further pushes")


@needs_release
def test_rolling_upgrade_under_load_keeps_data_and_old_clients(start_cluster, git, tmp_path):
    with use_release():
        cluster = start_cluster(voters=3, edges=1)
    name = cluster.create_repository(allows_any_path=False)
    urls = [node.get_repository_url(name) for node in cluster.nodes]
    seed = git.init(tmp_path / "seed")
    seed.commit_files({HERO: "v1", "large": random.Random(1).randbytes(9 << 20)})
    seed.run("push", "-q", urls[0], "main")
    old = tmp_path / "old"
    run_release_weir("clone", urls[3].replace("//", "//alice:unused@"), old)
    run_release_weir("lock", HERO, cwd=old)
    bob = User(git, urls[0], tmp_path / "bob", "bob:unused")

    pusher = Pusher(git, tmp_path / "load", urls)
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(pusher.run)
        try:
            for node in [*cluster.voters, *cluster.edges]:
                pusher.wait_for_each_node()
                node.stop()
                node.start()
                if node is cluster.voters[0]:
                    bob.run_weir("lock", "large")
            wait_for_format_level(cluster.voters[0])
            pusher.wait_for_each_node()
        finally:
            pusher.stop_event.set()
        load.result()

    for index, url in enumerate(urls):
        mirror = git.clone(url, tmp_path / f"mirror-{index}", "--mirror")
        mirror.run("fsck")
        assert set(pusher.acknowledged) <= set(mirror.get_output("rev-list", "load").split())
    assert bob.list_locks() == {HERO: "alice", "large": "bob"}
    bob.clone.commit_files({HERO: "v2"})
    assert "is locked by alice" in bob.get_weir_error("submit")
    run_release_weir("unlock", HERO, cwd=old)
    bob.clone.commit_files({"notes": "v1"})
    bob.run_weir("submit")
    run_release_weir("sync", cwd=old)
    run_release_weir("lock", HERO, cwd=old)
    git.open(old).commit_files({HERO: "v3"})
    run_release_weir("push", "-o", "unlock", cwd=old)
    assert bob.list_locks() == {"large": "bob"}
