"""Sends the same fetch requests to Weir and to stock Git, on seeded random histories."""

import random
from urllib.parse import unquote

import pytest
from support.random_history import FIRST_COMMIT_TIME, SECONDS_PER_COMMIT, generate_history
from support.upload_pack import (
    encode_command,
    list_pack_objects,
    request_from_git,
    request_from_weir,
)

PATTERN_FILES = {
    "cone": "/*\n!/*/\n/src/\n/a/\n!/a/*/\n/a/b/\n",
    "globs": "*.c\n/art/**/b\n!/src/\n/src/**/c.txt\n",
    "empty": "",
}
FILTERS = [
    None,
    "blob:none",
    "blob:limit=0",
    "blob:limit=100",
    "blob:limit=1k",
    *(f"tree:{depth}" for depth in range(5)),
    *(f"object:type={name}" for name in ["blob", "tree", "commit", "tag"]),
    *(f"sparse:oid=patterns:{name}" for name in PATTERN_FILES),
    "combine:tree:3+blob:limit=101",
    "combine:object:type=blob+tree:4",
    "combine:sparse:oid=patterns:cone+blob:limit=1024",
]
# With haves, Weir may omit a blob that two path-dependent parts keep only at different paths.
PATH_COMBINATIONS = [
    "combine:sparse:oid=patterns:globs+tree:4",
    "combine:sparse:oid=patterns:cone+sparse:oid=patterns%7E0:globs",
]


class Servers:
    """One history, held by a stock repository and by Weir."""

    def __init__(self, history, url, object_format):
        self.history = history
        self.stock = history.repository
        self.url = url
        self.object_format = object_format

    def encode_fetch(self, wants, spec=None, haves=(), extra=()):
        arguments = ["ofs-delta", *extra, *([f"filter {spec}"] if spec else [])]
        arguments += [f"want {want}" for want in wants] + [f"have {have}" for have in haves]
        return encode_command("fetch", [*arguments, "done"], self.object_format)

    def request_from_git(self, wants, spec=None, haves=(), extra=()):
        """Returns the reply and its objects.

        Inside `combine:`, stock Git drops an object that it first meets at a path or a depth that
        is filtered out. The reference is therefore the intersection of the replies to the parts.
        """
        is_combined = spec is not None and spec.startswith("combine:")
        parts = map(unquote, spec.removeprefix("combine:").split("+")) if is_combined else [spec]
        bodies = [self.encode_fetch(wants, part, haves, extra) for part in parts]
        replies = [request_from_git(self.stock, body) for body in bodies]
        objects = [list_pack_objects(self.stock, reply) for reply in replies]
        return replies[0], set.intersection(*objects)

    def request_from_weir(self, *arguments, **options):
        """Returns the reply and its objects."""
        reply = request_from_weir(self.url, self.encode_fetch(*arguments, **options))
        return reply, list_pack_objects(self.stock, reply)

    def assert_same_reply(self, *arguments, **options):
        expected, expected_objects = self.request_from_git(*arguments, **options)
        actual, actual_objects = self.request_from_weir(*arguments, **options)
        assert actual.list_values("shallow") == expected.list_values("shallow")
        assert actual_objects == expected_objects


def add_pattern_branch(repository):
    entries = ""
    for name, patterns in PATTERN_FILES.items():
        blob = repository.get_output("hash-object", "-w", "--stdin", stdin=patterns)
        entries += f"100644 blob {blob}\t{name}\n"
    tree = repository.get_output("mktree", stdin=entries)
    commit = repository.get_output("commit-tree", "-m", "Add patterns", tree)
    repository.run("update-ref", "refs/heads/patterns", commit)


@pytest.fixture(scope="module", params=[(1, "sha1"), (2, "sha256"), (3, "sha1")], ids=str)
def servers(request, git, cluster, tmp_path_factory):
    seed, object_format = request.param
    stock = git.init(tmp_path_factory.mktemp("stock"), object_format, bare=True)
    history = generate_history(stock, seed, max_skew_seconds=300 if seed == 3 else 0)
    add_pattern_branch(stock)
    name = cluster.create_repository(object_format=object_format)
    # Several pushes, so that the index is extended and the objects lie in several segments.
    for commit in history.commits[10::20]:
        stock.run("push", "-q", cluster.get_url(name), f"{commit}:refs/heads/step-{commit}")
    stock.run("push", "-q", cluster.get_url(name), "refs/*:refs/*")
    return Servers(history, cluster.get_url(name, 1), object_format)


@pytest.fixture
def generator(request):
    return random.Random(request.node.name)


@pytest.mark.parametrize("spec", [*FILTERS, *PATH_COMBINATIONS])
def test_clone_equals_git(servers, generator, spec):
    commits = servers.history.commits
    branches = [value for name, value in servers.history.refs.items() if "/heads/" in name]
    servers.assert_same_reply(branches + branches[:1], spec)
    servers.assert_same_reply(generator.sample(commits, 2), spec, extra=["include-tag"])
    for depth in [1, 4]:
        servers.assert_same_reply(generator.sample(commits, 3), spec, extra=[f"deepen {depth}"])


@pytest.mark.parametrize("spec", FILTERS)
def test_wanted_tags_trees_and_blobs_equal_git(servers, generator, spec):
    refs = servers.history.refs
    servers.assert_same_reply([refs["refs/tags/nested"], refs["refs/tags/blob"]], spec)
    servers.assert_same_reply([refs["refs/tags/tree"]], spec)
    listing = servers.stock.get_output("ls-tree", "-r", "-t", "main").splitlines()
    for kind in ["tree", "blob"]:
        candidates = [line.split()[2] for line in listing if line.split()[1] == kind]
        servers.assert_same_reply([generator.choice(candidates)], spec)


@pytest.mark.parametrize("spec", FILTERS)
def test_fetch_with_haves_completes_the_filtered_history(servers, generator, spec):
    """Stock Git omits objects that a filtered client lacks, so its reply is not the reference."""
    commits = servers.history.commits
    wants = generator.sample(commits[-30:], 2)
    haves = generator.sample(commits, 2)
    _, old = servers.request_from_git(haves, spec)
    _, complete = servers.request_from_git(wants, spec)
    _, new = servers.request_from_weir(wants, spec, haves)
    assert set(wants) <= new <= complete
    new_commits = set(servers.stock.get_output("rev-list", *wants, "--not", *haves).split())
    assert new & set(commits) <= new_commits | set(wants)
    assert complete <= old | new


@pytest.mark.parametrize("spec", FILTERS)
def test_shallow_fetch_with_haves_completes_the_filtered_history(servers, generator, spec):
    commits = servers.history.commits
    have = generator.choice(commits[-30:])
    first, old = servers.request_from_git([have], spec, extra=["deepen 2"])
    shallow_lines = [f"shallow {commit}" for commit in first.list_values("shallow")]
    wants = [commits[-1], have]

    for deepen in [["deepen 1"], ["deepen 5"], ["deepen 2147483647"], []]:
        expected, _ = servers.request_from_git(wants, None, [have], shallow_lines + deepen)
        actual, new = servers.request_from_weir(wants, spec, [have], shallow_lines + deepen)
        for keyword in ["shallow", "unshallow"]:
            assert actual.list_values(keyword) == expected.list_values(keyword), deepen

        boundary = first.list_values("shallow") - actual.list_values("unshallow")
        boundary |= actual.list_values("shallow")
        extra = [f"shallow {commit}" for commit in boundary]
        _, complete = servers.request_from_git(wants, spec, extra=extra)
        assert complete <= old | new, deepen


@pytest.mark.parametrize("spec", [None, "blob:none", "blob:limit=1k", "tree:2"])
@pytest.mark.parametrize("depth_lines", [[], ["deepen 1"]], ids=["whole", "shallow"])
def test_thin_pack_needs_only_objects_of_the_client(
    git, servers, generator, tmp_path, spec, depth_lines
):
    commits = servers.history.commits
    for attempt in range(3):
        have, want = generator.choice(commits[-30:-10]), generator.choice(commits[-10:])
        first, old = servers.request_from_git([have], spec, extra=depth_lines)
        extra = depth_lines + [f"shallow {commit}" for commit in first.list_values("shallow")]
        _, new = servers.request_from_weir([want], spec, [have], extra)
        body = servers.encode_fetch([want], spec, [have], [*extra, "thin-pack"])

        client = git.init(tmp_path / str(attempt), servers.object_format, bare=True)
        for pack in [first.pack, request_from_weir(servers.url, body).pack]:
            client.run("index-pack", "--stdin", "--fix-thin", stdin=pack, binary=True)
        assert client.list_objects() == old | new


def test_deepen_since_and_deepen_not_equal_git(servers):
    tip = servers.history.commits[-1:]
    times = [FIRST_COMMIT_TIME + number * SECONDS_PER_COMMIT for number in [20, 45, 55]]
    lines = [f"deepen-since {time}" for time in times]
    lines += [f"deepen-not {name}" for name in ["v0", "refs/tags/v1", "light", "nested"]]
    for line in lines:
        expected, expected_objects = servers.request_from_git(tip, extra=[line])
        actual, actual_objects = servers.request_from_weir(tip, extra=[line])
        # Git also names boundary commits that it does not send, which breaks a later --unshallow.
        assert actual.list_values("shallow") == expected.list_values("shallow") & expected_objects
        assert actual_objects == expected_objects


@pytest.mark.parametrize(
    "extra",
    [
        ["deepen-since 4000000000"],
        ["deepen-not main"],
        ["deepen-not no-such-ref"],
        ["deepen 1", "deepen-not v0"],
    ],
)
def test_impossible_depth_fails_as_in_git(servers, extra):
    body = servers.encode_fetch(servers.history.commits[-1:], extra=extra)
    assert request_from_git(servers.stock, body).error
    assert request_from_weir(servers.url, body).error


@pytest.mark.parametrize(
    "arguments",
    [
        ["peel", "symrefs", "ref-prefix HEAD", "ref-prefix refs/tags/", "ref-prefix refs/heads/m"],
        ["ref-prefix refs/tags/v", "ref-prefix refs/tags/", "ref-prefix refs/tags/v1"],
        ["ref-prefix main", "ref-prefix refs/heads/main", "ref-prefix H"],
        ["ref-prefix refs/none/"],
    ],
)
def test_ls_refs_equals_git(servers, arguments):
    body = encode_command("ls-refs", arguments, servers.object_format)
    assert request_from_weir(servers.url, body) == request_from_git(servers.stock, body)
