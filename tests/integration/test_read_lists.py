"""A mount lists what a job has read, and another mount fetches that list in a few requests."""

import mmap
import os
import random

import pytest
from support import wait_until
from support.mounts import MeteredOrigin, read_blob_groups
from support.relay_proxy import CREDENTIALS, RelayProxy

pytestmark = pytest.mark.usefixtures("daemon")

FILE_BYTES = 2000


@pytest.fixture
def metered(git, start_cluster, tmp_path):
    return MeteredOrigin(git, tmp_path, start_cluster(voters=1))


def make_files(paths, size=FILE_BYTES):
    return {path: random.Random(path).randbytes(size) for path in paths}


def read_list(workspace):
    return workspace.run_weir("read-list").stdout.splitlines()


def wait_for_prefetch(metered, contents):
    def has_all_contents():
        stored = b"".join(read_blob_groups(metered.cache))
        return all(content[:100] in stored for content in contents)

    wait_until(has_all_contents, "the prefetch")


def test_list_has_the_reads_since_the_last_sync(metered):
    metered.commit(make_files(["a/one", "a/two", "a/unread", "b/mapped", "b/listed"]))
    metered.commit({"large": bytes(9 << 20)})
    workspace = metered.mount("workspace")
    assert read_list(workspace) == []
    paths = ["a/two", "large", "b/mapped", "a/one", "b/listed"]
    for path in paths * 2:
        (workspace.path / path).read_bytes()
    (workspace.path / "a/unread").stat()
    assert read_list(workspace) == paths
    assert workspace.get_json("read-list") == {"paths": paths}

    metered.commit({"b/new": "new"})
    workspace.run_weir("sync", env=metered.env)
    assert read_list(workspace) == []
    # The kernel has these in its cache.
    descriptor = os.open(workspace.path / "a/one", os.O_RDONLY)
    os.read(descriptor, 1)
    os.close(descriptor)
    with open(workspace.path / "b/mapped", "rb") as file:
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).close()
    os.listdir(workspace.path / "b")
    (workspace.path / "b/listed").read_bytes()
    assert read_list(workspace) == ["a/one", "b/mapped", "b/listed"]

    workspace.run_weir("unmount")
    assert read_list(workspace) == ["a/one", "b/mapped", "b/listed"]
    assert read_list(metered.mount("other")) == []


@pytest.mark.parametrize("source", ["clone", "sync", "commit", "history"])
def test_listed_files_arrive_in_a_few_requests(metered, source):
    files = make_files(f"dir{index % 200}/file{index}" for index in range(1000))
    listed = [path for path in files if int(path.split("/")[0][3:]) % 2 == 0]
    text = "".join(f"{path}\n" for path in [*listed, "removed/file", "dir0", "../outside"])
    list_path = metered.directory / "job.reads"
    list_path.write_text(text)
    metered.commit(files | {"ci/job.reads": text})
    if source == "history":
        first = metered.mount("first")
        for path in listed:
            (first.path / path).read_bytes()
        first.run_weir("unmount")
        for path in metered.cache.glob("weir/*/*/bundles/*"):
            path.unlink()
    start_count, start_bytes = metered.get_request_count(), metered.get_sent_bytes()
    options = {"clone": ["--read-list", list_path], "commit": ["--read-list", ":ci/job.reads"]}
    workspace = metered.mount("workspace", *options.get(source, []))
    if source == "sync":
        workspace.run_weir("sync", "--read-list", list_path, env=metered.env)
    wait_for_prefetch(metered, [files[path] for path in listed])
    for path in listed:
        assert (workspace.path / path).read_bytes() == files[path]
    assert metered.get_request_count() - start_count < 20
    assert metered.get_sent_bytes() - start_bytes < 1.15 * len(listed) * FILE_BYTES


def test_prefetch_scales_with_the_latency_behind_a_proxy(metered):
    """The TCP round trip to the proxy would give a miss the budget for one more directory."""
    files = make_files(f"dir{index}/file" for index in range(100))
    metered.commit(files)
    with RelayProxy(metered.cluster, delay_seconds=0.08) as proxy:
        metered.config_path.write_text(f'[http]\nproxy = "http://{CREDENTIALS}@{proxy.address}"\n')
        workspace = metered.mount("workspace")
        assert (workspace.path / "dir0/file").read_bytes() == files["dir0/file"]

        def count_stored_files():
            stored = b"".join(read_blob_groups(metered.cache))
            return sum(content[:100] in stored for content in files.values())

        wait_until(lambda: count_stored_files() >= 20, "the prefetch of 20 directories")


def test_history_of_the_previous_release_is_prefetched(metered):
    files = make_files(["dir/file"])
    metered.commit(files)
    workspace = metered.mount("workspace")
    workspace.run_weir("unmount")
    [state_directory] = workspace.path.glob("*/weir-virtual")
    (state_directory / "reads").write_bytes(b"weir reads 1\n\x7f\x08dir/file")
    workspace.run_weir("mount", env=metered.env)
    wait_for_prefetch(metered, files.values())
    assert read_list(workspace) == []


def test_unusual_names_and_large_files_travel(metered):
    names = ["line\nfeed", 'quo"te', " space ", "back\\slash", "ünï", "#hash"]
    files = make_files(f"{index}/{name}" for index, name in enumerate(names))
    large = random.Random(0).randbytes(9 << 20)
    metered.commit(files | {"large": large})
    first = metered.clone("--virtual", name="first")
    for path in [*files, "large"]:
        (first.path / path).read_bytes()
    lines = read_list(first)
    assert len(lines) == len(files) + 1
    list_path = metered.directory / "job.reads"
    list_path.write_bytes("".join(f"{line}\r\n" for line in lines).encode("utf-16"))

    metered.config_path.write_text("[weir]\nprefetchLimit = 0\n")
    second = metered.mount("second", "--read-list", list_path)
    wait_for_prefetch(metered, files.values())

    def has_all_chunks():
        chunks = metered.cache.glob("weir/*/*/chunks/*/[0-9a-f]*")
        return sum(path.stat().st_size for path in chunks) >= len(large)

    wait_until(has_all_chunks, "the prefetch of the large file")
    start_count = metered.get_request_count()
    assert (second.path / "large").read_bytes() == large
    assert metered.get_request_count() == start_count


def test_list_that_exceeds_the_store_is_downloaded_about_once(metered):
    files = make_files((f"dir{index % 100}/file{index}" for index in range(1000)), 100_000)
    metered.commit(files)
    metered.config_path.write_text("[weir]\ncacheSize = 0\n")
    paths = sorted(files)
    list_path = metered.directory / "job.reads"
    list_path.write_text("\n".join(paths))
    workspace = metered.mount("workspace", "--read-list", list_path)
    wait_until(lambda: metered.get_sent_bytes() > 20_000_000, "the prefetch")
    for path in paths:
        assert (workspace.path / path).read_bytes() == files[path]
    assert metered.get_sent_bytes() < 1.2 * len(files) * 100_000


def test_absent_lists_and_real_files(metered):
    metered.commit({"file": "text", "job.reads": "file\n"})
    real = metered.clone("--read-list", ":job.reads", name="real")
    result = real.run_weir("read-list", check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert "only a virtual workspace" in result.stderr

    workspace = metered.mount("workspace")
    commit = metered.commit({"file": "changed"})
    result = workspace.run_weir("sync", "--read-list", "absent", check=False)
    assert result.returncode == 4 and "read list 'absent' does not exist" in result.stderr
    assert workspace.resolve_revision() != commit
    assert "has no file 'absent'" in workspace.run_weir("sync", "--read-list", ":absent").stderr
    metered.check_workspace(workspace, commit)
