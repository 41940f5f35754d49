"""`weir clone --virtual`: what the mount shows, what it downloads, and stock Git in it."""

import errno
import fcntl
import mmap
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import wait_until
from support.listings import list_file_sizes
from support.mounts import list_mount_points, list_stored_blobs, read_blob_groups
from support.programs import run_command, run_weir
from support.workspaces import (
    Workspace,
    make_executable,
    make_link,
    make_submodule,
    read_working_tree,
)

pytestmark = pytest.mark.usefixtures("daemon")


def make_files(directory_count=8, file_count=8, version=1):
    return {
        f"dir{directory}/sub/file{index}": f"{directory} {index} version {version}\n"
        for directory in range(directory_count)
        for index in range(file_count)
    }


def has_downloaded(cache, blob):
    return any(bytes.fromhex(blob) in group for group in read_blob_groups(cache))


def list_downloaded_blobs(workspace, cache):
    blobs = workspace.get_output("ls-tree", "-r", "--object-only", "HEAD").split()
    return list_stored_blobs(workspace) | {blob for blob in blobs if has_downloaded(cache, blob)}


@pytest.fixture
def cache(tmp_path):
    return tmp_path / "cache"


@pytest.fixture
def cached(cache):
    return {"env": {"XDG_CACHE_HOME": str(cache)}}


@pytest.fixture
def no_prefetch(tmp_path, cache):
    path = tmp_path / "gitconfig"
    path.write_text("[weir]\nprefetchLimit = 0\n")
    return {"env": {"GIT_CONFIG_GLOBAL": str(path), "XDG_CACHE_HOME": str(cache)}}


@pytest.fixture
def workspace(origin, no_prefetch):
    origin.commit({**make_files(), "top": "top\n"})
    return origin.clone("--virtual", **no_prefetch)


def test_mount_equals_a_checkout_by_git(origin):
    large = random.Random(1).randbytes(9_000_000)
    files = {"run": make_executable("#!/bin/sh\necho ran\n"), "link": make_link("dir0/sub")}
    files |= {"empty": "", "large": large, "module": make_submodule("1" * 40), "a b/\xe9\n": "x"}
    first = origin.commit({**make_files(), **files})
    workspace = origin.clone("--virtual")
    origin.check_workspace(workspace, first)
    assert run_command([workspace.path / "run"]).stdout == "ran\n"

    changes = {"dir1": None, "dir2": "now a file", "run/x": "now a directory", "run": None}
    second = origin.commit({**changes, "large": large[::-1], "dir3/sub/file0": "new"})
    result = workspace.get_json("sync")
    assert (result["written_files"], result["removed_files"]) == (4, 17)
    origin.check_workspace(workspace, second)
    workspace.check_integrity()
    workspace.run_weir("sync", first)
    origin.check_workspace(workspace, first)


def test_metadata_and_git_status_download_nothing(origin, workspace, cache):
    origin.commit(make_files(version=22))
    workspace.run_weir("sync")
    sizes = {
        str(p.relative_to(workspace.path)): p.stat().st_size for p in workspace.path.glob("*/*/*")
    }
    assert sizes == {path: len(content) for path, content in make_files(version=22).items()}
    assert workspace.get_git_status() == []
    assert workspace.get_output("-c", "core.fsmonitor=false", "status", "--porcelain") == ""
    assert workspace.get_json("status")["present"]["blobs"] == 0
    workspace.run("fsck")
    assert list_downloaded_blobs(workspace, cache) == set()


def test_clean_git_status_enters_no_directory(workspace):
    result = workspace.run("status", env={"GIT_TRACE2_PERF": "1"})
    assert "opendir:1\n" in result.stderr or "opendir:0\n" in result.stderr
    assert "refresh/sum_lstat:0\n" in result.stderr


def test_weir_status_finds_edits_through_the_change_log(workspace):
    (workspace.path / "top").write_text("edited")
    (workspace.path / "dir0/sub/file0").unlink()
    (workspace.path / "dir1/sub/file0").touch()
    text = workspace.run_weir("status").stdout
    assert "top" in text and "dir0/sub/file0" in text and "dir1" not in text


def test_git_commands_download_only_what_they_change(origin, workspace, cache):
    origin.commit(
        {"dir1/sub/file1": "theirs\n"}, branch="topic", parent=workspace.resolve_revision()
    )
    workspace.run("fetch", "-q")
    (workspace.path / "dir0/sub/file0").write_text("mine\n")
    assert "+mine" in workspace.get_output("diff")
    workspace.run("stash", "-q")
    workspace.run("stash", "pop", "-q")
    workspace.run("mv", "dir7", "moved")
    workspace.run("commit", "-qam", "Mine")
    workspace.run("merge", "-q", "--no-edit", "origin/topic")
    workspace.run("reset", "-q", "--hard", "HEAD~")
    workspace.run("rebase", "-q", "origin/topic")
    workspace.run("checkout", "-q", "origin/topic", "--", "dir1")
    workspace.run("add", "-A")
    assert workspace.get_git_status() == []
    workspace.run("push", "-q", "origin", "HEAD:refs/heads/result")
    assert len(list_downloaded_blobs(workspace, cache)) <= 4 + 8  # The rebase moves a directory.
    origin.source.run("fetch", "-q", origin.url, "result:result")
    origin.check_workspace(workspace, "result")


def test_git_reads_blobs_of_every_size_through_the_alternate(origin, no_prefetch):
    sizes = [0, 1, 65535 - 11, 65535 - 10, 2 * 65535 - 12, 300_000, 5_000_000]
    files = {str(size): random.Random(size).randbytes(size) for size in sizes}
    origin.commit(files)
    workspace = origin.clone("--virtual", **no_prefetch)
    for name, content in files.items():
        options = {"env": {"GIT_NO_LAZY_FETCH": "1"}, "binary": True}
        assert workspace.run("cat-file", "blob", f"HEAD:{name}", **options).stdout == content


def test_git_gc_keeps_the_blobs_of_a_mounted_local_commit(origin, workspace):
    base = workspace.resolve_revision()
    local = workspace.commit_files({"local": "only here"})
    workspace.run_weir("sync", base)
    workspace.run_weir("sync", local)
    workspace.run("branch", "-qf", "main", base)
    workspace.run("reset", "-q", "--soft", base)
    workspace.run("reflog", "expire", "--expire=now", "--all")
    workspace.run("gc", "-q", "--prune=now")
    run_weir("unmount", workspace.path)
    run_weir("mount", workspace.path)
    assert (workspace.path / "local").read_text() == "only here"


def test_sync_changes_only_the_times_of_changed_files(origin, workspace):
    paths = [workspace.path / f"dir0/sub/file{index}" for index in range(2)]
    before = [path.stat() for path in paths]
    origin.commit({"dir0/sub/file0": "new"})
    (workspace.path / "output").write_text("older than the sync")
    with open(paths[0]) as old_file:
        workspace.run_weir("sync")
        (workspace.path / "later").write_text("newer than the sync")
        assert (old_file.read(), paths[0].read_text()) == ("0 0 version 1\n", "new")
    after = [path.stat() for path in paths]
    times = [(workspace.path / name).stat().st_mtime_ns for name in ("output", "later")]
    assert times[0] < after[0].st_mtime_ns < times[1]
    assert after[1].st_mtime_ns == before[1].st_mtime_ns
    run_weir("unmount", workspace.path)
    run_weir("mount", workspace.path)
    identities = [(status.st_ino, status.st_mtime_ns) for status in after]
    assert [(path.stat().st_ino, path.stat().st_mtime_ns) for path in paths] == identities


def test_ninja_rebuilds_exactly_what_a_sync_changed(origin):
    rules = "rule copy\n  command = cp $in $out\n  description = $out\n"
    rules += "".join(f"build out/{name}: copy src/{name}\n" for name in "abc")
    origin.commit({"build.ninja": rules, **{f"src/{name}": name for name in "abc"}})
    workspace = origin.clone("--virtual")

    def build():
        lines = run_command(["ninja"], cwd=workspace.path).stdout.splitlines()
        return sorted(line.split()[-1] for line in lines if line.startswith("["))

    assert build() == ["out/a", "out/b", "out/c"]
    for name in "ba":
        origin.commit({f"src/{name}": "changed"})
        workspace.run_weir("sync")
        assert (build(), build()) == ([f"out/{name}"], [])


def test_file_operations_behave_as_on_a_disk(workspace):
    root = workspace.path
    with open(root / "top", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        assert workspace.get_git_status() == []
        mapping[:3] = b"TOP"
        assert workspace.get_git_status() == [" M top"]
        fcntl.flock(file, fcntl.LOCK_EX)
        with open(root / "top") as other, pytest.raises(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.link(root / "top", root / "hard")
    os.truncate(root / "hard", 6)
    assert ((root / "top").read_bytes(), (root / "top").stat().st_nlink) == (b"TOP\n\0\0", 2)
    with open(root / "dir0/sub/file0", "r+") as unlinked:
        shutil.rmtree(root / "dir0")
        unlinked.write("X")
        unlinked.seek(0)
        assert unlinked.read() == "X 0 version 1\n"
    os.mkfifo(root / "pipe")
    assert (root / "pipe").is_fifo()
    for operation, number in [
        (lambda: (root / "dir1").rmdir(), errno.ENOTEMPTY),
        (lambda: (root / "dir1").rename(root / "dir2"), errno.ENOTEMPTY),
        (lambda: (root / ("x" * 256)).touch(), errno.ENAMETOOLONG),
        (lambda: (root / ".git").unlink(), errno.EPERM),
    ]:
        with pytest.raises(OSError) as failure:
            operation()
        assert failure.value.errno == number


def test_profile_changes_the_mounted_directories(origin):
    commit = origin.commit(make_files())
    workspace = origin.clone("--virtual", "--sparse-file", origin.write_sparse_file("dir0/sub"))
    origin.check_workspace(workspace, commit, ["dir0/sub"])
    workspace.run_weir("profile", "add", "-d", "dir1")
    origin.check_workspace(workspace, commit, ["dir0/sub", "dir1"])
    commit = origin.commit(make_files(directory_count=9, version=2))
    workspace.run_weir("sync", "--sparse-file", origin.write_sparse_file("dir1", "dir8"))
    origin.check_workspace(workspace, commit, ["dir1", "dir8"])
    workspace.run("sparse-checkout", "add", "dir2")
    commit = origin.commit(make_files(version=3))
    workspace.run_weir("sync")
    origin.check_workspace(workspace, commit, ["dir1", "dir2", "dir8"])


def test_edit_outside_the_profile_is_protected(origin):
    origin.commit(make_files())
    workspace = origin.clone("--virtual", "--sparse-file", origin.write_sparse_file("dir0"))
    path = workspace.path / "dir1/sub/file0"
    path.parent.mkdir(parents=True)
    path.write_text("edit")
    origin.commit({"dir1/sub/file1": "unrelated"})
    workspace.run_weir("sync")
    origin.commit({"dir1/sub/file0": "theirs"})
    result = workspace.run_weir("sync", check=False)
    assert result.returncode == 3 and "dir1/sub/file0 (local edit)" in result.stderr
    assert path.read_text() == "edit"
    workspace.run_weir("sync", "--force", "main")
    origin.check_workspace(workspace, "main", ["dir0"])


def test_forced_sync_keeps_a_file_that_the_index_no_longer_tracks(origin, workspace):
    workspace.run("rm", "-q", "--cached", "top")
    origin.commit({"top": None})
    workspace.run_weir("sync", "--force", "main")
    assert workspace.get_git_status() == ["?? top"]


def test_converted_files_are_written_out(origin):
    attributes = "*.bat text eol=crlf\n*.c ident\n"
    origin.commit({".gitattributes": attributes, "a/run.bat": "1\n2\n", "a/b/x.c": "$Id$\n"})
    workspace = origin.clone("--virtual")
    origin.check_workspace(workspace, "main")
    origin.commit({"a/run.bat": "3\n", "new/run.bat": "4\n"})
    workspace.run_weir("sync")
    origin.check_workspace(workspace, "main")
    shutil.rmtree(workspace.path / "a")
    (workspace.path / "new/run.bat").write_text("4\n")
    workspace.run_weir("sync", "--force", "main")
    origin.check_workspace(workspace, "main")


def test_filter_driver_is_refused_by_name(origin, tmp_path):
    origin.commit({".gitattributes": "*.psd filter=media\n", "art/hero.psd": "pointer"})
    (tmp_path / "gitconfig").write_text('[filter "media"]\nsmudge = cat\n')
    environment = {"GIT_CONFIG_GLOBAL": str(tmp_path / "gitconfig")}
    arguments = ["clone", "--virtual", origin.url, tmp_path / "clone"]
    result = run_weir(*arguments, env=environment, check=False)
    assert (
        result.returncode == 2 and "'art/hero.psd' has the filter driver 'media'" in result.stderr
    )
    assert not (tmp_path / "clone").exists() and not list(tmp_path.glob(".weir*"))


def test_unmount_leaves_everything_in_the_directory(origin, workspace, tmp_path):
    (workspace.path / "top").write_text("edited")
    (workspace.path / "staged").write_text("staged")
    workspace.run("add", "staged")
    expected = read_working_tree(workspace.path)
    with subprocess.Popen(["cat"], cwd=workspace.path, stdin=subprocess.PIPE):
        result = run_weir("unmount", workspace.path, check=False)
        assert result.returncode == 3 and "in use" in result.stderr
        assert workspace.get_git_status() == ["A  staged", " M top"]
    run_weir("unmount", workspace.path)
    assert list_mount_points(tmp_path) == [] and not list(tmp_path.glob(".weir*"))
    assert workspace.run("commit", "-am", "x", check=False).returncode == 128
    assert "run 'weir mount'" in (workspace.path / ".git").read_text()

    workspace.path = workspace.path.rename(tmp_path / "new name")
    run_weir("mount", workspace.path)
    assert read_working_tree(workspace.path) == expected
    assert workspace.get_git_status() == ["A  staged", " M top"]


def test_sync_prefetches_what_was_read_before(origin, cache, cached):
    origin.commit({f"dir{index}/file": "x" * 300_000 + str(index) for index in range(3)})
    workspace = origin.clone("--virtual", **cached)
    (workspace.path / "dir1/file").read_bytes()
    origin.commit({f"dir{index}/file": "y" * 300_000 + str(index) for index in range(3)})
    workspace.run_weir("sync")
    blobs = [origin.source.resolve_revision(f"main:dir{index}/file") for index in range(3)]
    wait_until(lambda: has_downloaded(cache, blobs[1]), "the prefetch")
    assert not has_downloaded(cache, blobs[0]) and not has_downloaded(cache, blobs[2])

    run_weir("unmount", workspace.path)
    origin.commit({"dir1/file": "z"})
    origin.clone("--virtual", name="other", **cached)
    blob = origin.source.resolve_revision("main:dir1/file")
    wait_until(lambda: has_downloaded(cache, blob), "the prefetch in a new workspace")


def test_workspaces_share_one_request_for_each_directory(origin, cache, cached):
    origin.commit(make_files(directory_count=20, file_count=50))
    workspaces = [origin.clone("--virtual", name=name, **cached) for name in "ab"]
    history_count = len(read_blob_groups(cache))
    for workspace in workspaces:
        origin.check_workspace(workspace, "main")
        assert len(read_blob_groups(cache)) == history_count + 20
        assert list_stored_blobs(workspace) == set()


def test_mount_reads_what_a_real_workspace_has_downloaded(origin, cache, cached):
    origin.commit(make_files())
    origin.clone(name="real", **cached)
    workspace = origin.clone("--virtual", **cached)
    origin.check_workspace(workspace, "main")
    assert not has_downloaded(cache, origin.source.resolve_revision("main:dir0/sub/file0"))


def test_part_of_a_large_file_fetches_only_its_chunks(origin, tmp_path):
    content = random.Random(2).randbytes(40_000_000)
    origin.commit({"large": content})
    workspace = origin.clone("--virtual", env={"XDG_CACHE_HOME": str(tmp_path / "cache")})
    with open(workspace.path / "large", "rb") as file:
        file.seek(30_000_000)
        assert file.read(1000) == content[30_000_000:30_001_000]
    stored = list_file_sizes(tmp_path, "cache/**/*")
    assert 0 < sum(stored) < 8_000_000 and list_stored_blobs(workspace) == set()
    with open(workspace.path / "large", "ab") as file:
        file.write(b"end")
    assert (workspace.path / "large").read_bytes() == content + b"end"


def test_lockable_file_is_read_only_until_it_is_locked(origin):
    origin.commit({".gitattributes": "*.psd lockable\n", "art/a.psd": "a", "art/b.psd": "b"})
    workspace = origin.clone("--virtual")
    workspace.run_weir("lock", "art/a.psd")
    paths = [".gitattributes", "art/a.psd", "art/b.psd"]
    assert [(workspace.path / path).stat().st_mode & 0o200 for path in paths] == [0o200, 0o200, 0]
    assert workspace.get_git_status() == []


def test_git_sees_an_edit_of_equal_size_while_the_index_is_written(origin):
    origin.commit({"file": "version 1"})
    workspace = origin.clone("--virtual")
    origin.commit({"file": "version 2"})
    workspace.run_weir("fetch")
    time.sleep(1 - time.time() % 1)  # The sync and the edit then share a second.
    workspace.run_weir("sync")
    with ThreadPoolExecutor() as executor:
        executor.submit(workspace.run, "ls-files")
        time.sleep(0.2)
        (workspace.path / "file").write_text("version 3")
    assert workspace.get_output("diff", "--name-only") == "file"


def test_mount_follows_a_new_url_of_its_remote(origin, git, start_cluster, tmp_path):
    files = {"small/file": b"content", "large/file": os.urandom(9 << 20)}
    origin.commit(files)
    old_cluster = start_cluster(voters=1)
    old_url = old_cluster.get_url(old_cluster.create_repository())
    origin.source.run("push", "-q", old_url, "main")
    run_weir("clone", "--virtual", old_url, tmp_path / "workspace")
    workspace = Workspace(git, tmp_path / "workspace")
    with open(workspace.path / "large/file", "rb") as file:
        file.read(1)
    old_cluster.nodes[0].kill()
    workspace.run("remote", "set-url", "origin", origin.url)
    assert {path: (workspace.path / path).read_bytes() for path in files} == files
