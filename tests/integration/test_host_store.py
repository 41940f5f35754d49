"""Workspaces on one host download each object once, and never depend on the host store."""

import json
import os
import random
import shutil
import signal
import stat
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.programs import inject_faults, run_command, run_weir
from support.workspaces import Origin, Workspace

# Refs, node lists and plans are never cached.
MAX_UNCACHED_BYTES = 4000


class Host:
    """Clones `origin` with a host store, which has the defaults except for `settings`."""

    def __init__(self, origin, cache_home=None, **settings):
        self.origin = origin
        cache_home = cache_home or origin.directory / "cache"
        self.cache = cache_home / "weir" / f"v2-{os.geteuid()}"
        config = origin.directory / "gitconfig"
        lines = [f"{key} = {value}" for key, value in settings.items()]
        config.write_text("\n".join(["[weir]", *lines, ""]))
        self.env = {"GIT_CONFIG_GLOBAL": str(config), "XDG_CACHE_HOME": str(cache_home)}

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


def test_concurrent_clones_of_different_commits_download_once(origin):
    commit_random_files(origin, "src")
    commits = [origin.commit({"README": str(index)}) for index in range(4)]
    host = Host(origin)
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda commit: host.clone(commit, "--revision", commit), commits))
    assert sum(received_bytes for _, received_bytes in results) < 1.2 * 300 * 2000
    for (workspace, _), commit in zip(results, commits):
        origin.check_workspace(workspace, commit)


@pytest.mark.parametrize("size", [2000, 9 << 20], ids=["small", "large"])
def test_each_workspace_keeps_the_mode_of_its_packs(origin, size):
    origin.commit({"file": random.Random(1).randbytes(size)})
    host = Host(origin)
    config = Path(host.env["GIT_CONFIG_GLOBAL"])
    modes = {"public": 0o644, "private": 0o600, "later": 0o644}
    for index, (name, mode) in enumerate(modes.items()):
        config.write_text(f"[core]\nsharedRepository = 0{mode:o}\n")
        _, received_bytes = host.clone(name)
        assert index == 0 or received_bytes < min(size, MAX_UNCACHED_BYTES)
    for name, mode in modes.items():
        paths = (origin.directory / name / ".git/objects/pack").glob("*.pack")
        assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {mode & 0o444}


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
    for index in range(6):
        commit_random_files(origin, "src", seed=index)
        workspace, _ = host.clone(f"workspace-{index}")
        files = host.list_files()
        assert sum(path.stat().st_size for path in files if path.stat().st_nlink == 1) <= 1 << 20
        shutil.rmtree(workspace.path)
        assert not [path for path in files if path.name.startswith("tmp_")]
        (next(host.cache.rglob("packs")) / "tmp_weir_of_a_killed_command").write_bytes(b"partial")
    assert host.clone("last")[1] < 300 * 2000


def test_command_that_is_killed_while_it_fills_the_cache_harms_no_other(origin):
    commit_random_files(origin, "src", count=3)
    host = Host(origin)
    log = origin.directory / "calls.log"

    def clone_into_empty_cache(name, **faults):
        shutil.rmtree(origin.directory / "cache", ignore_errors=True)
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
    host = Host(origin, cacheDirectory=origin.directory / "cache" / "weir")
    host.clone("first")
    user_directory = host.cache
    assert stat.S_IMODE(user_directory.stat().st_mode) == 0o700
    user_directory.chmod(0o755)
    result = run_weir("clone", origin.url, origin.directory / "second", env=host.env, check=False)
    assert result.returncode == 7 and str(user_directory) in result.stderr
    # The default store is left alone instead.
    files = host.list_files()
    origin.commit({"file": "secret"})
    Host(origin).clone("third")
    assert host.list_files() == files


def test_stock_git_reads_from_the_store_with_no_network(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    commit_random_files(origin, "src")
    origin.commit({"art/large": random.Random(2).randbytes(9 << 20)})
    host = Host(origin)
    sparse, _ = host.clone("sparse", "--sparse-file", origin.write_sparse_file("src"))
    narrow, _ = host.clone("narrow", "--sparse-file", origin.write_sparse_file("art"))
    cluster.stop()
    for workspace in (sparse, narrow):
        workspace.run("sparse-checkout", "disable", env=host.env)
        origin.check_workspace(workspace, "main")


def count_stored_bytes(host, *workspaces):
    """Counts each hard-linked file once."""
    directories = [host.cache, *(workspace.path / ".git" / "objects" for workspace in workspaces)]
    paths = [path for directory in directories for path in directory.rglob("*") if path.is_file()]
    return sum({path.lstat().st_ino: path.lstat().st_size for path in paths}.values())


def make_versions(size, count):
    """Each version rewrites 1% of the one before."""
    generator = random.Random(3)
    content = bytearray(generator.randbytes(size))
    for _ in range(count):
        yield bytes(content)
        start, edit = generator.randrange(size * 9 // 10), generator.randbytes(size // 100)
        content[slice(start, start + len(edit))] = edit


def test_workspaces_store_their_content_once(origin):
    commit_random_files(origin, "src", count=1000)
    origin.commit({"art/large": random.Random(2).randbytes(9 << 20)})
    host = Host(origin)
    workspaces = [host.clone(f"workspace-{index}")[0] for index in range(4)]
    assert count_stored_bytes(host, *workspaces) < 1.05 * count_stored_bytes(host, workspaces[0])


def test_versions_of_a_large_file_share_their_chunks(origin):
    size, host, workspaces, commits = 48 << 20, Host(origin), [], []
    for content in make_versions(size, 4):
        commits.append(origin.commit({"art": content}))
        workspaces = workspaces or [host.clone(name)[0] for name in ("first", "second")]
        for workspace in workspaces:
            workspace.run_weir("sync", env=host.env)
    assert count_stored_bytes(host, *workspaces) < 1.15 * size
    for commit in commits:
        result = workspaces[0].get_json("sync", commit, env=host.env)
        assert result["transfer"]["received_bytes"] < MAX_UNCACHED_BYTES
        origin.check_workspace(workspaces[0], commit)
    workspaces[1].check_integrity()


def test_author_keeps_only_the_current_and_the_unpushed_versions(origin):
    origin.commit({"README": ""})
    size, host = 9 << 20, Host(origin)
    author, _ = host.clone("author")
    for index, content in enumerate(make_versions(size, 5)):
        (author.path / "art").write_bytes(content)
        author.run_weir("add", "art", env=host.env)
        author.run("commit", "-m", "Repaint")
        if index < 3:
            author.run_weir("push", env=host.env)
    author.run_weir("sync", env=host.env)
    assert 2 * size <= count_stored_bytes(host, author) < 3.1 * size
    author.run_weir("push", env=host.env)
    assert count_stored_bytes(host, author) < 1.1 * size
    author.check_integrity()


def test_hydrated_version_stays_until_it_is_evicted(origin):
    host = Host(origin)
    versions = [random.Random(seed).randbytes(9 << 20) for seed in range(2)]
    first_commit = origin.commit({"art": versions[0]})
    workspace, _ = host.clone("workspace")
    workspace.run_weir("hydrate", first_commit, env=host.env)
    origin.commit({"art": versions[1]})
    workspace.run_weir("sync", env=host.env)
    shutil.rmtree(host.cache)
    assert count_stored_bytes(host, workspace) > 18 << 20
    workspace.run_weir("evict", env=host.env)
    assert count_stored_bytes(host, workspace) < 10 << 20


@pytest.mark.parametrize("suffix", [".pack", ".idx", ".ranges", ".manifest"])
def test_damaged_large_file_is_replaced(origin, suffix):
    versions = make_versions(9 << 20, 2)
    first_commit = origin.commit({"art": next(versions)})
    host = Host(origin)
    shutil.rmtree(host.clone("first")[0].path)
    [path] = host.cache.glob(f"*/blobs/*{suffix}")
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.unlink()
    path.write_bytes(data)
    origin.commit({"art": next(versions)})
    origin.check_workspace(host.clone("second")[0], "main")
    origin.check_workspace(host.clone("third", "--revision", first_commit)[0], first_commit)


@pytest.mark.parametrize("options", [[], ["--force"]], ids=["plain", "forced"])
@pytest.mark.parametrize("size", [2000, 9 << 20], ids=["small", "large"])
def test_damaged_pack_that_the_workspace_shares_is_fetched_again(origin, size, options):
    generator = random.Random(1)
    files = {f"art/{index}": generator.randbytes(size) for index in range(2)}
    old_commit = origin.commit(files)
    host = Host(origin)
    workspace, _ = host.clone("first")
    workspace.run_weir("hydrate", env=host.env)
    origin.commit(dict.fromkeys(files) | {"art/0": "replaced"})
    workspace.run_weir("sync", env=host.env)
    paths = [path for path in host.cache.rglob("*.pack") if path.stat().st_size > size]
    assert paths and all(path.stat().st_nlink == 2 for path in paths)
    for path in paths:
        path.chmod(0o644)
        with path.open("r+b") as file:
            file.seek(size // 2)
            file.write(b"DAMAGE")
    result = workspace.run_weir("sync", *options, old_commit, env=host.env)
    assert "fetching it again" in result.stderr
    origin.check_workspace(workspace, old_commit)
    workspace.check_integrity()
    origin.check_workspace(host.clone("second", "--revision", old_commit)[0], old_commit)


@pytest.mark.parametrize("size", [20_000, 9 << 20], ids=["small", "large"])
def test_forced_sync_needs_no_damaged_delta_base(origin, size):
    versions = make_versions(size, 2)
    origin.commit({"art": next(versions)})
    host = Host(origin)
    workspace, _ = host.clone("first")
    [path] = [path for path in workspace.path.rglob("*.pack") if path.stat().st_size > size]
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.seek(size // 2)
        file.write(b"DAMAGE")
    (workspace.path / "art").write_text("edited")
    origin.commit({"art": next(versions)})
    workspace.run_weir("sync", "--force", "main", env=host.env)
    origin.check_workspace(workspace, "main")


def test_store_on_another_file_system_copies_nothing(origin):
    commit_random_files(origin, "src")
    origin.commit({"art/large": random.Random(2).randbytes(9 << 20)})
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        host = Host(origin, cache_home=Path(directory))
        first, _ = host.clone("first")
        second, received_bytes = host.clone("second")
        assert received_bytes < MAX_UNCACHED_BYTES
        assert count_stored_bytes(host) < 100_000
        assert count_stored_bytes(host, first, second) < 1.1 * count_stored_bytes(host, first)
        shutil.rmtree(first.path)
        origin.check_workspace(host.clone("third")[0], "main")


@pytest.fixture
def xfs_directory(tmp_path):
    if os.geteuid() != 0 or run_command(["losetup", "--find"], check=False).returncode != 0:
        pytest.skip("mounting an image needs root and a loop device")
    image, directory = tmp_path / "image", tmp_path / "xfs"
    directory.mkdir()
    run_command(["mkfs.xfs", "-q", "-d", f"file,name={image},size=512m"])
    run_command(["mount", "-o", "loop", image, directory])
    yield directory
    run_command(["umount", directory])
    image.unlink()


def test_working_files_share_blocks_and_stay_independent(origin, xfs_directory):
    size = 24 << 20
    versions = make_versions(size, 2)
    origin.commit({"art": next(versions)})
    host = Host(origin, cache_home=xfs_directory / "cache")
    first, _ = host.clone("xfs/first")
    used_bytes = shutil.disk_usage(xfs_directory).used
    second, _ = host.clone("xfs/second")
    assert shutil.disk_usage(xfs_directory).used - used_bytes < size / 4
    with open(first.path / "art", "r+b") as file:
        file.write(b"edit")
    origin.check_workspace(second, "main")
    origin.commit({"art": next(versions)[:-5]})
    second.run_weir("sync", env=host.env)
    origin.check_workspace(second, "main")
