"""Checkouts that build files from deltas, or write them while their blobs arrive."""

import collections
import contextlib
import functools
import os
import random
import select
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.fault_points import EXIT_CODES, list_temporary_files, record_calls, try_fault_points
from support.metering_proxy import MeteringProxy, ScriptedProxy
from support.programs import inject_faults
from support.workspaces import Origin, Workspace, make_link, read_working_tree

WITHOUT_BLOBS = {
    "GIT_CONFIG_COUNT": "1",
    "GIT_CONFIG_KEY_0": "weir.keepBlobs",
    "GIT_CONFIG_VALUE_0": "false",
}


def generate_versions(seed, version_count):
    """Each version inserts, replaces or removes a few lines of the last."""
    generator = random.Random(seed)
    lines = [f"{generator.random()}\n" for _ in range(generator.randint(300, 1500))]
    for _ in range(version_count):
        start = generator.randrange(len(lines))
        end = start + generator.randint(0, 3)
        lines[start:end] = ["edited\n"] * generator.randint(1, 2)
        yield "".join(lines)


def commit_versions(origin, file_count, version_count=3):
    histories = [list(generate_versions(seed, version_count)) for seed in range(file_count)]
    commits = []
    for version in range(version_count):
        files = {f"{seed % 7}/{seed}": texts[version] for seed, texts in enumerate(histories)}
        files |= {".gitattributes": "1/* eol=crlf\n2/* lockable\n", "copy": files["0/0"]}
        commits.append(origin.commit(files | {"link": make_link(str(version))}))
    return commits


@pytest.mark.parametrize("file_count", [10, 300])
@pytest.mark.parametrize("env", [{}, WITHOUT_BLOBS], ids=["kept", "not-kept"])
def test_deltas_against_checked_out_files(origin, tmp_path, file_count, env):
    commits = commit_versions(origin, file_count)
    workspace = origin.clone("--revision", commits[0], env=env)
    os.link(workspace.path / "3/3", tmp_path / "link")
    os.utime(workspace.path / "4/4")
    for commit in commits[1:]:
        result = workspace.get_json("sync", commit, env=env)
        size = sum(len(content) for _, content in read_working_tree(workspace.path).values())
        assert result["transfer"]["received_bytes"] < size / 4
        workspace.run_weir("verify", "--clean")
    assert (workspace.resolve_revision("HEAD:3/3") in workspace.list_objects()) == (not env)
    origin.check_workspace(workspace, "main")
    workspace.check_integrity()


def test_network_failure_without_a_second_copy_changes_no_file(origin, cluster):
    generator = random.Random(2)
    commits = [
        origin.commit({f"{i % 7}/{i}": generator.randbytes(20_000) for i in range(200)})
        for _ in range(2)
    ]
    workspace = origin.clone("--revision", commits[0], env=WITHOUT_BLOBS)
    old_files = read_working_tree(workspace.path)
    with MeteringProxy(cluster, max_bytes=3_000_000) as proxy:
        env = WITHOUT_BLOBS | {"http_proxy": proxy.url}
        result = workspace.run_weir("sync", "main", env=env, check=False)
    assert "the proxy refuses" in result.stderr and "incomplete" not in result.stderr
    assert read_working_tree(workspace.path) == old_files
    assert workspace.get_git_status() == []


def test_altered_bases_are_replaced_before_any_file_changes(origin, cluster):
    commits = commit_versions(origin, 300, version_count=2)
    workspace = origin.clone("--revision", commits[0], env=WITHOUT_BLOBS)
    edited, unedited = workspace.path / "3/3", workspace.path / "0/0"
    edited.write_bytes(edited.read_bytes().swapcase()[::-1])
    (workspace.path / "4/4").unlink()
    contents = {unedited.read_bytes()}

    def answer(request, forward):
        contents.add(unedited.read_bytes())
        # A job edits another file once the checkout has compared the files with the index.
        if "-plan" in request.path and "history" not in request.path:
            (workspace.path / "5/5").write_text("edited during the download")
        return forward()

    workspace.run("fetch", "-q", "origin", "main")
    with ScriptedProxy(cluster, answer) as proxy:
        workspace.run_weir("sync", "--force", "main", env=WITHOUT_BLOBS | {"http_proxy": proxy.url})
    assert len(contents) == 1 and unedited.read_bytes() not in contents
    origin.check_workspace(workspace, "main")


def test_workspaces_without_a_second_copy_share_one_download(origin, tmp_path):
    generator = random.Random(3)
    commits = [
        origin.commit(
            {f"{i % 7}/{i}": generator.randbytes(20_000) for i in range(200)}
            | {"large": generator.randbytes(9 << 20)}
        )
        for _ in range(2)
    ]
    env = WITHOUT_BLOBS | {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    workspaces = [origin.clone("--revision", commits[0], name=name, env=env) for name in "abc"]

    def sync(workspace):
        result = workspace.get_json("sync", "main", env=env)
        assert read_working_tree(workspace.path) == origin.read_git_checkout("main")
        return result["transfer"]["received_bytes"]

    assert sync(workspaces[0]) > 13_000_000
    assert sync(workspaces[1]) < 1_000_000
    for piece in (tmp_path / "cache").glob("**/responses/*"):
        piece.write_bytes(piece.read_bytes()[:-100] + bytes(100))
    assert sync(workspaces[2]) > 12_000_000


def test_concurrent_syncs_download_once_and_leave_a_bounded_store(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)  # A hedge to a second node would repeat a slow piece.
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    generator = random.Random(4)
    commits = [
        origin.commit(
            {f"{i % 7}/{i}": generator.randbytes(100_000) for i in range(200)}
            | {"large": generator.randbytes(24 << 20)}
        )
        for _ in range(2)
    ]
    env = WITHOUT_BLOBS | {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    workspaces = [origin.clone("--revision", commits[0], name=name, env=env) for name in "abc"]
    plan_barrier = threading.Barrier(len(workspaces), timeout=120)

    def answer(request, forward):
        if request.path.endswith("/bundle-plan"):
            plan_barrier.wait()
        return forward()

    for workspace in workspaces:
        workspace.run("fetch", "-q", "origin", "main")
    with ScriptedProxy(cluster, answer) as proxy, ThreadPoolExecutor() as pool:
        env |= {"http_proxy": proxy.url}
        results = list(pool.map(lambda w: w.get_json("sync", "main", env=env), workspaces))
    content_bytes = 200 * 100_000 + (24 << 20)
    assert sum(result["transfer"]["received_bytes"] for result in results) < 1.1 * content_bytes
    for workspace in workspaces:
        assert read_working_tree(workspace.path) == origin.read_git_checkout("main")
    piece_sizes = [piece.stat().st_size for piece in (tmp_path / "cache").glob("**/responses/*")]
    assert 16 << 20 < sum(piece_sizes) <= 32 << 20


def wait_for_disconnection(connection, timeout_seconds):
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(1000 * timeout_seconds))


class SilentPieceScript:
    """Never answers the first request for a piece, and records who requests each piece."""

    def __init__(self, client_count):
        self.clients_by_piece = collections.defaultdict(set)
        self.hedge_nodes = set()  # Those that got the request while its first copy was open.
        self.silent_node = self._silent_piece = self._silent_connection = None
        self._plan_barrier = threading.Barrier(client_count, timeout=120)
        self._planned_clients = set()
        self._lock = threading.Lock()

    def answer_request(self, client_index, request, forward):
        target = urllib.parse.urlsplit(request.path)
        if target.path.endswith("/bundle-plan") and client_index not in self._planned_clients:
            self._planned_clients.add(client_index)
            self._plan_barrier.wait()
        if "/bundle-piece/" not in target.path:
            return forward()
        with self._lock:
            self.clients_by_piece[target.path].add(client_index)
            is_first = self._silent_piece is None
            if is_first:
                self.silent_node, self._silent_piece = target.netloc, target.path
                self._silent_connection = request.connection
            elif target.path == self._silent_piece and self._is_first_copy_open():
                self.hedge_nodes.add(target.netloc)
        if is_first:
            wait_for_disconnection(request.connection, 120)
            with self._lock:
                self._silent_connection = None
            return 503, b"the client has cancelled the request"
        return forward()

    def _is_first_copy_open(self):
        return self._silent_connection and not wait_for_disconnection(self._silent_connection, 0)


def test_concurrent_syncs_share_the_answer_to_a_hedged_request(cluster, origin, tmp_path):
    generator = random.Random(5)
    commits = [
        origin.commit({f"{i % 7}/{i}": generator.randbytes(40_000) for i in range(200)})
        for _ in range(2)
    ]
    env = WITHOUT_BLOBS | {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    workspaces = [origin.clone("--revision", commits[0], name=name, env=env) for name in "abc"]
    for workspace in workspaces:
        workspace.run("fetch", "-q", "origin", "main")
    script = SilentPieceScript(len(workspaces))

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        syncs = []
        for index, workspace in enumerate(workspaces):
            answer = functools.partial(script.answer_request, index)
            proxy = stack.enter_context(ScriptedProxy(cluster, answer))
            proxy_env = env | {"http_proxy": proxy.url}
            syncs.append(pool.submit(workspace.get_json, "sync", "main", env=proxy_env))

    for workspace, sync in zip(workspaces, syncs):
        sync.result()
        assert read_working_tree(workspace.path) == origin.read_git_checkout("main")
    assert script.hedge_nodes and script.silent_node not in script.hedge_nodes
    assert {len(clients) for clients in script.clients_by_piece.values()} == {1}


@pytest.mark.parametrize("is_touched", [False, True])
def test_forced_sync_applies_deltas_to_uncached_files(origin, is_touched):
    commits = commit_versions(origin, 300, version_count=2)
    workspace = origin.clone("--revision", commits[0], env=WITHOUT_BLOBS)
    paths = list(workspace.path.glob("[0-6]/*"))
    for path in paths if is_touched else []:
        os.utime(path, (1, 1))
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    (workspace.path / "3/3").chmod(0)
    result = workspace.get_json("sync", "--force", "main", env=WITHOUT_BLOBS)
    assert result["transfer"]["received_bytes"] < sum(path.stat().st_size for path in paths) / 4
    origin.check_workspace(workspace, "main")


@pytest.mark.parametrize("keeps_blobs", [False, True])
def test_sync_overwrites_long_uncached_files_in_place(origin, keeps_blobs):
    generator = random.Random(1)
    sizes = {"edited": 300_001, "grown": 1 << 20, "shrunk": 2_500_000, "replaced": 700_000}
    old = {name: generator.randbytes(size) for name, size in sizes.items()}
    base = origin.commit(old)
    origin.commit(
        {
            "edited": old["edited"][:9000] + b"edit" + old["edited"][9004:],
            "grown": b"start" + old["grown"] + generator.randbytes(10_000),
            "shrunk": old["shrunk"][:5000] + old["shrunk"][400_000:],
            "replaced": generator.randbytes(4096 * 100),
        }
    )
    environment = {} if keeps_blobs else WITHOUT_BLOBS
    workspace = origin.clone("--revision", base, env=environment)
    inodes = {name: (workspace.path / name).stat().st_ino for name in old}
    for name in old:
        with (workspace.path / name).open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    workspace.run_weir("sync", "main", env=environment)
    assert {name: (workspace.path / name).stat().st_ino for name in old} == inodes
    origin.check_workspace(workspace, "main")


def test_large_and_repeated_blobs_without_a_second_copy(origin):
    large, text = random.Random(1).randbytes(9 << 20), b"line\n" * (2 << 20)
    files = {".gitattributes": "*.txt eol=crlf\n", "a.txt": text, "b": large, "c": large}
    origin.commit(files | {"single": large[1:]})
    workspace = origin.clone(env=WITHOUT_BLOBS)
    assert workspace.resolve_revision("HEAD:single") not in workspace.list_objects()
    origin.check_workspace(workspace, "main")


@pytest.mark.parametrize("fault", EXIT_CODES)
def test_interrupted_sync_without_a_second_copy(origin, fault):
    commits = commit_versions(origin, 40, version_count=2)
    workspace = origin.clone("--revision", commits[0], env=WITHOUT_BLOBS)
    workspace.run("config", "weir.keepBlobs", "false")
    expected = origin.read_git_checkout("main")

    def check(directory, point):
        copy = Workspace(origin.git, directory)
        assert "kept" not in copy.run_weir("sync", "main").stderr
        assert read_working_tree(directory) == expected
        copy.run_weir("verify", "--clean")
        assert list_temporary_files(copy) == []

    try_fault_points(workspace.path, ["sync", "main"], fault, check)


@pytest.mark.parametrize("destination", ["clone", "."])
def test_killed_clone_that_streams_is_resumed(origin, tmp_path, destination):
    origin.commit({f"{index % 30}/{index}": str(index % 900) for index in range(1200)})
    expected = origin.read_git_checkout("main")
    arguments = ["clone", origin.url, destination]
    for name in ("recorded", "killed"):
        (tmp_path / name).mkdir()
    calls = record_calls(arguments, tmp_path / "recorded")
    env = inject_faults(WEIR_KILL_AT=len(calls) // 2)
    parent = Workspace(origin.git, tmp_path / "killed")
    assert parent.run_weir(*arguments, env=env, check=False).returncode < 0
    parent.run_weir(*arguments)
    workspace = Workspace(origin.git, parent.path / destination)
    assert read_working_tree(workspace.path) == expected
    workspace.check_integrity()


def test_killed_clone_is_resumed_after_a_force_push(origin, tmp_path):
    first = origin.commit({f"{index % 30}/{index}": str(index) for index in range(1200)})
    origin.commit({"dropped": "content"}, branch="topic", parent=first)
    arguments = ["clone", "--branch", "topic", origin.url, "."]
    for name in ("recorded", "killed"):
        (tmp_path / name).mkdir()
    calls = record_calls(arguments, tmp_path / "recorded")
    workspace = Workspace(origin.git, tmp_path / "killed")
    env = inject_faults(WEIR_KILL_AT=len(calls) // 2)
    assert workspace.run_weir(*arguments, env=env, check=False).returncode < 0
    origin.commit({"rewritten": "content"}, branch="topic", parent=first)
    workspace.run_weir(*arguments)
    origin.check_workspace(workspace, "topic")
