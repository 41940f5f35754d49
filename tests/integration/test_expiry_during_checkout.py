"""A checkout that writes files during its download is undone if one of its blobs expires."""

import shutil

import pytest
from support import Cluster, wait_until
from support.fault_points import list_temporary_files, record_calls
from support.metering_proxy import DelayingProxy
from support.programs import inject_faults
from support.upload_pack import encode_command, request_from_weir
from support.workspaces import Workspace, read_working_tree

# A first checkout of more than 1,000 files is streamed.
FILE_COUNT = 1200


@pytest.fixture(scope="module")
def expiring_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), retention="2s") as running:
        yield running


class RewrittenBranch:
    """A branch `topic` whose tip can be replaced by a commit with its blobs at other paths."""

    def __init__(self, git, cluster, path):
        name = cluster.create_repository()
        self.node_urls = [node.get_repository_url(name) for node in cluster.nodes]
        self.url = self.node_urls[0]
        self.local = git.init(path / "local")
        self.local.commit_files({"README": "base", "0/0": "base"})
        self.base = self.local.resolve_revision()
        self.local.run("push", "-q", self.url, "main")
        self.push_files(0, "only in the discarded commit")
        self.discarded_blob = self.local.resolve_revision("HEAD:unique")

    def push_files(self, offset, unique_content):
        self.local.run("reset", "-q", "--hard", self.base)
        files = {f"{i % 30}/{i}": str((i + offset) % FILE_COUNT) for i in range(FILE_COUNT)}
        self.local.commit_files(files | {"unique": unique_content, f"moved-{offset}": "moved"})
        self.local.run("push", "-q", self.url, "+main:topic")

    def rewrite(self):
        self.push_files(1, "rewritten")
        self.wait_for_expiry()

    def wait_for_expiry(self):
        body = encode_command("fetch", [f"want {self.discarded_blob}", "done"])
        # A node may still serve a blob that has expired on another.
        wait_until(
            lambda: all("expired" in request_from_weir(url, body).error for url in self.node_urls),
            "the blob expires on every node",
        )

    def check_workspace(self, workspace):
        assert workspace.resolve_revision() == self.local.resolve_revision()
        assert read_working_tree(workspace.path) == read_working_tree(self.local.path)
        assert workspace.get_git_status() == []
        assert list_temporary_files(workspace) == []


@pytest.fixture
def branch(git, expiring_cluster, tmp_path):
    return RewrittenBranch(git, expiring_cluster, tmp_path)


@pytest.fixture
def workspace(git, tmp_path):
    (tmp_path / "workspace").mkdir()
    return Workspace(git, tmp_path / "workspace")


def test_clone_in_place_continues_with_the_new_tip(expiring_cluster, branch, workspace):
    with DelayingProxy(expiring_cluster, "bundle-plan", branch.rewrite) as proxy:
        env = {"http_proxy": proxy.url}
        workspace.run_weir("clone", "--branch=topic", branch.url, ".", env=env)
    branch.check_workspace(workspace)


def test_killed_clone_in_place_is_resumed_after_the_expiry(branch, workspace, tmp_path):
    arguments = ["clone", "--branch=topic", branch.url, "."]
    (tmp_path / "recorded").mkdir()
    calls = record_calls(arguments, tmp_path / "recorded")
    env = inject_faults(WEIR_KILL_AT=len(calls) // 2)
    assert workspace.run_weir(*arguments, env=env, check=False).returncode < 0
    branch.rewrite()
    assert "the checkout was undone" in workspace.run_weir(*arguments).stderr
    branch.check_workspace(workspace)


def test_sync_without_a_second_copy_changes_no_file(expiring_cluster, branch, workspace):
    workspace.run_weir("clone", "--revision", branch.base, branch.url, ".")
    workspace.run("config", "weir.keepBlobs", "false")
    (workspace.path / "README").write_text("mine")
    old_files = read_working_tree(workspace.path)
    with DelayingProxy(expiring_cluster, "bundle-plan", branch.rewrite) as proxy:
        commit = branch.local.resolve_revision()
        result = workspace.run_weir("sync", commit, env={"http_proxy": proxy.url}, check=False)
    assert "retention period has expired" in result.stderr and "undone" not in result.stderr
    assert read_working_tree(workspace.path) == old_files
    assert workspace.get_git_status() == [" M README"]
    workspace.run("restore", "README")
    workspace.run_weir("sync", "origin/topic")
    branch.check_workspace(workspace)


@pytest.mark.parametrize("fault", ["WEIR_DISK_FULL_AT", "WEIR_KILL_AT"])
def test_undo_restores_a_partly_written_file(branch, workspace, tmp_path, fault):
    branch.local.run("reset", "-q", "--hard", branch.base)
    branch.local.commit_files({"README": "expires\n" * 10_000})
    branch.local.run("push", "-q", branch.url, "+main:topic")
    branch.discarded_blob = branch.local.resolve_revision("HEAD:README")
    arguments = ["sync", branch.local.resolve_revision()]
    workspace.run_weir("clone", "--revision", branch.base, branch.url, ".")
    workspace.run("config", "weir.keepBlobs", "false")
    workspace.run("config", "weir.cacheSize", "0")
    old_files = read_working_tree(workspace.path)
    recorded = shutil.copytree(workspace.path, tmp_path / "recorded", symlinks=True)
    record_calls(["sync", branch.base], recorded)
    (tmp_path / "recorded.log").unlink()
    workspace.run_weir("sync", branch.base)
    # A renewal of pins adds calls. Without the marker it is due in both runs.
    for directory in (recorded, workspace.path):
        (directory / ".git/weir/pins-renewed").unlink()
    calls = [call for call in record_calls(arguments, recorded) if call[0] != "rename-from"]
    env = inject_faults(**{fault: calls.index(("write", recorded / "README"))})
    assert workspace.run_weir(*arguments, env=env, check=False).returncode != 0
    if fault == "WEIR_KILL_AT":
        (workspace.path / "README").write_text("expires\n" * 512)
        old_files["README.weir-kept-1"] = ("file", b"expires\n" * 512)
    assert (workspace.path / "README").read_text() != "base"
    # rewrite() would push the first tip's blobs again, and fail if they are collected meanwhile.
    branch.local.run("push", "-q", branch.url, f"+{branch.base}:refs/heads/topic")
    branch.wait_for_expiry()
    assert "the checkout was undone" in workspace.run_weir("status", "--offline").stderr
    assert read_working_tree(workspace.path) == old_files
