"""Workspaces on one host download each object once, and never depend on the cache."""

import json
import random
import shutil
import signal
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.programs import inject_faults, run_weir
from support.workspaces import Origin, Workspace

# Refs, node lists and plans are never cached.
MAX_UNCACHED_BYTES = 4000


class Host:
    """Clones `origin` with a cache."""

    def __init__(self, origin, **settings):
        self.origin = origin
        self.cache = origin.directory / "cache"
        config = origin.directory / "gitconfig"
        settings = {"cacheDirectory": self.cache, **settings}
        lines = [f"{key} = {value}" for key, value in settings.items()]
        config.write_text("\n".join(["[weir]", *lines, ""]))
        self.env = {"GIT_CONFIG_GLOBAL": str(config)}

    def clone(self, name, *options):
        """Returns the workspace and the number of bytes that it received."""
        path = self.origin.directory / name
        result = run_weir("--json", "clone", self.origin.url, path, *options, env=self.env)
        workspace = Workspace(self.origin.git, path)
        workspace.check_integrity()
        return workspace, json.loads(result.stdout)["transfer"]["received_bytes"]

    def list_files(self):
        return [path for path in self.cache.rglob("*") if path.is_file()]


def commit_random_files(origin, directory, seed=1, count=300):
    generator = random.Random(seed)
    files = {f"{directory}/{index}": generator.randbytes(2000) for index in range(count)}
    return origin.commit(files)


def test_second_workspace_downloads_no_object(origin):
    commit_random_files(origin, "src")
    origin.commit({"art/large": random.Random(2).randbytes(9 << 20), "src/copy": "", "empty": ""})
    host = Host(origin)
    first, first_bytes = host.clone("first")
    second, second_bytes = host.clone("second")
    assert first_bytes > 9 << 20 and second_bytes < MAX_UNCACHED_BYTES
    origin.check_workspace(second, "main")

    # These arrive as deltas, and are stored as deltas.
    names = [f"src/{index}" for index in range(300)]
    edits = {name: (first.path / name).read_bytes() + b"!" for name in names}
    origin.commit(edits)
    first.run_weir("sync", env=host.env)
    assert second.get_json("sync", env=host.env)["transfer"]["received_bytes"] < MAX_UNCACHED_BYTES
    shutil.rmtree(host.cache)
    shutil.rmtree(first.path)
    origin.check_workspace(second, "main")
    second.check_integrity()


def test_wider_profile_downloads_only_the_difference(origin):
    commit_random_files(origin, "src")
    commit_random_files(origin, "art", seed=2, count=10)
    host = Host(origin)
    host.clone("narrow", "--sparse-file", origin.write_sparse_file("src"))
    wide, received_bytes = host.clone("wide")
    assert 10 * 2000 < received_bytes < 15 * 2000
    origin.check_workspace(wide, "main")


def test_concurrent_clones_download_once(origin):
    commit_random_files(origin, "src")
    host = Host(origin)
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(host.clone, "abcd"))
    assert sum(received_bytes for _, received_bytes in results) < 1.2 * 300 * 2000
    for workspace, _ in results:
        origin.check_workspace(workspace, "main")


@pytest.mark.parametrize("suffix", [".pack", ".idx", ""])
@pytest.mark.parametrize("damage", ["flip", "truncate", "remove"])
def test_damaged_file_is_replaced(origin, suffix, damage):
    commit_random_files(origin, "src")
    host = Host(origin)
    shutil.rmtree(host.clone("first")[0].path)
    paths = [path for path in host.list_files() if path.suffix == suffix and path.stat().st_size]
    assert paths
    for path in paths:
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.unlink()
        if damage != "remove":
            path.write_bytes(data if damage == "flip" else data[: len(data) // 2])
    origin.check_workspace(host.clone("second")[0], "main")
    host.clone("third")
    assert host.clone("fourth")[1] < MAX_UNCACHED_BYTES


def test_size_stays_bounded_and_stale_files_are_removed(origin):
    host = Host(origin, cacheSize="1m")
    for index in range(4):
        commit_random_files(origin, "src", seed=index)
        host.clone(f"workspace-{index}")
        files = host.list_files()
        assert sum(path.stat().st_size for path in files) <= 1 << 20
        assert not [path for path in files if path.name.startswith("tmp_")]
        (next(host.cache.rglob("pack")) / "tmp_weir_of_a_killed_command").write_bytes(b"partial")
    assert host.clone("last")[1] < 300 * 2000


def test_command_that_is_killed_while_it_fills_the_cache_harms_no_other(origin):
    commit_random_files(origin, "src", count=3)
    host = Host(origin)
    log = origin.directory / "calls.log"

    def clone_into_empty_cache(name, **faults):
        shutil.rmtree(host.cache, ignore_errors=True)
        env = host.env | inject_faults(**faults)
        return run_weir("clone", origin.url, origin.directory / name, env=env, check=False)

    clone_into_empty_cache("recorded", WEIR_FAULT_LOG=log)
    calls = [call for call in log.read_text().splitlines() if not call.startswith("rename-from")]
    points = [index for index, call in enumerate(calls) if str(host.cache) in call]
    assert points
    for point in points:
        result = clone_into_empty_cache(f"killed-{point}", WEIR_KILL_AT=point)
        assert result.returncode == -signal.SIGKILL
        assert host.clone(f"next-{point}")[0].get_git_status() == []


def test_repositories_share_nothing(git, cluster, origin, tmp_path):
    origin.commit({"secret": "secret"})
    host = Host(origin)
    host.clone("first")
    other = Origin(git, tmp_path / "other", cluster.get_url(cluster.create_repository()))
    other.commit({"public": "public"})
    blob = origin.source.resolve_revision("main:secret")
    result = other.clone(env=host.env).run_weir("cat", blob, env=host.env, check=False)
    assert result.returncode == 4


def test_directory_is_private(origin):
    origin.commit({"file": "content"})
    host = Host(origin)
    host.clone("first")
    [user_directory] = host.cache.iterdir()
    assert stat.S_IMODE(user_directory.stat().st_mode) == 0o700
    user_directory.chmod(0o755)
    result = run_weir("clone", origin.url, origin.directory / "second", env=host.env, check=False)
    assert result.returncode == 7 and str(user_directory) in result.stderr


def test_stock_git_reads_from_the_cache(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    commit_random_files(origin, "src")
    host = Host(origin)
    sparse, _ = host.clone("sparse", "--sparse-file", origin.write_sparse_file())
    host.clone("full")
    before = cluster.nodes[0].get_metric("weir_repository_sent_bytes_total")
    sparse.run("sparse-checkout", "disable", env=host.env)
    origin.check_workspace(sparse, "main")
    assert cluster.nodes[0].get_metric("weir_repository_sent_bytes_total") - before < 100 * 2000
