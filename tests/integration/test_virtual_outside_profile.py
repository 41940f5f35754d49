"""A mount's commands, with entries outside its profile."""

import pytest
from support.workspaces import make_link

pytestmark = pytest.mark.usefixtures("daemon")


@pytest.mark.parametrize("has_file", [False, True], ids=["empty", "with-file"])
def test_sync_removes_or_refuses_a_directory_at_a_skipped_file(origin, has_file):
    origin.commit({"inside/file": "1", "tools/readme": "1"})
    workspace = origin.clone("--virtual", "--sparse-file", origin.write_sparse_file("inside"))
    directory = workspace.path / "tools/sdk/nested"
    directory.mkdir(parents=True)
    origin.commit({"tools/sdk": make_link("sdk-2")})
    if has_file:
        (directory / "notes").write_text("mine")
        result = workspace.run_weir("sync", check=False)
        assert result.returncode == 3
        assert "tools/sdk" in result.stderr
        assert (directory / "notes").read_text() == "mine"
        (directory / "notes").unlink()
    workspace.run_weir("sync")
    assert not directory.parent.exists()
    assert workspace.get_git_status() == []


def test_status_does_not_expand_a_directory_past_the_limits(origin):
    parent = origin.commit({"inside/file": "1"})
    source = origin.source
    inside = tree = source.resolve_revision(f"{parent}:inside")
    for _ in range(40):
        listing = f"040000 tree {tree}\ta\n040000 tree {tree}\tb\n"
        tree = source.get_output("mktree", stdin=listing)
    listing = f"040000 tree {inside}\tinside\n040000 tree {tree}\toutside\n"
    root = source.get_output("mktree", stdin=listing)
    commit = source.get_output("commit-tree", "-m", "large", "-p", parent, root)
    origin.push(f"{commit}:refs/heads/main")
    workspace = origin.clone("--virtual", "--sparse-file", origin.write_sparse_file("inside"))
    (workspace.path / "inside/file").write_text("edited")
    trace_path = workspace.path.parent / "trace"
    # The limit ends a Git that expands the index before it exhausts the machine's memory.
    env = {"GIT_TRACE2_EVENT": str(trace_path), "GIT_ALLOC_LIMIT": "8m"}
    assert "inside/file" in workspace.run_weir("status", env=env).stdout
    assert "ensure_full_index" not in trace_path.read_text()


def test_status_reads_no_tree_outside_the_profile(origin):
    origin.commit({"inside/file": "1", "inside/other": "1", "outside/nested/file": "2"})
    sparse_file = origin.write_sparse_file("inside")
    workspace = origin.clone("--virtual", "--filter", "tree:0", "--sparse-file", sparse_file)
    (workspace.path / "inside/file").write_text("staged")
    workspace.run("add", "inside/file")
    (workspace.path / "inside/other").write_text("edited")
    workspace.run("config", "remote.origin.url", origin.url.replace(".git", "-absent.git"))
    output = workspace.run_weir("status", "--offline").stdout
    assert "inside/file" in output
    assert "inside/other" in output
