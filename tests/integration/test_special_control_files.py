"""Named pipes in place of the files that Git opens in a working tree."""

import os

import pytest
from support.workspaces import make_submodule

CONTROL_FILE_NAMES = [".gitattributes", ".gitignore", ".gitmodules"]
FILES = {
    ".gitattributes": "*.txt filter=rot\n",
    ".gitignore": "*.o\n",
    ".weir/profiles/code": "src\n",
    "art/file": "1",
    "src/deep/changed.txt": "1",
    "src/deep/edited.txt": "1",
}
FILTER_ENVIRONMENT = {
    "GIT_CONFIG_COUNT": "2",
    "GIT_CONFIG_KEY_0": "filter.rot.clean",
    "GIT_CONFIG_VALUE_0": "tr 12 21",
    "GIT_CONFIG_KEY_1": "filter.rot.smudge",
    "GIT_CONFIG_VALUE_1": "tr 12 21",
}


def replace_with_pipe(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    os.mkfifo(path)


@pytest.mark.parametrize("cleans", [False, True], ids=["force", "clean"])
@pytest.mark.parametrize("options", [(), ("--profile", "code"), ("--agent",), ("--virtual",)])
def test_a_forced_sync_does_not_block_on_pipes(origin, library, daemon, options, cleans):
    env = None if "--virtual" in options else FILTER_ENVIRONMENT  # A mount runs no filter driver.
    origin.commit(FILES)
    library.commit(FILES)
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    options += ("--recurse-submodules",)
    workspace = origin.clone(*options, env=env)
    gitlink = make_submodule(library.commit({"src/deep/changed.txt": "22"}))
    origin.commit({"src/deep/changed.txt": "22", "lib": gitlink})
    for root in [workspace.path, workspace.path / "lib"]:
        (root / "src/deep/edited.txt").write_text("3")
        replace_with_pipe(root / ".weir/profiles/code")
        for directory in [".", "src", "src/deep", "art", "src/new", "new/deep"]:
            for name in CONTROL_FILE_NAMES:
                replace_with_pipe(root / directory / name)

    clean_options = ["--clean"] if cleans else []
    workspace.run_weir("sync", "--force", "--recurse-submodules", *clean_options, env=env)
    for root in [workspace.path, workspace.path / "lib"]:
        assert (root / "src/deep/changed.txt").read_text() == ("11" if env else "22")
        assert (root / "src/deep/edited.txt").read_text() == ("2" if env else "1")
        assert (root / ".gitignore").is_file() and (root / ".gitattributes").is_file()
    if cleans:
        assert not [path for path in workspace.path.rglob("*") if path.is_fifo()]
        workspace.run_weir("verify", "--clean", env=env)


def test_a_clean_does_not_block_on_a_pipe_that_an_untracked_rule_hid(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    (workspace.path / ".gitignore").write_text("hidden\n")
    replace_with_pipe(workspace.path / "hidden/deep/.gitignore")
    workspace.run_weir("sync", "--force", "--clean")
    origin.check_workspace(workspace, "main")


@pytest.mark.parametrize(
    "arguments, path",
    [
        *((["status"], name) for name in CONTROL_FILE_NAMES),
        (["submit", "-m", "Edit", "src/deep/edited.txt"], "src/.gitignore"),
        (["submit", "-m", "Edit"], "src/deep/.gitignore"),
        (["revert", "src"], "src/deep/.gitignore"),
        (["sync"], "src/deep/.gitattributes"),
        (["verify", "--clean"], "new/deep/.gitignore"),
    ],
)
def test_other_commands_name_the_pipe_and_keep_it(origin, arguments, path):
    origin.commit(FILES)
    workspace = origin.clone(env=FILTER_ENVIRONMENT)
    origin.commit({"src/deep/changed.txt": "22"})
    (workspace.path / "src/deep/changed.txt").touch()
    replace_with_pipe(workspace.path / path)
    result = workspace.run_weir(*arguments, env=FILTER_ENVIRONMENT, check=False)
    assert result.returncode == 3 and f"'{path}' is a pipe" in result.stderr
    assert (workspace.path / path).is_fifo()
    assert (workspace.path / "src/deep/changed.txt").read_text() == "2"


@pytest.mark.parametrize("options", [(), ("--virtual",)], ids=["real", "virtual"])
def test_status_names_a_pipe_below_the_root(origin, daemon, options):
    origin.commit({".gitignore": "output\n", "src/deep/file": "1"})
    workspace = origin.clone(*options)
    for directory in ("src/deep", "output"):
        replace_with_pipe(workspace.path / directory / ".gitignore")
    warning = "cannot list the new files: 'src/deep/.gitignore' is a pipe"
    assert warning in workspace.run_weir("status").stderr
