"""Features of the client in combination: hooks, locks, eviction, mounts and the host store."""

import random
import shutil
import stat

import pytest
from support import run_weir
from support.metering_proxy import DelayingProxy

LARGE_FILE_BYTES = 9 << 20
COMMANDS = ("status", "sync")


def commit_file(workspace, path, content):
    (workspace.path / path).write_bytes(content)
    workspace.run_weir("add", path)
    workspace.run("commit", "-qm", "Edit")
    return workspace.resolve_revision()


def test_deleted_host_store_comes_back_private(origin, daemon, tmp_path):
    content = random.Random(0).randbytes(LARGE_FILE_BYTES)
    origin.commit({"large": content})
    cache_directory = tmp_path / "cache"
    workspace = origin.clone("--virtual", env={"XDG_CACHE_HOME": str(cache_directory)})
    shutil.rmtree(cache_directory, ignore_errors=True)
    assert (workspace.path / "large").read_bytes() == content
    modes = [stat.S_IMODE(path.stat().st_mode) for path in cache_directory.glob("weir/v2-*")]
    assert modes == [0o700]


def test_warning_of_a_starting_mount_goes_to_the_log(origin, daemon, tmp_path):
    origin.commit({"directory/file": "content"})
    environment = {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    workspace = origin.clone("--virtual", env=environment)
    origin.check_workspace(workspace, "main")
    run_weir("unmount", workspace.path)
    [history] = tmp_path.glob("cache/weir/reads/*")
    history.unlink()
    history.mkdir()
    origin.check_workspace(origin.clone("--virtual", name="second", env=environment), "main")
    assert "cannot load the read history" in daemon.read_log()


def test_version_pushed_to_another_url_is_not_evicted(origin, cluster):
    origin.commit({"README": ""})
    workspace = origin.clone()
    fork_url = cluster.get_url(cluster.create_repository())
    workspace.run("config", "remote.origin.pushurl", fork_url)
    versions = [random.Random(seed).randbytes(LARGE_FILE_BYTES) for seed in range(3)]
    commits = [commit_file(workspace, "large", content) for content in versions]
    workspace.run("reflog", "expire", "--expire=now", "--all")  # A reflog would keep them too.
    workspace.run_weir("push")
    for commit, content in zip(commits, versions):
        assert workspace.run("show", f"{commit}:large", binary=True).stdout == content


@pytest.mark.parametrize("name", ["reference-transaction", "post-index-change"])
def test_hook_that_runs_weir_does_not_deadlock(origin, tmp_path, name):
    origin.commit({"file": "old"})
    workspace = origin.clone()
    origin.commit({"file": "new"})
    log = tmp_path / "log"
    hook = workspace.path / ".git/hooks" / name
    hook.parent.mkdir(exist_ok=True)
    commands = [f"weir {command} >/dev/null 2>&1; echo $? >>{log}" for command in COMMANDS]
    hook.write_text("\n".join(["#!/bin/sh", f"test -e {log} && exit", *commands, ""]))
    hook.chmod(0o755)
    workspace.run_weir("sync")
    assert log.read_text().split() == ["0", "3"]
    origin.check_workspace(workspace, "main")


@pytest.mark.parametrize("options", [[], ["--virtual"]])
def test_git_push_that_unlocks_makes_the_file_read_only(origin, daemon, options):
    origin.commit({".gitattributes": "*.psd lockable\n", "art/a.psd": "1", "art/b.psd": "1"})
    workspace = origin.clone(*options)
    workspace.run_weir("lock", "art/a.psd", "art/b.psd")
    commit_file(workspace, "art/a.psd", b"2")
    workspace.run("-C", "art", "push", "-o", "unlock")
    paths = workspace.path.glob("art/*")
    assert [path.name for path in paths if path.stat().st_mode & stat.S_IWUSR] == ["b.psd"]


GIT_COMMANDS = {
    "switch": ["switch", "topic"],
    "merge": ["merge", "--no-ff", "--no-commit", "topic"],
    "widen": ["sparse-checkout", "add", "art"],
    "disable": ["sparse-checkout", "disable"],
}


@pytest.mark.parametrize("options", [(), ("--virtual",)], ids=["real", "virtual"])
@pytest.mark.parametrize("endpoint", ["/refs", "/objects"])
@pytest.mark.parametrize("name", GIT_COMMANDS)
def test_git_command_during_a_download_is_not_undone(
    origin, cluster, daemon, name, endpoint, options
):
    origin.commit({"src/file": "old", "art/file": "old"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("src"), *options)
    workspace.run_weir("hydrate", "src", "art")
    workspace.run("switch", "-c", "topic")
    workspace.commit_files({"topic": "1"})
    workspace.run("switch", "main")
    # A mount downloads only the attributes and the converted files before it switches.
    origin.commit({"src/file": "new", "art/file": "new", ".gitattributes": "*.txt text"})
    with DelayingProxy(cluster, endpoint, lambda: workspace.run(*GIT_COMMANDS[name])) as proxy:
        result = workspace.run_weir("sync", env={"http_proxy": proxy.url}, check=False)
    if name in ("switch", "merge"):
        assert result.returncode == 3
    else:
        assert (workspace.path / "art/file").read_text() == {0: "new", 3: "old"}[result.returncode]
