"""Local work and its base survive `git gc`, damaged packs and an exhausted quota of pins."""

import os
import struct
import subprocess

import pytest
from support.fault_points import record_calls
from support.programs import PROJECT_ROOT, make_environment, run_command
from support.workspaces import SPARSE_INDEX_ENVIRONMENT, Origin, make_submodule

LIBRARY_PYTHON = PROJECT_ROOT / "build/git-clients/bin/python"


def get_pinned_ids(workspace):
    return set(workspace.get_json("pin")["pinned"])


def read_ledger_pins(workspace):
    lines = (workspace.path / ".git/weir/promises").read_text().splitlines()[1:]
    return {line.split("\t")[2] for line in lines if "\t\t" in line}


def make_renewal_due(workspace):
    os.utime(workspace.path / ".git/weir/pins-renewed", (0, 0))


def backdate_objects(workspace):
    for path in workspace.path.glob(".git/objects/*/*"):
        os.utime(path, (10**9, 10**9))


def forget_reflogs(workspace):
    workspace.run("reflog", "expire", "--expire=now", "--all")


def make_work_below_fetched_tree(origin, kind):
    """Returns a workspace, and a blob that only its local work and a deleted branch have."""
    base = origin.commit({"README": "1"})
    origin.commit({"library/source/file": "shared"}, branch="abandoned", parent=base)
    workspace = origin.clone()
    origin.push(":abandoned")
    (workspace.path / "library/source").mkdir(parents=True)
    (workspace.path / "library/source/file").write_text("shared")
    if kind == "stash":
        workspace.run("stash", "-qu")
    else:
        workspace.run("switch", "-qc", "topic")
        workspace.run("add", "library")
        workspace.run("commit", "-qm", "Import the library")
        workspace.run("switch", "-q", "main")
    return workspace, origin.source.resolve_revision("abandoned:library/source/file")


@pytest.mark.parametrize("kind", ["commit", "stash"])
def test_git_gc_keeps_local_blobs_below_a_fetched_tree(origin, kind):
    workspace, blob = make_work_below_fetched_tree(origin, kind)
    for _ in range(2):
        backdate_objects(workspace)
        workspace.run("gc", "-q")
        assert blob in workspace.list_objects()
    assert not list(workspace.path.glob(".git/objects/??/*"))


@pytest.mark.parametrize("kind", ["commit", "stash"])
def test_a_renewal_protects_those_blobs_from_an_explicit_prune(origin, kind):
    workspace, blob = make_work_below_fetched_tree(origin, kind)
    make_renewal_due(workspace)
    workspace.run_weir("fetch")
    workspace.run("gc", "-q", "--prune=now")
    assert blob in workspace.list_objects()


def test_verify_does_not_trust_a_tree_that_only_local_work_reaches(origin, cluster):
    workspace, blob = make_work_below_fetched_tree(origin, "commit")
    workspace.run_weir("fetch")
    (workspace.path / ".git/objects" / blob[:2] / blob[2:]).unlink()
    workspace.run_weir("verify")
    other_url = cluster.get_url(cluster.create_repository())
    origin.source.run("push", "-q", other_url, "main")
    workspace.run("remote", "set-url", "origin", other_url)
    result = workspace.run_weir("verify", check=False)
    assert result.returncode == 8 and blob in result.stderr


def test_a_shallow_fetch_does_not_rest_on_local_objects(origin):
    origin.commit({"file": "1"})
    origin.commit({"file": "2"})
    workspace = origin.clone("--depth", "1")
    workspace.run("switch", "-qc", "feature")
    for version in ["first", "second"]:
        workspace.commit_files({"mine": version})
    workspace.run("push", "-q", "origin", "feature")
    origin.source.run("fetch", "-q", origin.url, "feature:feature")
    # Origin.commit() would date the child before its parents, which changes the negotiation.
    tree = origin.source.resolve_revision("main^{tree}")
    child = origin.source.get_output("commit-tree", "-m", "Revert", "-p", "feature", tree)
    origin.push(f"{child}:refs/heads/feature")
    workspace.run("switch", "-q", "main")
    workspace.run("fetch", "-q", "origin", "feature:review")
    blob = workspace.resolve_revision("feature~1:mine")
    workspace.run("gc", "-q", "--prune=now")
    assert blob in workspace.list_objects()
    workspace.check_integrity()


@pytest.mark.parametrize("command", ["weir status", "git fetch"])
def test_an_older_workspace_gets_the_protective_settings(origin, command):
    origin.commit({"in/file": "1", "out/file": "2"})
    sparse_file = origin.write_sparse_file("in")
    workspace = origin.clone("--sparse-file", sparse_file, env=SPARSE_INDEX_ENVIRONMENT)
    workspace.run("config", "advice.sparseIndexExpanded", "false")
    workspace.run("config", "core.fsync", "index")
    workspace.run("config", "--unset", "gc.pruneExpire")
    workspace.run("config", "--unset", "extensions.noop-v1")
    assert workspace.get_output("ls-files", "--sparse").split() == ["in/file", "out/"]

    run_command(command.split(), cwd=workspace.path)
    assert workspace.get_output("config", "core.fsync") == "added"
    assert workspace.get_output("config", "gc.pruneExpire") == "never"
    assert workspace.get_output("config", "extensions.noop-v1") == "true"
    assert workspace.get_output("ls-files", "--sparse").split() == ["in/file", "out/file"]
    origin.check_workspace(workspace, "main", ["in"])

    choices = {"index.sparse": "true", "gc.pruneExpire": "1.week.ago", "core.fsync": "none"}
    for key, value in choices.items():
        workspace.run("config", key, value)
    run_command(command.split(), cwd=workspace.path)
    assert {key: workspace.get_output("config", key) for key in choices} == choices


@pytest.mark.skipif(not LIBRARY_PYTHON.exists(), reason="run scripts/install-git-clients")
def test_libgit2_refuses_a_workspace_only_while_it_has_a_profile(origin):
    origin.commit({"in/file": "1", "out/file": "2"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"))
    command = [LIBRARY_PYTHON, "-c", "import pygit2; print(pygit2.Repository('.').status())"]
    result = run_command(command, cwd=workspace.path, check=False)
    assert result.returncode != 0 and "noop-v1" in result.stderr
    workspace.run_weir("sync", "--full")
    assert run_command(command, cwd=workspace.path).stdout == "{}\n"


def test_undoing_an_adoption_restores_the_settings_of_a_sparse_clone(origin, tmp_path):
    origin.commit({"in/file": "1", "out/file": "2"})
    path = tmp_path / "stock"
    origin.source.run("clone", "-q", "--filter=blob:none", "--sparse", origin.url, path)
    for arguments in [["adopt"], ["status"]]:
        run_command(["weir", *arguments], cwd=path)
    assert "noop-v1" in (path / ".git/config").read_text()
    run_command(["weir", "adopt", "--undo"], cwd=path)
    assert "noop-v1" not in (path / ".git/config").read_text()


def test_a_push_gets_the_blobs_of_tags_from_two_other_promisors(origin, tmp_path):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    for name in ["audio", "engine"]:
        path = tmp_path / name
        workspace.run("init", "-q", path)
        for key in ["uploadpack.allowFilter", "uploadpack.allowAnySHA1InWant"]:
            workspace.run("-C", path, "config", key, "true")
        for version in range(3):
            (path / name).write_text(f"{name} {version}")
            workspace.run("-C", path, "add", name)
            workspace.run("-C", path, "commit", "-qm", "Change")
        workspace.run("-C", path, "tag", f"{name}-release")
        workspace.run("remote", "add", name, f"file://{path}")
        workspace.run("fetch", "-q", "--filter=blob:none", name, "tag", f"{name}-release")
        workspace.run("merge", "--allow-unrelated-histories", "-m", "Merge", f"{name}-release")
    workspace.run("push", "-q", "origin", "main")
    origin.source.run("fetch", "-q", origin.url, "main")
    assert origin.source.get_output("show", "FETCH_HEAD^2~2:engine") == "engine 0"


def test_git_status_works_after_a_directory_outside_the_profile_replaces_a_file(origin):
    origin.commit({"in/file": "1", "out": "2"})
    origin.commit({"out": None, "out/file": "3"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"))
    workspace.run("reset", "-q", "--soft", "HEAD~")
    assert workspace.get_git_status() == ["D  out", "A  out/file"]


def test_a_flush_covers_the_state_of_other_worktrees(git, origin, tmp_path):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("worktree", "add", "-q", "--detach", tmp_path / "linked")
    linked = git.open(tmp_path / "linked")
    linked.commit_files({"file": "2"})
    linked.run("rebase", "-i", "HEAD~", env={"GIT_SEQUENCE_EDITOR": "sed -i 1ibreak"})
    synced = {path for name, path in record_calls(["fetch"], workspace.path) if name == "sync"}
    directory = workspace.path / ".git/worktrees/linked"
    names = ["HEAD", "index", "logs/HEAD", "rebase-merge/git-rebase-todo"]
    assert {directory / name for name in names} <= synced


def swap_index_offsets(workspace, first_id, second_id):
    """Swaps the offsets of two objects in the index of their pack."""
    for path in workspace.path.glob(".git/objects/pack/*.idx"):
        data = bytearray(path.read_bytes())
        if bytes.fromhex(first_id) in data:
            (entry_count,) = struct.unpack_from(">I", data, 1028)
            first, second = (
                1032 + 24 * entry_count + (data.index(bytes.fromhex(id)) - 1032) // 5
                for id in (first_id, second_id)
            )
            offsets = [struct.unpack_from(">I", data, position) for position in (first, second)]
            struct.pack_into(">I", data, first, *offsets[1])
            struct.pack_into(">I", data, second, *offsets[0])
            path.unlink()
            path.write_bytes(data)
            return
    raise AssertionError(f"no pack has {first_id}")


def test_cat_repairs_a_pack_whose_index_leads_to_another_blob(origin):
    origin.commit({"first": "first content", "second": "other text"})
    workspace = origin.clone()
    ids = [workspace.resolve_revision(f"HEAD:{name}") for name in ["first", "second"]]
    swap_index_offsets(workspace, *ids)
    assert workspace.run_weir("cat", "HEAD:first").stdout == "first content"
    workspace.check_integrity()


@pytest.fixture
def topic(origin):
    """A workspace, and the last commit of the fetched branch "topic", which has two."""
    base = origin.commit({"file": "base"})
    origin.commit({"file": "topic"}, branch="topic", parent=base)
    tip = origin.commit({"art/level/file": "topic"}, branch="topic")
    origin.commit({"file": "main"})
    return origin.clone(), tip


def test_a_sync_to_a_commit_id_renews_pins(origin, topic):
    workspace, tip = topic
    workspace.run("branch", "--no-track", "work", tip)
    origin.push(":topic")
    make_renewal_due(workspace)
    workspace.run_weir("sync", "--no-fetch", workspace.resolve_revision())
    assert read_ledger_pins(workspace) == set()
    workspace.run_weir("sync", origin.commit({"file": "later"}))
    assert read_ledger_pins(workspace) == {tip}


def test_a_local_tag_with_the_id_of_a_server_tag_is_pinned(origin, topic):
    workspace, tip = topic
    origin.push("topic:refs/tags/nightly")
    workspace.run_weir("fetch")
    workspace.run("tag", "good-build", tip)
    origin.push(":topic", "+main:refs/tags/nightly")
    make_renewal_due(workspace)
    workspace.run_weir("sync")
    assert read_ledger_pins(workspace) == {tip}


def test_the_remaining_commits_of_a_stopped_cherry_pick_are_pinned(origin, topic):
    workspace, tip = topic
    assert workspace.run("cherry-pick", f"{tip}~", tip, check=False).returncode == 1
    origin.push(":topic")
    assert tip in get_pinned_ids(workspace)


def test_a_commit_that_was_added_to_a_rebase_is_pinned(origin, topic):
    workspace, tip = topic
    editor = f"printf 'break\\npick {tip[:8]}\\n' >"
    workspace.run("rebase", "-i", "HEAD~", env={"GIT_SEQUENCE_EDITOR": editor})
    origin.push(":topic")
    assert get_pinned_ids(workspace) == {tip}


def test_the_refs_of_another_worktree_are_pinned(git, origin, topic, tmp_path):
    workspace, tip = topic
    workspace.run("worktree", "add", "-q", "--detach", tmp_path / "linked")
    git.open(tmp_path / "linked").run("update-ref", "refs/bisect/bad", tip)
    origin.push(":topic")
    assert get_pinned_ids(workspace) == {tip}


def test_the_blobs_of_a_tagged_tree_are_pinned(origin, topic):
    workspace, tip = topic
    workspace.run("tag", "level", f"{tip}:art")
    origin.push(":topic")
    assert get_pinned_ids(workspace) == {workspace.resolve_revision(f"{tip}:art/level/file")}


def test_an_absent_tree_of_a_local_commit_is_pinned(origin):
    base = origin.commit({"src/file": "base"})
    origin.commit({"art/level/file": "topic"}, branch="topic", parent=base)
    options = ["--filter=tree:0", "--sparse-file", origin.write_sparse_file("src")]
    workspace = origin.clone(*options)
    tree = origin.source.resolve_revision("topic:art")
    root = workspace.get_output("mktree", "--missing", stdin=f"040000 tree {tree}\tart\n")
    workspace.run("branch", "work", workspace.get_output("commit-tree", "-m1", "-p", base, root))
    origin.push(":topic")
    assert tree not in workspace.list_objects()
    assert get_pinned_ids(workspace) == {tree}


def test_the_base_below_commits_that_went_to_another_url_is_pinned(origin, topic):
    workspace, tip = topic
    workspace.run("switch", "-qc", "work", tip)
    for index in range(20):
        workspace.commit_files({"mine": str(index)})
    workspace.run("update-ref", "refs/remotes/origin/work", "HEAD")  # As after a push to a pushurl.
    workspace.run("switch", "-q", "main")
    forget_reflogs(workspace)
    origin.commit({"file": "later"})
    origin.push(":topic")
    make_renewal_due(workspace)
    workspace.run_weir("sync")
    assert read_ledger_pins(workspace) == {tip}


def test_a_damaged_index_of_another_worktree_blocks_no_pin(origin, topic, tmp_path):
    workspace, tip = topic
    workspace.run("branch", "--no-track", "work", tip)
    workspace.run("worktree", "add", "-q", "--detach", tmp_path / "linked")
    (workspace.path / ".git/worktrees/linked/index").write_bytes(b"damaged" * 20)
    origin.push(":topic")
    assert workspace.run_weir("pin", check=False).returncode == 8
    assert read_ledger_pins(workspace) == {tip}


def test_deleted_server_tags_leave_room_for_the_pins_of_branches(origin, topic):
    workspace, tip = topic
    names = [f"refs/tags/build-{index}" for index in range(1001)]
    stream = "".join(
        f"commit {name}\ncommitter T <t@example.com> {index + 1} +0000\ndata 0\nfrom {tip}~2\n"
        for index, name in enumerate(names)
    )
    origin.source.run("fast-import", "--quiet", stdin=stream)
    origin.push("refs/tags/*")
    workspace.run_weir("fetch")
    workspace.run("branch", "--no-track", "work", tip)
    origin.push(":topic", *(f":{name}" for name in names))
    result = workspace.run_weir("pin", check=False)
    assert result.returncode != 0 and "quota of pins" in result.stderr
    pins = read_ledger_pins(workspace)
    assert {tip, workspace.resolve_revision(names[-1])} <= pins and len(pins) == 801

    # With the quota exhausted, a new base does not keep the old one from being renewed.
    workspace.run_weir("pin", *names[:199])
    workspace.run("branch", "--no-track", "other-work", names[200])
    ledger = workspace.path / ".git/weir/promises"
    ledger.write_text("weir-promises 1\n")
    assert workspace.run_weir("pin", check=False).returncode != 0
    assert read_ledger_pins(workspace) == pins


def test_a_chain_of_deleted_server_tags_leaves_room_for_an_older_tag(origin, topic):
    workspace, tip = topic
    workspace.run("tag", "mine", tip)
    names = [f"refs/tags/build-{index}" for index in range(900)]
    stream = "".join(
        f"commit {name}\ncommitter T <t@example.com> {2 * 10**9 + index} +0000\ndata 0\n"
        f"from {names[index - 1] if index else tip + '~2'}\n"
        for index, name in enumerate(names)
    )
    origin.source.run("fast-import", "--quiet", stdin=stream)
    origin.push("refs/tags/*")
    workspace.run_weir("fetch")
    origin.push(":topic", *(f":{name}" for name in names))
    assert {tip, workspace.resolve_revision(names[-1])} <= get_pinned_ids(workspace)


def test_evict_waits_for_a_command_in_another_worktree(origin, tmp_path):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    origin.commit({"file": "2"})
    workspace.run_weir("sync")
    workspace.run("worktree", "add", "-q", "--detach", tmp_path / "linked")
    blob = origin.source.resolve_revision("main~:file")
    command = ["flock", workspace.path / ".git/worktrees/linked", "sh", "-c", "echo; read line"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env=make_environment(), **pipes) as holder:
        holder.stdout.readline()
        assert workspace.run_weir("evict", check=False).returncode == 3
        assert blob in workspace.list_objects()
    workspace.run_weir("evict")
    assert blob not in workspace.list_objects()


def test_a_submodule_gets_the_fsync_setting(git, origin, cluster, tmp_path):
    library = Origin(git, tmp_path / "library", cluster.get_url(cluster.create_repository()))
    modules = f'[submodule "library"]\npath = library\nurl = {library.url}\n'
    origin.commit({".gitmodules": modules, "library": make_submodule(library.commit({"a": "1"}))})
    workspace = origin.clone("--recurse-submodules")
    assert git.open(workspace.path / "library").get_output("config", "core.fsync") == "added"
