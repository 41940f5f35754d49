"""Sparse files, named profiles and `weir profile`."""

import pytest
from support.workspaces import SPARSE_INDEX_ENVIRONMENT

FILES = {
    "README": "root",
    "src/build": "parent",
    "src/engine/a": "engine",
    "src/game/b": "game",
    "audio/c": "audio",
    "art/deep/d": "art",
    ".weir/profiles/engine": "# The engine team\nsrc/engine\n",
    ".weir/profiles/game": "%include engine\n%include game\nsrc/game\n",
    ".weir/profiles/teams/audio": "audio\n",
}


@pytest.fixture(autouse=True)
def first_commit(origin):
    return origin.commit(FILES)


def test_profile_with_includes_uses_a_sparse_index(origin):
    workspace = origin.clone("--profile", "game", env=SPARSE_INDEX_ENVIRONMENT)
    assert workspace.get_output("ls-files", "--sparse").split() == [
        ".weir/",
        "README",
        "art/",
        "audio/",
        "src/build",
        "src/engine/a",
        "src/game/b",
    ]
    assert origin.source.resolve_revision("main:art/deep/d") not in workspace.list_objects()
    origin.check_workspace(workspace, "main", ["src/engine", "src/game"])
    assert workspace.get_output("sparse-checkout", "list").split() == ["src/engine", "src/game"]
    workspace.check_integrity()


def test_list_show_add_and_switch(origin):
    workspace = origin.clone("--profile", "engine")
    assert workspace.run_weir("profile", "list").stdout == "* engine\n  game\n  teams/audio\n"
    assert workspace.run_weir("profile", "show", "game").stdout == "src/engine\nsrc/game\n"

    result = workspace.get_json("profile", "add", "teams/audio", "--directory", "art")
    assert (result["written_files"], result["fetched_blobs"]) == (2, 2)
    directories = ["art", "audio", "src/engine"]
    assert workspace.get_json("profile", "show") == {
        "profiles": ["engine", "teams/audio"],
        "directories": directories,
    }
    workspace.run_weir("sync")
    origin.check_workspace(workspace, "main", directories)
    workspace.run_weir("profile", "switch", "teams/audio")
    origin.check_workspace(workspace, "main", ["audio"])
    workspace.run_weir("profile", "switch", "--full")
    origin.check_workspace(workspace, "main")


def test_sync_follows_a_changed_profile(origin):
    workspace = origin.clone("--profile", "game")
    origin.commit({".weir/profiles/engine": "audio\n"})
    workspace.run_weir("sync")
    origin.check_workspace(workspace, "main", ["audio", "src/game"])

    origin.commit({".weir/profiles/game": None, "src/game/b": None})
    warnings = workspace.run_weir("sync").stderr
    assert "no profile 'game'" in warnings and "'src/game'" in warnings
    origin.check_workspace(workspace, "main", ["audio", "src/game"])


def test_git_sparse_checkout_replaces_the_profile(origin):
    workspace = origin.clone("--profile", "engine")
    workspace.run("sparse-checkout", "add", "audio")
    origin.commit({"audio/c": "changed", "art/deep/d": "changed"})
    assert workspace.get_json("sync")["sparse"]["profiles"] == []
    origin.check_workspace(workspace, "main", ["audio", "src/engine"])


def test_patterns_not_in_cone_form_need_a_new_selection(origin):
    workspace = origin.clone()
    workspace.run("sparse-checkout", "set", "--no-cone", "a")
    result = workspace.run_weir("sync", check=False)
    assert result.returncode == 2 and "cone form" in result.stderr
    workspace.run_weir("sync", "--profile", "engine")
    origin.check_workspace(workspace, "main", ["src/engine"])


def test_misspelt_names_are_reported(origin):
    workspace = origin.clone("--profile", "engine")
    result = workspace.run_weir("sync", "--profile", "engin", check=False)
    assert result.returncode == 4 and "'engin' (did you mean 'engine'?)" in result.stderr
    sparse_file = origin.write_sparse_file("src/Game", "README")
    result = workspace.run_weir("sync", "--sparse-file", sparse_file, check=False)
    assert result.returncode == 4
    assert "\n  'README'\n  'src/Game' (did you mean 'src/game'?)" in result.stderr
    origin.check_workspace(workspace, "main", ["src/engine"])


@pytest.mark.parametrize("line", ["src/*", "../src", "%import engine", "!art"])
def test_invalid_line_is_named(origin, line):
    sparse_file = origin.write_sparse_file("audio", "", line)
    result = origin.clone().run_weir("sync", "--sparse-file", sparse_file, check=False)
    assert result.returncode == 2
    assert "directories.txt" in result.stderr and "line 3" in result.stderr


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_files_saved_on_windows(origin, tmp_path, encoding):
    content = "%include  teams/audio \r\n\r\n src\\game\\ \r\n# comment".encode(encoding)
    (tmp_path / "saved.txt").write_bytes(content)
    origin.commit({".weir/profiles/saved": content})
    for name, options in enumerate(
        [["--sparse-file", tmp_path / "saved.txt"], ["--profile", "saved"]]
    ):
        origin.check_workspace(
            origin.clone(*options, name=str(name)), "main", ["audio", "src/game"]
        )


def test_sparse_file_with_quoted_paths_and_comments(origin):
    directories = ["art", "caf\u00e9", "Level #2", "a # b", 'say "hi"']
    origin.commit({f"{directory}/file": "content" for directory in directories})
    quoted = origin.source.get_output("ls-tree", "--name-only", "main", *directories[1::3])
    lines = [*quoted.splitlines(), "art\t# models", "Level #2  # maps", '"a # b" # odd']
    sparse_file = origin.write_sparse_file(*lines, "%include engine # the core")
    workspace = origin.clone("--sparse-file", sparse_file)
    assert workspace.get_json("profile", "show")["directories"] == sorted(
        [*directories, "src/engine"]
    )


@pytest.mark.parametrize("line", ["art #models", '"src\\game"', '"art\\top"', '"art', '"a" "b"'])
def test_ambiguous_line_is_refused(origin, line):
    workspace = origin.clone()
    sparse_file = origin.write_sparse_file("audio", line)
    result = workspace.run_weir("sync", "--sparse-file", sparse_file, check=False)
    assert result.returncode == 2 and "line 2: " in result.stderr


def rebase_onto_changed_profile(origin):
    workspace = origin.clone("--profile", "engine")
    origin.commit({".weir/profiles/engine": "src/engine\naudio\n"})
    workspace.commit_files({"src/engine/a": "edited"})
    assert workspace.run_weir("status").stderr == ""
    workspace.run_weir("fetch")
    workspace.run("rebase", "-q", "origin/main")
    return workspace


def test_status_reports_a_profile_that_a_rebase_changed(origin):
    workspace = rebase_onto_changed_profile(origin)
    assert "run 'weir sync HEAD'" in workspace.run_weir("status").stderr
    workspace.run_weir("sync", "HEAD")
    assert (workspace.path / "audio/c").exists()
    assert workspace.get_output("branch", "--show-current") == "main"
    assert workspace.run_weir("status").stderr == ""


def test_submit_applies_a_profile_that_a_rebase_changed(origin):
    workspace = rebase_onto_changed_profile(origin)
    commit = workspace.resolve_revision()
    workspace.run_weir("submit")
    assert (workspace.path / "audio/c").read_text() == "audio"
    assert workspace.resolve_revision() == commit
    assert workspace.get_git_status() == []
