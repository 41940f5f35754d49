"""What a mount downloads before it is read, and what it takes from earlier blob groups."""

import contextlib
import os
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from support import wait_until
from support.metering_proxy import DelayingProxy
from support.mounts import MeteredOrigin, get_git_directory, list_stored_blobs, read_blob_groups
from support.programs import run_command, run_weir
from support.workspaces import read_working_tree

pytestmark = pytest.mark.usefixtures("daemon")
FILE_BYTES = 50_000


def make_content(seed):
    """Incompressible content appears verbatim in its blob group."""
    return random.Random(seed).randbytes(FILE_BYTES)


def count_blob_groups(cache, content):
    return sum(content[:100] in group for group in read_blob_groups(cache))


@pytest.fixture
def metered(git, start_cluster, tmp_path):
    return MeteredOrigin(git, tmp_path, start_cluster(voters=1))


def test_unchanged_files_of_a_directory_are_not_downloaded_again(metered):
    files = {f"dir/file{index:02}": make_content(index) for index in range(30)}
    metered.commit(files)
    workspace = metered.mount("first")
    metered.check_workspace(workspace, "main")

    # Each new file moves the boundary between the directory's two groups, so both are new.
    for sync_count in range(1, 4):
        content = make_content(f"added {sync_count}")
        metered.commit({f"dir/added{sync_count}": content})
        workspace.run_weir("sync", env=metered.env)
        wait_until(lambda: count_blob_groups(metered.cache, content), "the prefetch")
    # A second workspace has nothing in the kernel's cache.
    metered.check_workspace(metered.mount("other"), "main")
    assert len(files) * FILE_BYTES < metered.get_sent_bytes() < (len(files) + 4) * FILE_BYTES
    assert count_blob_groups(metered.cache, files["dir/file00"]) == 1


def test_changed_files_arrive_as_deltas_that_any_workspace_can_read(metered):
    files = {f"dir/file{index}": make_content(index) for index in range(10)}
    metered.commit(files)
    workspace = metered.mount("first")
    metered.check_workspace(workspace, "main")
    whole_versions = []
    for version in range(1, 10):
        metered.commit({path: content + b"!" * version for path, content in files.items()})
        start_bytes = metered.get_sent_bytes()
        workspace.run_weir("sync", env=metered.env)
        metered.check_workspace(workspace, "main")
        if metered.get_sent_bytes() - start_bytes > FILE_BYTES:
            whole_versions.append(version)
    assert whole_versions == [7]  # A chain has at most six deltas.

    start_bytes = metered.get_sent_bytes()
    real = metered.clone(name="real", env=metered.env)
    metered.check_workspace(metered.mount("second"), "main")
    assert metered.get_sent_bytes() - start_bytes < FILE_BYTES
    shutil.rmtree(metered.cache)
    metered.check_workspace(real, "main")
    real.check_integrity()


def test_base_of_a_delta_may_be_what_another_mount_has_read(metered):
    files = {f"dir/file{index}": make_content(index) for index in range(10)}
    metered.commit(files)
    first = metered.mount("first")
    metered.check_workspace(first, "main")
    run_weir("unmount", first.path)
    metered.commit({path: content + b"!" for path, content in files.items()})
    start_bytes = metered.get_sent_bytes()
    metered.check_workspace(metered.mount("second"), "main")
    assert metered.get_sent_bytes() - start_bytes < FILE_BYTES


@pytest.mark.parametrize("size", [20_000, 40 << 20], ids=["small", "large"])
def test_mounts_wait_for_a_clone_that_downloads_their_files(metered, size):
    count = max(1, (16 << 20) // size)
    generator = random.Random(0)
    paths = [f"dir{index % 80}/{index}" for index in range(count)]
    metered.commit({path: generator.randbytes(size) for path in paths})
    mounts = [metered.mount(f"mount{index}") for index in range(2)]
    reads = []

    def start_reads():
        reads.extend(pool.submit(read_working_tree, mount.path) for mount in mounts)
        wait(reads, timeout=1)

    endpoint = "/chunks" if count == 1 else "/bundle-piece"
    proxy = DelayingProxy(metered.cluster, endpoint, start_reads)
    with ThreadPoolExecutor() as pool, proxy:
        real = metered.clone(name="real", env=metered.env | {"http_proxy": proxy.url})
        assert [read.result() for read in reads] == [read_working_tree(real.path)] * 2
    assert metered.get_sent_bytes() < 1.1 * count * size


def test_a_few_reads_do_not_wait_for_a_clone(metered):
    files = {f"dir{index}/file": str(index) for index in range(2000)}
    metered.commit(files)
    mount = metered.mount("mount")
    texts = []

    def read_file():
        texts.append(run_command(["timeout", "15", "cat", mount.path / "dir7/file"]).stdout)

    with DelayingProxy(metered.cluster, "/bundle-plan", read_file) as proxy:
        metered.clone(name="real", env=metered.env | {"http_proxy": proxy.url})
    assert texts == ["7"]


def test_clone_requests_only_the_files_that_a_mount_has_not_read(metered):
    files = {f"dir{index % 10}/{index}": make_content(index)[:5000] for index in range(400)}
    metered.commit(files)
    metered.config_path.write_text("[weir]\nprefetchLimit = 0\n")
    mount = metered.mount("mount")
    for path in list(files)[:120]:
        assert (mount.path / path).read_bytes() == files[path]
    metered.check_workspace(metered.clone(name="real", env=metered.env), "main")
    assert metered.get_sent_bytes() < 1.1 * len(files) * 5000


def test_concurrent_mounts_of_different_commits_download_once(metered):
    files = {f"dir{index % 8}/file{index}": make_content(index) for index in range(80)}
    metered.commit(files)
    commits = [
        metered.commit({f"dir{index}/version": f"{index} {version}" for index in range(8)})
        for version in range(4)
    ]
    workspaces = [metered.mount(commit, "--revision", commit) for commit in commits]
    with ThreadPoolExecutor() as pool:
        list(pool.map(metered.check_workspace, workspaces, commits))
    assert metered.get_sent_bytes() < 1.1 * len(files) * FILE_BYTES


@pytest.mark.parametrize("pattern", ["bundle-index-*", "bundles/*"])
@pytest.mark.parametrize("damage", ["overwrite", "truncate", "remove"])
def test_damaged_blob_groups_and_indexes_cost_only_downloads(metered, pattern, damage):
    files = {f"dir/file{index}": make_content(index) for index in range(5)}
    metered.commit(files)
    workspace = metered.mount("first")
    metered.check_workspace(workspace, "main")
    paths = list(metered.cache.glob(f"weir/*/*/{pattern}"))
    assert paths
    metered.commit({"dir/file0": files["dir/file0"] + b"a delta whose base is damaged"})
    workspace.run_weir("sync", env=metered.env)
    metered.check_workspace(workspace, "main")
    for path in paths:
        size = path.stat().st_size
        if damage == "overwrite":
            path.write_bytes(random.Random(0).randbytes(size))
        elif damage == "truncate":
            os.truncate(path, size // 3)
        else:
            path.unlink()
    real = metered.clone(name="real", env=metered.env)
    metered.check_workspace(real, "main")
    real.check_integrity()
    [packs] = metered.cache.glob("weir/*/*/packs")
    shutil.rmtree(packs)
    metered.check_workspace(metered.mount("second"), "main")


@pytest.mark.parametrize("cache_size", ["0", "4m"])
def test_small_store_does_not_download_a_directory_for_each_file(metered, cache_size):
    # They exceed the mount's memory too, and consecutive reads are in different directories.
    files = {f"dir{index % 70}/file{index}": make_content(index) for index in range(70 * 20)}
    metered.commit(files)
    metered.config_path.write_text(f"[weir]\ncacheSize = {cache_size}\n")
    workspace = metered.mount("workspace")
    for path, content in files.items():
        assert (workspace.path / path).read_bytes() == content
    # One prefetch and one miss for each group, and then single files.
    assert metered.get_sent_bytes() < 3.1 * len(files) * FILE_BYTES
    assert sum(map(len, read_blob_groups(metered.cache))) < 6 << 20
    assert list_stored_blobs(workspace) == set()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
def test_store_on_a_full_file_system_makes_room_for_new_content(metered, daemon):
    files = {f"dir{index}/file": make_content(index) for index in range(60)}
    metered.commit(files)
    metered.config_path.write_text("[weir]\ncacheSize = 1g\nprefetchLimit = 0\n")
    metered.cache.mkdir()
    run_command(["mount", "-t", "tmpfs", "-o", "size=2m", "none", metered.cache])
    try:
        workspace = metered.mount("workspace")
        for path, content in files.items():
            assert (workspace.path / path).read_bytes() == content
        assert metered.get_sent_bytes() < 1.1 * len(files) * FILE_BYTES
        assert count_blob_groups(metered.cache, files["dir0/file"]) == 0
    finally:
        daemon.stop()
        run_command(["umount", "--lazy", metered.cache])


@pytest.mark.parametrize("is_hydrated", [True, False])
def test_large_files_that_are_read_in_turn_are_loaded_once(metered, daemon, is_hydrated):
    files = {f"large{index}": random.Random(index).randbytes(8 << 20) for index in range(12)}
    metered.commit(files)
    metered.config_path.write_text("[weir]\ncacheSize = 0\n")
    workspace = metered.mount("workspace")
    if is_hydrated:
        workspace.run_weir("hydrate", env=metered.env)
    block_size = 128 << 10
    with contextlib.ExitStack() as stack:
        inputs = [stack.enter_context(open(workspace.path / path, "rb")) for path in files]
        for offset in range(0, 8 << 20, block_size):
            for file, content in zip(inputs, files.values()):
                assert file.read(block_size) == memoryview(content)[offset:][:block_size]
    total_bytes = len(files) << 23
    assert metered.get_sent_bytes() < 1.2 * total_bytes
    [pid] = daemon.list_mount_pids()
    written_bytes = int(re.search(r"wchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])
    # One copy is extracted, and one goes to the kernel.
    assert written_bytes < 2.2 * total_bytes


def test_mount_forgets_the_trees_of_earlier_syncs(origin):
    def commit_version(version):
        origin.commit({f"dir{index}/file": f"{index} {version}" for index in range(1000)})

    commit_version(0)
    workspace = origin.clone("--virtual")
    origin.check_workspace(workspace, "main")
    sizes = get_git_directory(workspace) / "weir-virtual/sizes"
    first_bytes = sizes.stat().st_size
    for version in range(1, 8):
        commit_version(version)
        workspace.run_weir("sync")
    origin.check_workspace(workspace, "main")
    wait_until(lambda: sizes.stat().st_size < 4.5 * first_bytes, "the removal of old sizes")


def test_reading_several_directories_prefetches_others(origin, tmp_path):
    unread = {f"dir{index:02}/file": make_content(index) for index in range(20)}
    origin.commit(unread)
    workspace = origin.clone("--virtual", env={"XDG_CACHE_HOME": str(tmp_path / "cache")})

    def list_prefetched_paths():
        return [path for path in unread if count_blob_groups(tmp_path / "cache", unread[path])]

    paths = ["dir00/file"]
    while paths:
        for path in paths:
            assert (workspace.path / path).read_bytes() == unread.pop(path)
        paths = wait_until(list_prefetched_paths, "the next prefetch") if unread else []


def test_a_file_is_read_whole_after_parts_of_it(origin):
    content = random.Random(0).randbytes(3_000_000)
    origin.commit({"file": content})
    with open(origin.clone("--virtual").path / "file", "rb", buffering=0) as file:
        for offset in (2_900_000, 0, 1_500_000):
            file.seek(offset)
            assert file.read(1000) == content[offset:][:1000]
        file.seek(0)
        assert file.readall() == content
