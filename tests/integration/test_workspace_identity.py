"""Workspaces that are moved, copied, deleted, or seen at another path from a container."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from support import wait_until
from support.disks import mount, needs_mounts
from support.mounts import get_git_directory, list_mount_points
from support.programs import PROJECT_ROOT, find_program, make_environment, run_command, run_weir
from support.workspaces import Origin, Workspace

pytestmark = pytest.mark.usefixtures("daemon")
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it creates a mount namespace")

FILES = {"edited": "base", "version": "1", "unread": "content"}
FIFO_WAIT_CHANNELS = ("wait_for_partner", "fifo_open", "pipe_wait")


@pytest.fixture
def workspace(origin, tmp_path):
    """It is job/game, has an uncommitted edit, and its index is pending."""
    origin.commit(FILES)
    (tmp_path / "job").mkdir()
    workspace = origin.clone("--virtual", name="job/game")
    (workspace.path / "edited").write_text("edit")
    return workspace


def check_unchanged(workspace, version="1"):
    assert (workspace.path / "edited").read_text() == "edit"
    assert (workspace.path / "version").read_text() == version
    assert workspace.get_git_status() == [" M edited"]


def simulate_reboot(daemon, tmp_path):
    daemon.kill()
    for path in list_mount_points(tmp_path):
        run_command(["fusermount3", "-uz", path])


def get_weir_error(path, *arguments):
    result = run_weir("-C", path, *arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def run_in_container(tmp_path, bind_option, source, script):
    """Runs `script` with `source` bound to `container`, and with `job` hidden."""
    (tmp_path / "container").mkdir(exist_ok=True)
    setup = f"mount {bind_option} {source} container && mount -t tmpfs none job && cd container"
    command = ["unshare", "--mount", "sh", "-c", f"{setup} || exit 99; {script}"]
    result = run_command(command, cwd=tmp_path, check=False)
    assert result.returncode != 99, result.stderr
    return result


def test_mount_follows_a_rename_of_its_parent(origin, workspace, daemon, git, tmp_path):
    (tmp_path / "job").rename(tmp_path / "renamed")
    moved = Workspace(git, tmp_path / "renamed/game")
    (tmp_path / "job").mkdir()
    successor = origin.clone("--virtual", name="job/game")
    moved.run("clean", "-qfd")
    check_unchanged(moved)
    assert (moved.path / "unread").read_text() == "content"

    origin.commit({"version": "2"})
    moved.run_weir("sync")
    check_unchanged(moved, "2")

    def get_pids():
        return {Path(mount["path"]): mount["pid"] for mount in daemon.get_status()["mounts"]}

    old_pids = get_pids()
    os.kill(old_pids[moved.path], signal.SIGKILL)
    wait_until(lambda: get_pids().get(moved.path) not in (None, old_pids[moved.path]), "a restart")
    check_unchanged(moved, "2")

    run_weir("unmount", moved.path)
    assert os.listdir(tmp_path / "renamed") == ["game"]
    assert get_pids() == {successor.path: old_pids[successor.path]}
    origin.check_workspace(successor, "main~")


@pytest.mark.parametrize("is_parent_copied", [False, True])
def test_copy_of_a_mount_has_no_repository(origin, workspace, git, tmp_path, is_parent_copied):
    copy = tmp_path / ("backup/game" if is_parent_copied else "job/copy")
    paths = (workspace.path.parent, copy.parent) if is_parent_copied else (workspace.path, copy)
    run_command(["cp", "-a", *paths])
    origin.commit({"version": "2"})
    assert "copy it again" in get_weir_error(copy, "sync", "--force")
    assert run_weir("unmount", copy, check=False).returncode != 0
    for command in (["clean", "-qfd"], ["commit", "-qam", "In the copy"]):
        assert git.run("-C", copy, *command, check=False).returncode == 128
    assert (copy / "edited").read_text() == "edit"
    check_unchanged(workspace)


def test_copy_of_an_unmounted_workspace_is_independent(origin, workspace, git, tmp_path):
    run_weir("unmount", workspace.path)
    run_command(["cp", "-a", workspace.path, tmp_path / "job/copy"])
    run_weir("mount", workspace.path)
    origin.commit({"version": "2"})
    assert "move this one to another directory" in get_weir_error(tmp_path / "job/copy", "sync")
    run_weir("unmount", tmp_path / "job/copy")
    check_unchanged(workspace)

    copy = Workspace(git, (tmp_path / "job/copy").rename(tmp_path / "copy"))
    copy.run_weir("sync", "--force")
    origin.check_workspace(copy, "main")
    check_unchanged(workspace)


def test_git_directory_follows_its_owner_after_a_reboot(workspace, daemon, git, tmp_path):
    simulate_reboot(daemon, tmp_path)
    run_command(["cp", "-a", workspace.path, tmp_path / "job/copy"])
    assert "belongs to the original" in get_weir_error(tmp_path / "job/copy", "status")
    assert run_weir("unmount", tmp_path / "job/copy", check=False).returncode != 0
    shutil.rmtree(tmp_path / "job/copy")

    workspace.path.rename(tmp_path / "alone")
    assert "move that directory beside it" in get_weir_error(tmp_path / "alone", "status")
    (tmp_path / "alone").rename(tmp_path / "job/renamed")
    for option in ("-a", "-r"):
        run_command(["cp", option, tmp_path / "job", tmp_path / f"job{option}"])
    for name in ("job", "job-a", "job-r"):
        run_weir("mount", tmp_path / name / "renamed")
        check_unchanged(Workspace(git, tmp_path / name / "renamed"))


@pytest.mark.parametrize("is_process_killed", [False, True])
def test_unmount_after_removal_of_the_parent(workspace, daemon, tmp_path, is_process_killed):
    if is_process_killed:
        daemon.kill()
    run_command(["rm", "-rf", tmp_path / "job"], check=False)
    run_weir("unmount", "--force", workspace.path, check=False)
    assert list_mount_points(tmp_path) == []
    run_command(["rm", "-rf", tmp_path / "job"])


@needs_root
def test_recursive_bind_mount_of_the_parent_works(origin, workspace, tmp_path):
    origin.commit({"version": "2"})
    script = "cd game && git clean -qfd && weir -q sync && git commit -q --allow-empty -m Empty"
    result = run_in_container(tmp_path, "--rbind", "job", script)
    assert result.returncode == 0, result.stderr
    assert workspace.get_output("ls-tree", "--name-only", "HEAD").split() == sorted(FILES)
    check_unchanged(workspace, "2")


@needs_root
@pytest.mark.parametrize(
    ("bind_option", "source", "directory"),
    [("--bind", "job", "game"), ("--bind", "job/game", "."), ("--rbind", "job/game", ".")],
)
def test_other_bind_mounts_fail_with_the_remedy(
    origin, workspace, tmp_path, bind_option, source, directory
):
    origin.commit({"version": "2"})
    script = f"cd {directory}; git clean -qfd; echo $?; weir sync --force"
    result = run_in_container(tmp_path, bind_option, source, script)
    assert result.stdout == "128\n"
    assert result.returncode != 0 and "recursive" in result.stderr
    check_unchanged(workspace)


def test_writes_without_a_mount_are_kept_and_reported(workspace, daemon):
    daemon.kill()
    assert run_weir("mount", workspace.path).stderr == ""
    run_weir("unmount", workspace.path)
    (workspace.path / "edited").write_text("while unmounted")
    directory = os.open(workspace.path, os.O_RDONLY)
    with open(workspace.path / "open", "w") as open_file:
        run_weir("mount", workspace.path)
        open_file.write("after the mount")
    # As by a shell that was in the directory before the mount.
    with open(os.open("below", os.O_WRONLY | os.O_CREAT, dir_fd=directory), "w") as file:
        file.write("below the mount")
    os.close(directory)

    paths = list_rescued_files(workspace)
    assert {path.name: path.read_text() for path in paths} == {
        "edited": "while unmounted",
        "open": "after the mount",
        "below": "below the mount",
    }
    check_unchanged(workspace)
    for path in paths:
        path.unlink()
    assert workspace.run_weir("status").stderr == ""


def list_rescued_files(workspace):
    lines = workspace.run_weir("status").stderr.splitlines()
    return [Path(line.strip()) for line in lines if line.startswith("  /")]


def test_no_save_is_lost_during_restarts_of_the_mount(workspace, daemon):
    directory = get_git_directory(workspace) / "weir-virtual/unmounted-writes"
    saved_names = []
    for restart_index in range(3):
        [pid] = daemon.list_mount_pids()
        os.kill(pid, signal.SIGKILL)
        has_failed = False
        for save_index in range(10**7):
            name = f"{restart_index}-{save_index}"
            try:
                (workspace.path / name).write_text(name)
            except OSError:
                has_failed = True
                continue
            saved_names.append(name)
            if has_failed and os.path.ismount(workspace.path):
                break
        wait_until(lambda: daemon.list_mount_pids() not in ([], [pid]), "a new mount process")
    warning = workspace.run_weir("status").stderr
    rescued = {path.name: path for path in directory.glob("*/*")}
    assert bool(rescued) == ("while it was not mounted" in warning)
    for name in saved_names:
        assert rescued.get(name, workspace.path / name).read_text() == name


@needs_mounts
def test_renewal_follows_moves_between_file_systems_but_no_copy(origin, tmp_path):
    def list_renewed_paths(warning_count=0):
        result = run_weir("--json", "daemon", "renew-pins")
        assert result.stderr.count("cannot find") == warning_count
        return [Path(path) for path in json.loads(result.stdout)["workspaces"]]

    origin.commit(FILES)
    original = origin.clone().path
    first_disk, second_disk = tmp_path / "first", tmp_path / "second"
    with mount("none", first_disk, "-t", "tmpfs"), mount("none", second_disk, "-t", "tmpfs"):
        run_command(["cp", "-a", original, second_disk / "copy"])
        assert list_renewed_paths() == [original]
        shutil.rmtree(second_disk / "copy")

        run_command(["mv", original, first_disk / "renamed"])
        assert list_renewed_paths(warning_count=1) == [first_disk / "renamed"]
        run_command(["mv", first_disk / "renamed", second_disk])
        assert list_renewed_paths(warning_count=1) == [second_disk / "renamed"]
        run_weir("fetch", cwd=second_disk / "renamed")
        assert list_renewed_paths() == [second_disk / "renamed"]


@needs_mounts
def test_renewal_registers_every_copy_of_each_missing_workspace(origin, tmp_path):
    origin.commit(FILES)
    originals = [origin.clone(name=name).path for name in ("first", "second")]
    disk = tmp_path / "disk"
    with mount("none", disk, "-t", "tmpfs"):
        for index, original in enumerate(originals):
            run_command(["cp", "-a", original, disk / f"backup-{index}"])
            run_command(["mv", original, disk / f"moved-{index}"])
        result = run_weir("--json", "daemon", "renew-pins")
        assert result.stderr.count("cannot find") == 2
        assert json.loads(result.stdout)["workspaces"] == sorted(map(str, disk.iterdir()))


@pytest.mark.parametrize("kind", ["real", "unmounted", "mounted"])
def test_pins_follow_a_moved_workspace(git, start_cluster, daemon, tmp_path, kind):
    cluster = start_cluster(voters=1)
    repository = cluster.create_repository()
    origin = Origin(git, tmp_path, cluster.get_url(repository))
    commit = origin.commit({"file": "topic"}, branch="topic", parent=origin.commit(FILES))
    (tmp_path / "job").mkdir()
    options = [] if kind == "real" else ["--virtual"]
    workspace = origin.clone("--branch", "topic", *options, name="job/game")
    os.utime(get_git_directory(workspace) / "weir/pins-renewed", (0, 0))
    deleted = origin.clone(name="deleted")
    daemon.stop() if kind == "unmounted" else daemon.kill()
    (tmp_path / "archive").mkdir()
    (tmp_path / "job").rename(tmp_path / "archive/old")
    (tmp_path / "job").mkdir()
    successor = origin.clone(name="job/game")
    shutil.rmtree(deleted.path)
    origin.push(":topic")

    results = [run_weir("--json", "daemon", "renew-pins") for _ in range(2)]

    expected_paths = [str(tmp_path / "archive/old/game"), str(successor.path)]
    assert [json.loads(result.stdout)["workspaces"] for result in results] == [expected_paths] * 2
    assert [str(deleted.path) in result.stderr for result in results] == [True, False]
    pins = run_weir("admin", "--url", cluster.nodes[0].url, "pin", "list", repository).stdout
    assert commit in pins


def test_daemon_follows_a_moved_workspace_with_pins(git, start_cluster, daemon, tmp_path):
    cluster = start_cluster(voters=1, retention="16s")
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    commit = origin.commit({"file": "topic"}, branch="topic", parent=origin.commit(FILES))
    origin.push(":topic")
    workspace = origin.clone("--revision", commit)
    os.utime(workspace.path / ".git/weir/pins-renewed", (0, 0))
    workspace.run_weir("fetch")
    assert daemon.get_status()["renews_pins_of"] == [str(workspace.path)]
    moved = workspace.path.rename(tmp_path / "moved")
    wait_until(lambda: daemon.get_status()["renews_pins_of"] == [str(moved)], "the new path")


def test_moved_mount_is_restored_after_a_reboot(workspace, daemon, git, tmp_path):
    simulate_reboot(daemon, tmp_path)
    (tmp_path / "job").rename(tmp_path / "renamed")
    run_weir("daemon", "restore-mounts")
    check_unchanged(Workspace(git, tmp_path / "renamed/game"))


@pytest.mark.skipif(not shutil.which("bwrap"), reason="bubblewrap is not installed")
def test_documented_container_runs_a_job_as_another_user(origin, workspace, tmp_path):
    page = (PROJECT_ROOT / "docs/users/moving-workspaces.md").read_text()
    recipe = "bwrap" + page.partition("\nbwrap")[2].partition("./build.sh")[0]
    origin.commit({"version": "2"})
    script = "id -u; stat -c %u unread; cat unread; weir -q sync; git clean -qfd; echo 3 >version"
    script += "; git commit -qm Build version"
    result = run_command(["sh", "-c", f"{recipe} sh -ec '{script}'"], cwd=tmp_path)
    assert result.stdout == "1234\n1234\ncontent"
    assert workspace.get_output("show", "--format=", "--name-only") == "version"
    check_unchanged(workspace, "3\n")


@needs_root
def test_user_without_the_mapping_gets_the_remedy(origin):
    origin.commit(FILES)
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        program = shutil.copy(find_program("weir"), name)
        run_weir("clone", "--virtual", origin.url, f"{name}/game")
        command = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", program]
        result = run_command([*command, "-C", f"{name}/game", "status"], cwd="/", check=False)
        run_weir("unmount", f"{name}/game")
    assert result.returncode != 0 and "in a user namespace" in result.stderr


def test_copied_git_directory_has_no_readable_pending_index(workspace, git, tmp_path):
    git_directory = get_git_directory(workspace)
    assert (git_directory / "index").is_symlink()
    for option in ("-a", "-ax"):
        run_command(["cp", option, git_directory, tmp_path / option[1:]])
        result = git.run(f"--git-dir={tmp_path / option[1:]}", "ls-files", check=False)
        assert result.returncode == 128 and "index" in result.stderr


def test_git_directory_beside_a_mount_is_private(workspace):
    assert get_git_directory(workspace).stat().st_mode & 0o777 == 0o700


def test_cleaning_an_outer_repository_keeps_the_git_directory_of_a_mount(origin, git, tmp_path):
    origin.commit(FILES)
    outer = origin.clone(name="outer")
    inner = origin.clone("--virtual", name="outer/game")
    commit = inner.commit_files({"unpushed": "1"})
    (inner.path / "edited").write_text("edit")
    outer.run("stash", "--all")
    outer.run("clean", "-qfdx")
    (outer.path / ".git/info").mkdir(exist_ok=True)
    (outer.path / ".git/info/exclude").write_text("/game\n")
    outer.run_weir("sync", "--force", "--clean")
    outer.run("add", "-A")
    assert not [path for path in outer.get_output("ls-files").splitlines() if "/" in path]
    run_weir("unmount", inner.path)
    run_weir("mount", inner.path)
    check_unchanged(inner)
    assert git.list_remote_refs(str(inner.path))["refs/heads/main"] == commit


@pytest.mark.parametrize("options", [[], ["--clean-ignored"]])
def test_clean_refuses_to_enter_a_mount(origin, options):
    origin.commit(FILES)
    outer = origin.clone(name="outer")
    inner = origin.clone("--virtual", name="outer/jobs/game")
    (inner.path / "edited").write_text("edit")
    assert "is mounted at" in get_weir_error(outer.path, "sync", "--force", "--clean", *options)
    check_unchanged(inner)


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
def test_sync_does_not_modify_another_workspace_moved_to_its_path(origin, tmp_path, options):
    origin.commit(FILES)
    workspace = origin.clone(*options, name="job/game")
    successor = origin.clone(*options, name="other/game")
    (successor.path / "edited").write_text("edit")
    (successor.path / "untracked").write_text("notes")
    (workspace.path / "untracked").write_text("log")
    origin.commit({"version": "2"})
    command = ["flock", get_git_directory(workspace), "sh", "-c", "echo; cat"]
    lock_holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    lock_holder.stdout.readline()
    command = [find_program("weir"), "-C", workspace.path, "sync", "--force", "--clean"]
    with subprocess.Popen(command, env=make_environment(), stderr=subprocess.PIPE) as sync:
        try:
            assert b"waiting" in sync.stderr.readline()
            (tmp_path / "job").rename(tmp_path / "renamed")
            (tmp_path / "other").rename(tmp_path / "job")
        finally:
            lock_holder.communicate()
        error = sync.stderr.read()
    (workspace.path / "untracked").unlink()
    check_unchanged(workspace)
    assert sync.returncode == 3 and b"was moved or deleted during the command" in error


def test_copy_without_symbolic_links_keeps_the_index(workspace, git, tmp_path):
    workspace.run("add", "edited")
    run_weir("unmount", workspace.path)
    run_command(["cp", "-a", tmp_path / "job", tmp_path / "backup"])
    run_command(["find", tmp_path / "backup", "-type", "l", "-delete"])
    run_weir("mount", tmp_path / "backup/game")
    assert Workspace(git, tmp_path / "backup/game").get_git_status() == ["M  edited"]


def test_copy_by_hard_links_gets_its_own_journal(origin, workspace, git, tmp_path):
    run_weir("unmount", workspace.path)
    run_command(["cp", "-al", tmp_path / "job", tmp_path / "backup"])
    origin.commit({"version": "2"})
    run_weir("-C", tmp_path / "backup/game", "sync", "--force")
    run_weir("mount", workspace.path)
    check_unchanged(workspace)


@pytest.mark.parametrize("cleaner", ["-qfd", "-qfdx", "weir"])
@pytest.mark.parametrize("command", ["mount", "status"])
def test_unmounted_workspace_survives_the_clean_of_an_outer_repository(
    origin, workspace, git, cleaner, command
):
    outer = origin.clone(name="outer")
    run_weir("unmount", workspace.path)
    inner = Workspace(git, workspace.path.rename(outer.path / "game"))
    if cleaner == "weir":
        outer.run_weir("sync", "--force", "--clean")
    else:
        outer.run("clean", cleaner)
    inner.run_weir(command)
    check_unchanged(inner)


def test_weir_refuses_a_linked_worktree_in_a_copy_of_a_mount(workspace, git, tmp_path):
    workspace.run("worktree", "add", "-q", "linked")
    linked = Workspace(git, workspace.path / "linked")
    commit = linked.commit_files({"version": "2"})
    run_command(["cp", "-a", workspace.path, tmp_path / "copy"])
    assert "copy it again" in get_weir_error(tmp_path / "copy/linked", "sync", "--force", "HEAD~")
    assert linked.resolve_revision() == commit
    linked.run_weir("status")


def test_parent_link_of_a_mount_hides_no_tracked_file(origin, workspace):
    link_name = (workspace.path / ".git").read_text().removeprefix("gitdir: ").partition("/")[0]
    origin.commit({link_name: "tracked"})
    other = origin.clone("--virtual", name="other")
    assert (other.path / link_name).read_text() == "tracked"
    origin.check_workspace(other, "main")


def test_git_that_starts_during_a_rename_of_the_parent_removes_nothing(workspace, git, tmp_path):
    # Git opens its trace file after it has found the repository, and before it reads the index.
    os.mkfifo(trace := tmp_path / "trace")
    environment = make_environment({"GIT_TRACE": str(trace)})
    command = ["git", "clean", "-qfd"]
    with subprocess.Popen(command, cwd=workspace.path, env=environment) as process:
        try:
            wait_channel = Path(f"/proc/{process.pid}/wchan")
            wait_until(lambda: wait_channel.read_text() in FIFO_WAIT_CHANNELS, "the trace's open")
            (tmp_path / "job").rename(tmp_path / "renamed")
        finally:
            trace.read_bytes()
    moved = Workspace(git, tmp_path / "renamed/game")
    check_unchanged(moved)
    assert process.returncode != 0
    (moved.path / "untracked").write_text("log")
    moved.run("clean", "-qfd")
    check_unchanged(moved)


def test_clean_refuses_a_mount_that_an_untracked_ignore_file_hides(origin):
    origin.commit(FILES | {"jobs/README": ""})
    outer = origin.clone(name="outer")
    inner = origin.clone("--virtual", name="outer/jobs/game")
    (inner.path / "edited").write_text("edit")
    (outer.path / "jobs/.gitignore").write_text("game/\n")
    assert "is mounted at" in get_weir_error(outer.path, "sync", "--force", "--clean")
    check_unchanged(inner)


@pytest.mark.parametrize(
    ("options", "new_path"),
    [
        ([], "jobs"),
        ([], "jobs/game/edited"),
        ([], None),
        (["--virtual"], "jobs"),
        (["--virtual"], "jobs/game/new"),
    ],
)
def test_forced_sync_refuses_to_change_a_mount(origin, options, new_path):
    first = origin.commit(FILES)
    outer = origin.clone(*options, name="outer")
    inner = origin.clone("--virtual", "--revision", first, name="outer/jobs/game")
    (inner.path / "edited").write_text("edit")
    outer.run_weir("sync", "--force")
    if new_path:
        origin.commit({new_path: "theirs"})
    else:
        outer.run("add", "jobs/game")
    assert "is mounted at" in get_weir_error(outer.path, "sync", "--force")
    check_unchanged(inner)
    inner.run_weir("unmount")


def test_a_dangling_git_link_does_not_select_the_outer_workspace(origin, tmp_path):
    origin.commit({"file": "1"})
    outer = origin.clone(name="outer")
    inner = origin.clone(name="outer/inner")
    (inner.path / ".git").rename(tmp_path / "moved.git")
    (inner.path / ".git").symlink_to(tmp_path / "absent.git")
    (outer.path / "file").write_text("edited")
    assert inner.run_weir("sync", "--force", check=False).returncode == 8
    assert (outer.path / "file").read_text() == "edited"


def test_a_copy_with_core_worktree_does_not_act_on_the_original(origin, tmp_path):
    origin.commit({"file": "1"})
    original = origin.clone(name="original")
    original.run("config", "core.worktree", original.path)
    copy_path = shutil.copytree(original.path, tmp_path / "copy", symlinks=True)
    (original.path / "file").write_text("edited")
    assert run_weir("sync", "--force", cwd=copy_path, check=False).returncode == 3
    assert (original.path / "file").read_text() == "edited"
