"""A small push or submit makes few requests and barriers, each of which costs a round trip."""

import itertools
import re

import pytest
from support import run_weir, wait_until

ROUNDS_METRIC = "weir_barrier_rounds_total"
COMMANDS = {"push": ["push", "origin", "HEAD:main"], "submit": ["submit"]}
WRITE_ENDPOINTS = {"git-receive-pack", "submit"}
# The debug line of a client's request, or of a peer's that belongs to a write.
REQUEST_PATTERN = re.compile(
    r"'/(?:game\.git/\S*?|peer/v1/(?=writable|submit))([a-z-]+)' by .*, with (\d+) barriers"
)


class Author:
    """A workspace of the repository `game`, at the site of `node`."""

    def __init__(self, git, cluster, node, path):
        self.cluster, self.site = cluster, node.site.name
        cluster.run_weir(self.site, "clone", node.get_repository_url("game"), path)
        self.repository = git.open(path)
        self.serials = itertools.count()

    def commit_file(self):
        return self.repository.commit_files({self.repository.path.name: str(next(self.serials))})

    def run_weir(self, *arguments):
        return self.cluster.run_weir(self.site, "-C", self.repository.path, *arguments)


@pytest.fixture
def start_studio(git, start_site_cluster, tmp_path):
    """Returns a cluster, and an author beside its last node."""

    def start(site_names):
        cluster = start_site_cluster(site_names, settings=["log.level = 'debug'"])
        cluster.run_admin("repo", "create", "game")
        seed = git.init(tmp_path / "seed")
        seed.commit_files({"file": "content"})
        token = cluster.environment["WEIR_TOKEN"]
        url = cluster.voters[0].get_repository_url("game").replace("//", f"//user:{token}@")
        with cluster.voters[0].site.enter():
            seed.run("push", "-q", url, "main", env=cluster.environment)
        return cluster, Author(git, cluster, [*cluster.nodes.values()][-1], tmp_path / "author")

    return start


def read_requests(nodes, action):
    """Runs `action`, and returns the endpoint and the barrier count of each request of its own."""
    offsets = [node.log.stat().st_size for node in nodes]

    def read_logs():
        return "".join(node.log.read_bytes()[at:].decode() for node, at in zip(nodes, offsets))

    action()
    wait_until(lambda: "/git-receive-pack' by" in read_logs(), "the push is logged")
    return [(name, int(count)) for name, count in REQUEST_PATTERN.findall(read_logs())]


def has_staged_heads(node):
    count = node.get_metric(ROUNDS_METRIC, head="staged")
    return node.is_ready() and node.get_metric(ROUNDS_METRIC, head="staged") > count


@pytest.mark.parametrize("command", COMMANDS)
def test_an_edge_forwards_a_small_write_as_one_request(start_studio, command):
    cluster, author = start_studio({"voter": "main", "edge": "office"})
    cluster.network.set_round_trip("office", 0.02)

    def is_one_request():
        author.commit_file()
        requests = read_requests(cluster.voters, lambda: author.run_weir(*COMMANDS[command]))
        return requests == [("git-receive-pack", 1)]

    # The edge asks first while it suspects the voter, and a client may hedge a late read.
    wait_until(is_one_request, f"the voter gets one request for a {command}")


@pytest.mark.parametrize("command", COMMANDS)
def test_a_small_write_takes_one_barrier_and_no_query(start_studio, command):
    cluster, author = start_studio({"voter1": "main", "voter2": "main", "voter3": "main"})
    wait_until(lambda: all(map(has_staged_heads, cluster.voters)), "barriers need no sync")

    def is_one_barrier():
        author.commit_file()
        requests = read_requests(cluster.voters, lambda: author.run_weir(*COMMANDS[command]))
        assert not {"missing", "landing"} & {name for name, _ in requests}
        return sum(count for name, count in requests if name in WRITE_ENDPOINTS) == 1

    # A barrier that is late is repeated.
    wait_until(is_one_barrier, f"a {command} takes one barrier")


def test_a_submit_that_is_replayed_learns_its_new_id_from_the_report(git, start_studio, tmp_path):
    cluster, author = start_studio({"voter": "main"})
    colleague = Author(git, cluster, cluster.voters[0], tmp_path / "colleague")
    other_id = colleague.commit_file()
    colleague.run_weir("submit")
    author.commit_file()

    requests = read_requests(cluster.voters, lambda: author.run_weir("submit"))

    assert "landing" not in dict(requests)
    assert author.repository.resolve_revision("HEAD^") == other_id
    assert author.repository.resolve_revision() == author.repository.resolve_revision("origin/main")


def test_a_push_whose_base_the_cluster_lacks_sends_it_in_a_second_attempt(origin):
    origin.commit({"file": "content"})
    workspace = origin.clone()
    workspace.commit_files({"file": "never pushed"})
    workspace.run("update-ref", "refs/remotes/origin/main", "HEAD")
    tip = workspace.commit_files({"other": "content"})

    run_weir("-C", workspace.path, "push", "origin", "HEAD:topic")

    assert origin.git.list_remote_refs(origin.url)["refs/heads/topic"] == tip
