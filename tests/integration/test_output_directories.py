"""Output directories of a virtual workspace, and `weir sync --clean-ignored`."""

import os
import re

import pytest
from support.programs import PROJECT_ROOT, run_command, run_weir
from support.workspaces import make_link, make_submodule, read_working_tree

pytestmark = pytest.mark.usefixtures("daemon")
both_kinds = pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])


def write_files(root, *paths):
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(path)


def test_parent_of_an_output_directory_is_the_workspace(origin):
    origin.commit({"config.mk": "version 1"})
    workspace = origin.clone("--virtual", "--output-directory", "out/debug")
    outputs = workspace.path / "out/debug"
    run_command(["sed", "-i", "s/1/edited/", "../../config.mk"], cwd=outputs)
    assert workspace.get_git_status() == [" M config.mk"]
    assert run_command(["git", "rev-parse", "--show-prefix"], cwd=outputs).stdout == "out/debug/\n"

    run_weir("unmount", workspace.path)
    moved = workspace.path.rename(workspace.path.with_name("moved"))
    origin.clone("--virtual")
    run_weir("mount", moved)
    assert (moved / "out/debug/../../config.mk").read_text() == "version edited"


@pytest.mark.parametrize("ignore_rules", ["", "!/out/debug\n"])
def test_only_clean_ignored_empties_an_output_directory(origin, ignore_rules):
    origin.commit({"file": "1", ".gitignore": ignore_rules})
    workspace = origin.clone("--virtual", "--output-directory", "out/debug")
    write_files(workspace.path, "out/debug/main.o", "out/untracked")
    origin.commit({"file": "2"})
    workspace.run_weir("sync", "--force", "--clean")
    assert set(read_working_tree(workspace.path / "out")) == {"debug", "debug/main.o"}
    workspace.run_weir("sync", "--force", "--clean", "--clean-ignored")
    assert set(read_working_tree(workspace.path / "out")) == {"debug"}
    assert workspace.get_git_status() == []


def test_renamed_output_directory_keeps_its_files(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone("--virtual", "--output-directory", "build")
    write_files(workspace.path, "build/game.pdb")
    assert workspace.get_git_status() == []
    (workspace.path / "build").rename(workspace.path / "build.old")
    workspace.run_weir("sync")
    assert os.listdir(workspace.path / "build") == []
    assert workspace.get_git_status() == ["?? build.old/game.pdb"]


@both_kinds
@pytest.mark.parametrize("directories", [None, ["src"]], ids=["full", "sparse"])
def test_clean_ignored_leaves_the_files_of_a_fresh_clone(origin, options, directories):
    files = {"src/main.c": "1", "src/tracked.o": "1", "art/a.psd": "1", "old/file": "1"}
    origin.commit({**files, ".gitignore": "*.o\ncache/\n"})
    sparse = ["--sparse-file", origin.write_sparse_file(*directories)] if directories else []
    workspace = origin.clone(*options, *sparse)
    ignored = ["a.o", "src/main.o", "art/a.o", "old/a.o", "cache/module/file", "private/file"]
    write_files(workspace.path, *ignored, "src/tracked.o", "untracked")
    (workspace.path / "private/.gitignore").write_text("*\n")
    workspace.run("init", "-q", "cache/repository")
    (workspace.path / "cache/module").chmod(0o555)
    origin.commit({"old/file": None})

    assert workspace.run_weir("sync", "--force", "--clean-ignored", check=False).returncode == 2
    workspace.run_weir("sync", "--force", "--clean")
    assert all((workspace.path / path).exists() for path in ignored)
    workspace.run_weir("sync", "--force", "--clean", "--clean-ignored")
    origin.check_workspace(workspace, "main", directories)


@both_kinds
def test_documented_recipe_for_a_job_without_old_outputs(origin, tmp_path, options):
    page = (PROJECT_ROOT / "docs/users/build-agents.md").read_text()
    [script] = re.findall(r"```sh\n(#!/bin/sh\n# Usage: fresh-checkout.sh.*?)```", page, re.DOTALL)
    path = tmp_path / "agent"
    for content in ("first", "second"):
        commit = origin.commit({"main.c": content, ".gitignore": "*.o\n"})
        run_command(["sh", "-s", origin.url, path, commit, *options], stdin=script)
        assert read_working_tree(path) == origin.read_git_checkout(commit)
        write_files(path, "main.c", "main.o", "log")


NEGATED_RULES = "*\n!*/\n!*.c\n!.gitignore\n"


@pytest.mark.parametrize("entry", ["file", "link", "submodule"])
def test_generated_gitignore_permits_a_commit_to_replace_its_directory(origin, library, entry):
    origin.commit({".gitignore": NEGATED_RULES})
    workspace = origin.clone("--virtual", "--output-directory", "out")
    assert os.listdir(workspace.path / "out") == [".gitignore"]
    gitlink = make_submodule(library.commit({"file": "1"}))
    origin.commit({"out": {"file": "1", "link": make_link("x"), "submodule": gitlink}[entry]})
    workspace.run_weir("sync")
    assert workspace.get_git_status() == []
    assert entry != "submodule" or os.listdir(workspace.path / "out") == []


def test_generated_gitignore_permits_a_submodule_to_add_that_path(origin, library):
    origin.commit({"lib": make_submodule(library.commit({".gitignore": NEGATED_RULES}))})
    workspace = origin.clone("--virtual", "--recurse-submodules", "--output-directory", "lib/out")
    write_files(workspace.path, "lib/out/generated.c")
    workspace.run_weir("sync", "--recurse-submodules")
    assert workspace.get_git_status() == []
    origin.commit({"lib": make_submodule(library.commit({"out/.gitignore": "*\n"}))})
    workspace.run_weir("sync", "--recurse-submodules")
    assert (workspace.path / "lib/out/.gitignore").read_text() == "*\n"


def test_sync_keeps_a_generated_edited_or_committed_gitignore(origin):
    origin.commit({".gitignore": NEGATED_RULES, "main.c": "1"})
    workspace = origin.clone("--virtual", "--output-directory", "out")
    write_files(workspace.path, "out/generated.c", "main.c")
    origin.commit({"main.c": "2"})
    assert "main.c" in workspace.run_weir("sync", check=False).stderr
    assert workspace.get_git_status() == [" M main.c"]
    workspace.run("restore", "main.c")

    path = workspace.path / "out/.gitignore"
    generated_rules = path.read_text()
    path.write_text("*.c\n")
    origin.commit({"out/.gitignore": generated_rules})
    assert workspace.run_weir("sync", check=False).returncode == 3
    assert path.read_text() == "*.c\n"

    path.unlink()
    workspace.run_weir("sync")
    origin.commit({"main.c": "3"})
    workspace.run_weir("sync")
    assert path.read_text() == generated_rules


def test_sync_does_not_rewrite_a_generated_gitignore(origin, library):
    gitlink = make_submodule(library.commit({".gitignore": NEGATED_RULES}))
    origin.commit({".gitignore": NEGATED_RULES, "lib": gitlink})
    options = ["--output-directory", "out", "--output-directory", "lib/out"]
    workspace = origin.clone("--virtual", "--recurse-submodules", *options)
    paths = [workspace.path / "out/.gitignore", workspace.path / "lib/out/.gitignore"]
    for path in paths:
        os.utime(path, (1, 1))
    gitlink = make_submodule(library.commit({"out/tracked.c": "1"}))
    origin.commit({"out/tracked.c": "1", "lib": gitlink})
    workspace.run_weir("sync", "--recurse-submodules")
    assert [path.stat().st_mtime for path in paths] == [1, 1]


def test_clean_keeps_outputs_that_a_submodule_does_not_ignore(origin, library):
    origin.commit({"lib": make_submodule(library.commit({".gitignore": NEGATED_RULES + "!.git*"}))})
    workspace = origin.clone("--virtual", "--recurse-submodules", "--output-directory", "lib/out")
    (workspace.path / "lib/out/.gitignore").unlink()
    outputs = ["lib/out/generated.c", "lib/out/.gitattributes"]
    write_files(workspace.path, *outputs, "lib/untracked.c")
    workspace.run_weir("sync", "--force", "--clean")
    assert all((workspace.path / path).exists() for path in outputs)
    assert not (workspace.path / "lib/untracked.c").exists()
    workspace.run_weir("sync", "--force", "--clean", "--clean-ignored")
    assert os.listdir(workspace.path / "lib/out") == [".gitignore"]


def clone_with_outputs(origin, output_directory, *options):
    """Returns a mount with its submodules, and with main.o in `output_directory`."""
    arguments = ["--virtual", "--recurse-submodules", "--output-directory", output_directory]
    workspace = origin.clone(*arguments, *options)
    write_files(workspace.path, f"{output_directory}/main.o")
    return workspace


@pytest.mark.parametrize("options", [[], ["--clean"]], ids=["force", "clean"])
@pytest.mark.parametrize("new_files", [{}, {"lib/new": "2"}], ids=["absent", "tree"])
def test_forced_removal_of_a_submodule_keeps_only_outputs(origin, library, options, new_files):
    first = origin.commit({"lib": make_submodule(library.commit({"out/tracked": "1"}))})
    workspace = clone_with_outputs(origin, "lib/out/debug")
    write_files(workspace.path, "lib/untracked", "lib/out/untracked")
    workspace.run("init", "-q", "lib/out/debug/dependency")
    outputs = read_working_tree(workspace.path / "lib/out/debug")
    expected = {"out", "out/debug", *(f"out/debug/{path}" for path in outputs)}
    origin.commit({"lib": None, **new_files})
    workspace.run_weir("sync", "--force", *options)
    assert set(read_working_tree(workspace.path / "lib")) - {"new"} == expected
    assert (workspace.path / "lib/new").exists() == bool(new_files)
    assert not (workspace.path / "lib/.git").exists()
    assert workspace.get_git_status() == []

    workspace.run_weir("sync", "--recurse-submodules", first)
    assert (workspace.path / "lib/out/tracked").read_text() == "1"
    assert (workspace.path / "lib/out/debug/main.o").exists()
    assert workspace.get_git_status() == []


@pytest.mark.parametrize("new_files", [{}, {"lib/file": "2"}], ids=["absent", "tree"])
def test_submodule_that_is_an_output_directory_keeps_outputs(origin, library, new_files):
    workspace = clone_with_outputs(origin, "lib")
    (workspace.path / "lib/file").write_text("edit")
    workspace.run_weir("sync", "--force", "--clean")
    assert (workspace.path / "lib/file").read_text() == "1"
    workspace.run_weir("sync", "--force", "--clean", "--clean-ignored")
    assert not (workspace.path / "lib/main.o").exists()

    write_files(workspace.path, "lib/main.o")
    origin.commit({"lib": None, **new_files})
    workspace.run_weir("sync", "--force", "--clean")
    assert (workspace.path / "lib/main.o").exists()
    assert (workspace.path / "lib/.git").exists() != bool(new_files)
    assert (workspace.path / "lib/file").read_text() == new_files.get("lib/file", "1")
    assert workspace.get_git_status() == []


@pytest.mark.parametrize("trigger", ["clean-ignored", "blob"])
def test_forced_sync_removes_a_submodule_with_its_outputs(origin, library, trigger):
    workspace = clone_with_outputs(origin, "lib/out")
    origin.commit({"lib": "blob" if trigger == "blob" else None})
    options = ["--clean-ignored"] if trigger == "clean-ignored" else []
    workspace.run_weir("sync", "--force", "--clean", *options)
    assert not (workspace.path / "lib/out/main.o").exists()
    assert workspace.get_git_status() == []


@pytest.mark.parametrize("is_ignored", [False, True])
def test_clean_keeps_outputs_in_a_former_submodule(origin, library, is_ignored):
    workspace = clone_with_outputs(origin, "lib/out")
    origin.commit({"lib": None, ".gitignore": "/lib\n" if is_ignored else ""})
    workspace.run_weir("sync")
    assert (workspace.path / "lib/.git").exists()
    workspace.run_weir("sync", "--force", "--clean")
    expected = {"out", ".git", "file"} if is_ignored else {"out"}
    assert set(os.listdir(workspace.path / "lib")) == expected
    assert (workspace.path / "lib/out/main.o").exists()


def test_clean_keeps_outputs_in_a_removed_nested_submodule(origin, library):
    modules = f'[submodule "inner"]\npath = inner\nurl = {library.url}\n'
    inner = make_submodule(library.commit({"file": "2"}))
    origin.commit({"lib": make_submodule(library.commit({".gitmodules": modules, "inner": inner}))})
    workspace = clone_with_outputs(origin, "lib/inner/out")
    origin.commit({"lib": make_submodule(library.commit({".gitmodules": None, "inner": None}))})
    workspace.run_weir("sync", "--force", "--clean")
    assert os.listdir(workspace.path / "lib/inner") == ["out"]
    assert (workspace.path / "lib/inner/out/main.o").exists()
    assert workspace.get_git_status() == []


def test_clean_keeps_outputs_in_a_submodule_that_leaves_the_profile(origin, library):
    modules = f'[submodule "lib"]\npath = third/lib\nurl = {library.url}\n'
    gitlink = make_submodule(library.commit({"file": "2"}))
    origin.commit({".gitmodules": modules, "lib": None, "third/lib": gitlink, "src/main.c": "1"})
    workspace = clone_with_outputs(origin, "third/lib/out")
    workspace.run("sparse-checkout", "set", "src")
    for _ in range(2):
        workspace.run_weir("sync", "--force", "--clean")
        assert set(read_working_tree(workspace.path / "third/lib")) == {"out", "out/main.o"}


@pytest.mark.parametrize("obstacle", ["lib/untracked", "lib/out/tracked"])
def test_new_submodule_above_outputs_overwrites_no_file(origin, library, obstacle):
    origin.commit({"lib": None})
    workspace = clone_with_outputs(origin, "lib/out")
    write_files(workspace.path, obstacle)
    origin.commit({"lib": make_submodule(library.commit({"out/tracked": "1"}))})
    assert workspace.run_weir("sync", "--recurse-submodules", check=False).returncode == 3
    assert (workspace.path / obstacle).read_text() == obstacle
    (workspace.path / obstacle).unlink()
    workspace.run_weir("sync", "--recurse-submodules")
    assert (workspace.path / "lib/out/tracked").read_text() == "1"
    assert (workspace.path / "lib/out/main.o").exists()
    assert workspace.get_git_status() == []


@pytest.mark.parametrize("obstacle", ["lib/src/b.c", "lib/src/b.c/file", "lib/src"])
def test_refused_submodule_checkout_removes_no_output(origin, library, obstacle):
    origin.commit({"lib": None})
    workspace = clone_with_outputs(origin, "lib")
    write_files(workspace.path, obstacle)
    (workspace.path / "lib/file").write_text("1")
    origin.commit({"lib": make_submodule(library.commit({"src/b.c": "1"}))})
    for _ in range(2):
        assert workspace.run_weir("sync", "--recurse-submodules", check=False).returncode == 3
        assert (workspace.path / "lib/file").read_text() == "1"
        assert (workspace.path / obstacle).read_text() == obstacle
    (workspace.path / obstacle).unlink()
    workspace.run_weir("sync", "--recurse-submodules")
    assert (workspace.path / "lib/src/b.c").read_text() == "1"
    assert (workspace.path / "lib/main.o").exists()
