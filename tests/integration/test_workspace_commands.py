"""The arguments, results and errors of clone, sync, fetch, cat and verify."""

import json
import os
import pty
import subprocess

import pytest
from support import find_program, run_command, run_weir
from support.programs import make_environment


def list_names(directory):
    return sorted(path.name for path in directory.iterdir())


def test_clone_of_branch_tag_and_revision(origin):
    first = origin.commit({"file": "1"})
    second = origin.commit({"file": "2"}, branch="topic", parent=first)
    origin.commit({"file": "3"})
    origin.source.run("tag", "-a", "-m", "Release", "v1", first)
    origin.push("v1")
    for option, value, branch, commit in [
        ("--branch", "topic", "topic", second),
        ("--branch", "v1", None, first),
        ("--revision", second, None, second),
    ]:
        workspace = origin.clone(option, value, name=value)
        origin.check_workspace(workspace, commit)
        assert workspace.get_json("status")["branch"] == branch


def test_clone_of_empty_repository_then_sync(origin):
    workspace = origin.clone()
    assert workspace.get_json("sync")["commit"] is None
    origin.commit({"file": "1"})
    workspace.run_weir("sync")
    origin.check_workspace(workspace, "main")


def test_clone_into_current_directory_and_default_name(origin, repository, tmp_path):
    origin.commit({"file": "1"})
    (tmp_path / "here").mkdir()
    inode = (tmp_path / "here").stat().st_ino
    run_weir("clone", origin.url, ".", cwd=tmp_path / "here")
    assert (tmp_path / "here").stat().st_ino == inode
    assert list_names(tmp_path / "here") == [".git", "file"]
    run_weir("clone", origin.url, cwd=tmp_path)
    assert list_names(tmp_path / repository) == [".git", "file"]


@pytest.mark.parametrize(
    "options, exit_code, text",
    [
        (["--branch", "nonesuch"], 4, "'nonesuch'"),
        (["--revision", "1" * 40], 4, "1" * 40),
        (["--revision", "main"], 2, "'main' is not a full commit id; for a branch or a tag"),
        (["--filter", "blob:some"], 2, "blob:some"),
        (["--profile", "nonesuch"], 4, "'nonesuch'"),
        (["--sparse-file", "nonesuch.txt"], 4, "nonesuch.txt"),
        (["--frobnicate"], 2, "--frobnicate"),
    ],
)
@pytest.mark.parametrize("is_existing", [False, True])
def test_failed_clone_leaves_nothing(origin, tmp_path, options, exit_code, text, is_existing):
    origin.commit({"file": "1"})
    parent = tmp_path / "parent"
    parent.mkdir()
    destination = parent if is_existing else parent / "clone"
    result = run_weir("--json", "clone", origin.url, destination, *options, check=False)
    assert result.returncode == exit_code
    assert text in result.stderr and text in json.loads(result.stdout)["error"]["message"]
    assert list_names(parent) == []


def test_clone_refuses_a_used_directory(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    result = run_weir("clone", origin.url, workspace.path, check=False)
    assert result.returncode == 3 and "not an empty directory" in result.stderr
    origin.check_workspace(workspace, "main")


def test_sync_resolves_each_kind_of_revision(origin):
    first = origin.commit({"file": "1"})
    workspace = origin.clone()
    second = origin.commit({"file": "2"})
    topic = origin.commit({"file": "3"}, branch="team/topic", parent=first)
    other = origin.commit({"file": "4"}, branch="other", parent=first)
    origin.source.run("tag", "-a", "-m", "Release", "v1", second)
    origin.push("v1")
    for revision, branch, commit in [
        ("team/topic", "team/topic", topic),
        ("v1", None, second),
        ("HEAD~1", None, first),
        (other[:10], None, other),
        ("origin/main^", None, first),
        ("main", "main", second),
    ]:
        result = workspace.get_json("sync", revision)
        assert (result["branch"], result["commit"]) == (branch, commit)
        origin.check_workspace(workspace, commit)
    assert (
        workspace.get_output("rev-parse", "--abbrev-ref", "team/topic@{u}") == "origin/team/topic"
    )
    assert workspace.resolve_revision("@{-1}") == first

    assert workspace.run_weir("sync", "nonesuch", check=False).returncode == 4
    workspace.run_weir("sync", first)
    result = workspace.run_weir("sync", check=False)
    assert result.returncode == 2 and "detached" in result.stderr


def test_fetch_follows_moved_and_deleted_refs(origin):
    first = origin.commit({"file": "1"})
    origin.push(f"{first}:refs/heads/topic", f"{first}:refs/tags/nightly")
    workspace = origin.clone()
    workspace.run("tag", "mine")
    second = origin.commit({"file": "2"})
    origin.push(":topic")
    origin.push(f"{second}:refs/heads/topic/new", f"+{second}:refs/tags/nightly")
    origin.push(f"{second}:refs/tags/mine")
    result = workspace.run_weir("fetch", "--json")
    assert {ref["name"]: ref["new"] for ref in json.loads(result.stdout)["refs"]} == {
        "refs/remotes/origin/main": second,
        "refs/remotes/origin/topic": None,
        "refs/remotes/origin/topic/new": second,
        "refs/tags/nightly": second,
    }
    assert "keeping the local tag 'refs/tags/mine'" in result.stderr
    assert workspace.resolve_revision("mine") == first
    origin.check_workspace(workspace, first)
    assert workspace.get_json("fetch")["refs"] == []


def test_sync_in_a_clone_made_by_stock_git(origin, tmp_path):
    origin.commit({"a/file": "1", "b/file": "1"})
    clone = origin.git.clone(origin.url, tmp_path / "stock", "--filter=blob:none")
    clone.run("sparse-checkout", "set", "--cone", "--no-sparse-index", "a")
    origin.commit({"a/file": "2", "b/file": "2", "c/file": "2"})
    run_weir("sync", cwd=clone.path / "a")
    assert clone.get_output("ls-files", "-t", "--sparse").split("\n") == [
        "H a/file",
        "S b/file",
        "S c/file",
    ]
    assert (clone.path / "a/file").read_text() == "2"
    assert clone.get_output("status", "--porcelain") == ""


def test_cat(origin):
    content = bytes(range(256))
    first = origin.commit({"src/file": content})
    origin.commit({"src/file": "new"})
    workspace = origin.clone()
    blob = origin.source.resolve_revision(f"{first}:src/file")
    assert blob not in workspace.list_objects()
    assert workspace.run_weir("cat", blob, binary=True).stdout == content
    assert blob in workspace.list_objects()
    assert (
        run_weir("cat", "HEAD~1:./file", cwd=workspace.path / "src", binary=True).stdout == content
    )
    for name in ["HEAD", "HEAD:src"]:
        assert (
            workspace.run_weir("cat", name).stdout == workspace.run("cat-file", "-p", name).stdout
        )
    for name in ["HEAD:nonesuch", "nonesuch:src", "1" * 40]:
        assert workspace.run_weir("cat", name, check=False).returncode == 4


def test_cat_of_a_new_commit_leaves_no_gap_in_the_history(origin):
    origin.commit({"file": "0"})
    workspace = origin.clone()
    commits = [origin.commit({"file": str(number)}) for number in range(1, 4)]
    assert workspace.run_weir("cat", f"{commits[-1]}:file").stdout == "3"
    assert set(commits) <= workspace.list_objects()
    workspace.run_weir("sync", commits[-1])
    workspace.check_integrity()


def test_verify_tells_edits_from_damage(origin):
    origin.commit({"file": "content " * 50})
    workspace = origin.clone()
    (workspace.path / "file").write_text("edited")
    assert workspace.get_json("verify")["changes"]["modified"] == ["file"]
    assert workspace.run_weir("verify", "--clean", check=False).returncode == 3
    for pack in (workspace.path / ".git/objects/pack").glob("*.pack"):
        original = pack.read_bytes()
        pack.chmod(0o644)
        pack.write_bytes(original[:20] + bytes([original[20] ^ 1]) + original[21:])
        result = workspace.run_weir("verify", check=False)
        assert result.returncode == 8 and pack.name in result.stderr
        pack.write_bytes(original)
    workspace.run_weir("verify")


def test_command_outside_a_workspace(tmp_path):
    result = run_weir("sync", cwd=tmp_path, check=False)
    assert result.returncode == 4 and str(tmp_path) in result.stderr


def test_progress_bars_appear_on_a_terminal_only(origin, tmp_path):
    origin.commit({"file": "1" * (9 << 20)})
    assert run_weir("clone", origin.url, tmp_path / "piped").stderr == ""
    reader, terminal = pty.openpty()
    command = [find_program("weir"), "clone", origin.url, tmp_path / "interactive"]
    subprocess.run(command, stderr=terminal, env=make_environment(), check=True)
    os.write(terminal, b"END")
    output = b""
    while not output.endswith(b"END"):
        output += os.read(reader, 4096)
    os.close(terminal)
    os.close(reader)
    assert b"History " in output and b"100% 1/1" in output
    assert b"100% 9.0 MiB/9.0 MiB" in output


def test_completion_offers_subcommands_and_options():
    script = """
        source <(weir completion)
        COMP_WORDS=(weir profile sw) COMP_CWORD=2 && _weir && echo "${COMPREPLY[@]}"
        COMP_WORDS=(weir -q sync --spa) COMP_CWORD=3 && _weir && echo "${COMPREPLY[@]}"
    """
    assert run_command(["bash", "-c", script]).stdout.split() == ["switch", "--sparse-file"]
