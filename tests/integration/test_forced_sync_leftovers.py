"""A forced sync meets a running Git, or the settings of an earlier job."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from support.mounts import get_git_directory
from support.programs import get_binary_directory, make_environment
from support.waiting import wait_until
from support.workspaces import Workspace, make_link, make_submodule

pytestmark = pytest.mark.usefixtures("daemon")

EXIT_CONFLICT = 3
CLEANING_SYNC = ("sync", "--force", "--clean", "--clean-ignored")


@pytest.fixture(params=[(), ("--virtual",)], ids=["real", "virtual"])
def kind(request):
    return request.param


def write_hook(workspace, command):
    hook = get_git_directory(workspace) / "hooks/pre-commit"
    hook.parent.mkdir(exist_ok=True)
    hook.write_text(f"#!/bin/sh\n{command}\n")
    hook.chmod(0o755)


@contextlib.contextmanager
def start_blocked_git(workspace, tmp_path, *arguments):
    """Git waits in its hook or its filter driver until the end of the block, and then ends."""
    command = f"touch {tmp_path}/started; until [ -e {tmp_path}/released ]; do sleep .05; done"
    write_hook(workspace, command)
    settings = ["user.name=T", "user.email=t@example.com", f"filter.wait.clean={command}; cat"]
    options = [word for setting in settings for word in ("-c", setting)]
    process = subprocess.Popen(
        [workspace.git.program, *options, *arguments], cwd=workspace.path, env=make_environment()
    )
    try:
        wait_until((tmp_path / "started").exists, "Git waits")
        yield process
    finally:
        (tmp_path / "released").touch()
        process.wait()


@pytest.mark.parametrize(
    "arguments",
    [("commit", "-am", "Edit"), ("commit", "-m", "Edit", "file"), ("add", "new.wait")],
    ids=["all", "partial", "add"],
)
def test_a_forced_sync_ends_the_git_that_holds_the_index(origin, kind, tmp_path, arguments):
    commit = origin.commit({"file": "1", "other": "1", ".gitattributes": "*.wait filter=wait\n"})
    workspace = origin.clone(*kind)
    for name in ("file", "new.wait"):
        (workspace.path / name).write_text("edit")
    with start_blocked_git(workspace, tmp_path, *arguments) as process:
        result = workspace.run_weir("sync", "--force", "--clean")
    assert workspace.resolve_revision() == commit
    assert workspace.get_git_status() == []
    assert process.returncode == -signal.SIGKILL
    assert f"killed Git process {process.pid}" in result.stderr


def test_a_forced_sync_ends_the_git_of_a_submodule(git, origin, library, tmp_path):
    workspace = origin.clone("--recurse-submodules")
    submodule = Workspace(git, workspace.path / "lib")
    (submodule.path / "file").write_text("edit")
    with start_blocked_git(submodule, tmp_path, "commit", "-am", "Edit"):
        workspace.run_weir("sync", "--force")
    assert workspace.get_git_status() == []


def test_a_forced_sync_spares_the_git_of_the_main_worktree(git, origin, tmp_path):
    commit = origin.commit({"file": "1", "other": "1"})
    workspace = origin.clone()
    workspace.run("worktree", "add", "--detach", tmp_path / "linked")
    (workspace.path / "file").write_text("edit")
    with start_blocked_git(workspace, tmp_path, "commit", "-am", "Edit") as process:
        Workspace(git, tmp_path / "linked").run_weir("sync", "--force", commit)
    assert process.returncode == 0
    assert workspace.get_output("diff", "--name-status", commit, "HEAD") == "M\tfile"


def test_a_forced_sync_spares_a_git_that_holds_no_lock(origin, tmp_path):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    (workspace.path / "file").write_text("edit")
    with start_blocked_git(workspace, tmp_path, "hook", "run", "pre-commit") as process:
        (workspace.path / ".git/index.lock").touch()
        workspace.run_weir("sync", "--force")
    assert process.returncode == 0 and workspace.get_git_status() == []


def test_a_forced_sync_is_refused_while_a_commit_waits_for_its_signature(origin, kind, tmp_path):
    commit = origin.commit({"file": "1", "other": "1"})
    workspace = origin.clone(*kind)
    (workspace.path / "file").write_text("edit")
    signer = f"gpg.program={get_git_directory(workspace)}/hooks/pre-commit"
    arguments = ["-c", signer, "commit", "-Sx", "-nam", "Edit"]
    with start_blocked_git(workspace, tmp_path, *arguments) as process:
        result = workspace.run_weir("sync", "--force", check=False)
        assert result.returncode == EXIT_CONFLICT and f"process {process.pid}" in result.stderr
        assert (get_git_directory(workspace) / "index.lock").exists() and process.poll() is None
    workspace.run_weir("sync", "--force")
    assert workspace.resolve_revision() == commit and workspace.get_git_status() == []


@pytest.mark.parametrize("location", ["same", "linked"])
def test_a_commit_without_the_lock_does_not_stop_a_forced_sync(git, origin, tmp_path, location):
    origin.commit({"file": "1"})
    committer = workspace = origin.clone()
    arguments = ["commit", "--allow-empty", "-m", "Edit"]
    if location == "linked":
        workspace.run("worktree", "add", "--detach", tmp_path / "linked")
        workspace = Workspace(git, tmp_path / "linked")
        signer = f"gpg.program={committer.path}/.git/hooks/pre-commit"
        arguments = ["-c", signer, *arguments, "-nSx"]
    with start_blocked_git(committer, tmp_path, *arguments) as process:
        lock = Path(workspace.get_output("rev-parse", "--absolute-git-dir")) / "index.lock"
        lock.touch()
        workspace.run_weir("sync", "--force", "main" if location == "same" else "HEAD")
        assert process.poll() is None and not lock.exists()


@pytest.mark.parametrize(
    "options, exit_code",
    [
        ("-qam Edit", EXIT_CONFLICT),
        ("--message=Edit file", EXIT_CONFLICT),
        ("-mEdit -- file", EXIT_CONFLICT),
        ("--message Edit --inc file", EXIT_CONFLICT),
        ("--fixup=reword:HEAD", EXIT_CONFLICT),
        ("--fixup reword:HEAD", EXIT_CONFLICT),
        ("--fixup=amend:HEAD -a", EXIT_CONFLICT),
        ("--fixup=amend file", EXIT_CONFLICT),
        ("-u -am Edit", EXIT_CONFLICT),
        ("--fixup amend:HEAD --no-status -unormal", 0),
        ("--squash HEAD --untracked-files", 0),
        ("--allow-empty -qsm -a", 0),
        ("--amend --message file --", 0),
    ],
)
def test_only_the_arguments_of_a_commit_prove_that_it_holds_no_lock(
    origin, tmp_path, options, exit_code
):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    (workspace.path / "file").write_text("edit")
    hook = tmp_path / "hooks/pre-commit"
    hook.parent.mkdir()
    hook.write_text("#!/bin/sh\nGIT_INDEX_FILE=.git/index exec .git/hooks/pre-commit\n")
    hook.chmod(0o755)
    settings = ["-c", f"core.hooksPath={hook.parent}", "-c", "core.editor=true"]
    arguments = [*settings, "commit", *options.split()]
    with start_blocked_git(workspace, tmp_path, *arguments) as process:
        lock = workspace.path / ".git/index.lock"
        lock.touch()
        result = workspace.run_weir("sync", "--force", check=False)
        assert result.returncode == exit_code and lock.exists() == (exit_code == EXIT_CONFLICT)
        assert process.poll() is None


@pytest.mark.parametrize("role", ["hook", "editor"])
def test_a_forced_sync_kills_a_hook_but_no_daemon_or_editor(origin, tmp_path, role):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    (workspace.path / "file").write_text("edit")
    wait = f"until [ -e {tmp_path}/released ]; do sleep .05; done; touch {tmp_path}/survived"
    loop = f"until [ -e {tmp_path}/released ]; do echo >>file; git add file; done"
    body = wait if role == "editor" else f"setsid sh -c '{wait}' & {loop}"
    write_hook(workspace, f"touch {tmp_path}/started; {body}")
    arguments = ["-c", "user.name=T", "-c", "user.email=t@example.com", "commit", "-a"]
    with subprocess.Popen(
        [workspace.git.program, *arguments, *(["-n"] if role == "editor" else [])],
        cwd=workspace.path,
        env={**make_environment(), "GIT_EDITOR": ".git/hooks/pre-commit"},
        stdin=subprocess.PIPE,
    ) as process:
        try:
            wait_until((tmp_path / "started").exists, "Git waits")
            workspace.run_weir("sync", "--force")
            assert not list((workspace.path / ".git").glob("*.lock"))
            assert workspace.get_git_status() == []
        finally:
            (tmp_path / "released").touch()
    assert process.returncode == -signal.SIGKILL
    wait_until((tmp_path / "survived").exists, "the daemon or the editor ends normally")


def test_a_forced_sync_removes_only_the_locks_of_git(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    locks = ["ORIG_HEAD", "index.lock", "info/sparse-checkout", "objects/info/commit-graph"]
    locks += ["refs/tags/a/b", "modules/a/b/HEAD", "modules/a/b/modules/c/config"]
    others = ["Cargo", "hooks/yarn", "topic/index", "modules/a/b/weir-virtual/lost+found/Cargo"]
    paths = {name: workspace.path / f".git/{name}.lock" for name in locks + others}
    for path in paths.values():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    workspace.run_weir("sync", "--force")
    assert [name for name, path in paths.items() if path.exists()] == others


def test_a_forced_sync_in_the_hook_of_a_commit_is_refused(origin, tmp_path):
    commit = origin.commit({"file": "1", "other": "1"})
    workspace = origin.clone()
    write_hook(workspace, f"{get_binary_directory()}/weir sync --force; echo $? >{tmp_path}/code")
    (workspace.path / "file").write_text("edit")
    workspace.run("commit", "-am", "Edit")
    assert (tmp_path / "code").read_text() == "3\n"
    assert workspace.get_output("diff", "--name-status", commit, "HEAD") == "M\tfile"


@pytest.mark.parametrize("setting", ["attributes", "keys", "worktree-keys"])
def test_a_cleaning_sync_resets_the_conversions_of_an_earlier_job(
    git, origin, library, kind, setting
):
    gitlink = make_submodule(library.commit({"file": "text\n"}))
    origin.commit({"file": "text\n", "link": make_link("file"), "lib": gitlink})
    workspace = origin.clone("--recurse-submodules", *kind)
    repositories = [workspace, Workspace(git, workspace.path / "lib")]
    for repository in repositories:
        if setting == "attributes":
            (get_git_directory(repository) / "info").mkdir(exist_ok=True)
            (get_git_directory(repository) / "info/attributes").write_text("file eol=crlf\n")
        else:
            repository.run("config", "extensions.worktreeConfig", str(setting != "keys"))
            scope = "--local" if setting == "keys" else "--worktree"
            repository.run("config", scope, "core.autocrlf", "true")
            repository.run("config", scope, "core.symlinks", str(bool(kind)))  # A mount needs it.
        (repository.path / "file").unlink()
        repository.run("restore", "file")
    workspace.run_weir("sync", "--force", "--clean")
    assert [(each.path / "file").read_bytes() for each in repositories] == [b"text\r\n"] * 2

    assert "as in a new clone" in workspace.run_weir(*CLEANING_SYNC).stderr
    for repository in repositories:
        assert (repository.path / "file").read_bytes() == b"text\n"
        assert "crlf" in next(get_git_directory(repository).glob("weir-replaced-*")).read_text()
    assert os.readlink(workspace.path / "link") == "file"
    assert "as in a new clone" not in workspace.run_weir(*CLEANING_SYNC).stderr
    assert workspace.get_git_status() == []


def test_a_cleaning_sync_keeps_the_template_and_a_driver_without_substitute(origin, tmp_path):
    (tmp_path / "template/info").mkdir(parents=True)
    (tmp_path / "template/info/attributes").write_text("a filter=shared\nb filter=own\n")
    (tmp_path / "config").write_text('[filter "shared"]\nsmudge = tr a-z A-Z\nclean = tr A-Z a-z\n')
    env = {
        "GIT_CONFIG_GLOBAL": str(tmp_path / "config"),
        "GIT_TEMPLATE_DIR": str(tmp_path / "template"),
    }
    origin.commit({"README": ""})
    workspace = origin.clone(env=env)
    workspace.run("config", "filter.shared.smudge", "cat")
    workspace.run("config", "filter.own.smudge", "tr a-z A-Z")
    workspace.run("config", "filter.own.clean", "tr A-Z a-z")
    origin.commit({"a": "text", "b": "text"})
    workspace.run_weir("sync", env=env)
    assert (workspace.path / "a").read_text() == "text"
    (workspace.path / ".git/info/attributes").write_text("")
    workspace.run_weir(*CLEANING_SYNC, env=env)
    assert (workspace.path / "a").read_text() == (workspace.path / "b").read_text() == "TEXT"
