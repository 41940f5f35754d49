"""Less common forms of refs, indexes and permissions that Git supports in a workspace."""

import os
import random

import pytest


@pytest.mark.parametrize("arguments", [[], ["master"], ["--force", "master"]], ids=str)
def test_sync_follows_a_branch_that_is_a_symbolic_ref(origin, arguments):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("symbolic-ref", "refs/heads/master", "refs/heads/main")
    workspace.run("checkout", "-q", "master")
    commit = origin.commit({"file": "2"})
    workspace.run_weir("sync", *arguments)
    assert workspace.get_output("symbolic-ref", "refs/heads/master") == "refs/heads/main"
    assert workspace.resolve_revision("main") == commit
    origin.check_workspace(workspace, commit)


def test_head_may_be_a_symbolic_link(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("config", "core.preferSymlinkRefs", "true")
    workspace.run("checkout", "-q", "--detach")
    workspace.run("checkout", "-q", "main")
    assert (workspace.path / ".git/HEAD").is_symlink()
    commit = origin.commit({"file": "2"})
    workspace.run_weir("sync")
    assert workspace.get_output("symbolic-ref", "HEAD") == "refs/heads/main"
    topic = origin.commit({"file": "3"}, "topic", commit)
    workspace.run_weir("sync", "topic")
    assert workspace.resolve_revision("main") == commit
    origin.check_workspace(workspace, topic)


def test_pack_indexes_of_version_1_are_read_and_merged(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("config", "pack.indexVersion", "1")
    workspace.run("repack", "-adq")
    indexes = list(workspace.path.glob(".git/objects/pack/*.idx"))
    assert indexes and not any(path.read_bytes().startswith(b"\xfftOc") for path in indexes)
    for number in range(30):
        commit = origin.commit({"file": str(number)})
        workspace.backdate_packs()
        workspace.run_weir("sync")
    assert not any(path.exists() for path in indexes)
    origin.check_workspace(workspace, commit)
    workspace.check_integrity()


def test_git_fetch_accepts_a_server_option(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    for options in ([], ["--depth=1"]):
        commit = origin.commit({"file": str(options)})
        workspace.run("fetch", "--server-option=unknown", *options)
        assert workspace.resolve_revision("origin/main") == commit


def test_large_file_inherits_the_group_of_its_directory(origin):
    groups = {500} if os.geteuid() == 0 else set(os.getgroups()) - {os.getegid()}
    if not groups:
        pytest.skip("this user has only one group")
    origin.commit({"art/small": "1"})
    workspace = origin.clone()
    os.chown(workspace.path / "art", -1, min(groups))
    os.chmod(workspace.path / "art", 0o2775)
    paths = ["art/large", "art/new/directory/large"]
    origin.commit({path: random.Random(path).randbytes(9 << 20) for path in paths})
    workspace.run_weir("sync")
    assert {(workspace.path / path).stat().st_gid for path in paths} == {min(groups)}


def test_core_fsync_is_set_in_adopted_and_older_workspaces(git, origin, tmp_path):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("config", "--unset", "core.fsync")
    workspace.run_weir("status")
    assert workspace.get_output("config", "core.fsync") == "added"
    workspace.run("config", "core.fsync", "all")
    workspace.run_weir("sync")
    assert workspace.get_output("config", "--get-all", "core.fsync") == "all"

    clone = git.clone(origin.url, tmp_path / "clone")
    workspace.run_weir("-C", clone.path, "status")
    assert clone.get_output("config", "core.fsync", check=False) == ""
    workspace.run_weir("-C", clone.path, "adopt")
    assert clone.get_output("config", "core.fsync") == "added"
