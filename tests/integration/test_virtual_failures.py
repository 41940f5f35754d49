"""A virtual workspace under crashes, outages, a full disk, and for a user who is not root."""

import errno
import os
import shutil
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest
from support import wait_until
from support.mounts import get_git_directory, list_mount_points
from support.programs import get_binary_directory, run_command, run_weir
from support.secure_cluster import SecureCluster
from support.workspaces import Origin, read_working_tree

pytestmark = pytest.mark.usefixtures("daemon")
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file system of its own")

FILES = {f"dir{index}/file": f"content {index}\n" for index in range(5)}


@pytest.fixture
def workspace(origin):
    """Its index is pending, and has a staged file."""
    origin.commit(FILES)
    workspace = origin.clone("--virtual")
    (workspace.path / "staged").write_text("staged")
    workspace.run("add", "staged")
    origin.commit({"dir0/file": "second"})
    workspace.run_weir("sync")
    return workspace


def start_private_origin(git, start_cluster, tmp_path, **options):
    cluster = start_cluster(**options)
    return cluster, Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))


@pytest.mark.parametrize("is_index_pending", [True, False])
@pytest.mark.parametrize("end", ["kill", "reboot", "stop"])
def test_git_sees_the_true_index_or_fails(workspace, daemon, tmp_path, end, is_index_pending):
    git_directory = get_git_directory(workspace)
    head = workspace.resolve_revision()
    if not is_index_pending:
        workspace.run("status")
    assert (git_directory / "index").is_symlink() == is_index_pending
    (workspace.path / "dir1/file").write_text("saved edit")
    daemon.stop() if end == "stop" else daemon.kill()
    if end == "reboot":
        for path in list_mount_points(tmp_path):
            run_command(["fusermount3", "-uz", path])
    if end == "stop":
        git_directory = workspace.path / git_directory.name

    # A dead mount still answers from the kernel's caches, so there Git may get some way.
    for command in (["add", "-A"], ["commit", "-qam", "Edit", "--dry-run"]):
        result = workspace.git.run("-C", workspace.path, *command, check=False)
        assert result.returncode == 128 or (end == "kill" and not is_index_pending)
    listing = workspace.git.run(f"--git-dir={git_directory}", "ls-files", check=False)
    assert listing.returncode == 128 or listing.stdout.split() == [*FILES, "staged"]

    assert run_weir("-C", workspace.path / "dir1", "status").returncode == 0
    assert workspace.resolve_revision() == head
    assert workspace.get_output("diff", "HEAD", "--name-status") == "M\tdir1/file\nA\tstaged"
    assert (workspace.path / "dir1/file").read_text() == "saved edit"


def test_command_in_a_dead_mount_recovers(workspace, daemon):
    script = f"read line; {get_binary_directory()}/weir status && cd $PWD && cat dir0/file"
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(["bash", "-c", script], cwd=workspace.path, **options) as shell:
        daemon.kill()
        assert shell.communicate("\n")[0].endswith("second")


def test_daemon_restarts_a_crashed_mount_process(workspace, daemon):
    [pid] = daemon.list_mount_pids()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: daemon.list_mount_pids() not in ([], [pid]), "a new mount process")
    assert workspace.get_git_status() == ["A  staged"]


def test_git_fails_until_an_interrupted_sync_has_moved_head(origin, workspace):
    commit = origin.commit({"dir2/file": "third"})
    workspace.run_weir("fetch")
    lock = get_git_directory(workspace) / "refs/heads/main.lock"
    lock.touch()
    assert workspace.run_weir("sync", "--no-fetch", check=False).returncode == 3
    lock.unlink()
    assert workspace.run("commit", "-qm", "Stale parent", check=False).returncode == 128
    assert "completing the interrupted checkout" in workspace.run_weir("fetch").stderr
    assert (workspace.resolve_revision(), workspace.get_git_status()) == (commit, ["A  staged"])


def test_torn_journal_keeps_synced_edits(workspace, daemon):
    journal = get_git_directory(workspace) / "weir-virtual/journal"
    with open(workspace.path / "synced", "w") as file:
        file.write("synced")
        file.flush()
        os.fsync(file.fileno())
    synced_content = journal.read_bytes()
    (workspace.path / "unsynced").write_text("unsynced")
    daemon.kill()
    # A periodic sync may have changed the header, so the earlier one is restored too.
    journal.write_bytes(synced_content + bytes(5))
    run_weir("mount", workspace.path)
    assert workspace.get_git_status() == ["A  staged", "?? synced"]
    assert (workspace.path / "synced").read_text() == "synced"
    assert [path.read_text() for path in journal.parent.glob("lost+found/*")] == ["unsynced"]


def test_damaged_blob_is_an_error_and_never_content(origin):
    origin.commit({"file": os.urandom(2000)})
    workspace = origin.clone("--virtual")
    packs = get_git_directory(workspace) / "objects/pack"
    history_packs = set(packs.glob("*.pack"))
    workspace.run_weir("hydrate")
    [pack] = set(packs.glob("*.pack")) - history_packs
    pack.chmod(0o644)
    with open(pack, "r+b") as file:
        file.seek(1000)
        file.write(b"damage")
    with pytest.raises(OSError) as failure:
        (workspace.path / "file").read_bytes()
    assert failure.value.errno == errno.EIO


def test_read_waits_for_a_paused_cluster_and_hydrate_serves_offline(git, start_cluster, tmp_path):
    cluster, origin = start_private_origin(git, start_cluster, tmp_path, voters=1)
    files = {**FILES, "large": os.urandom(5_000_000)}
    origin.commit(files)
    waiting, cold, hydrated = (origin.clone("--virtual", name=name) for name in "abc")
    hydrated.run_weir("hydrate")
    assert (cold.path / "dir0/file").stat().st_size == 10

    [node] = cluster.nodes
    node.pause()
    timer = threading.Timer(2, node.resume)
    timer.start()
    assert (waiting.path / "dir0/file").read_text() == "content 0\n"
    timer.join()
    node.kill()
    with pytest.raises(OSError) as failure:
        (cold.path / "dir0/file").read_bytes()
    assert failure.value.errno == errno.EIO
    run_weir("unmount", hydrated.path)
    run_weir("mount", hydrated.path)
    origin.check_workspace(hydrated, "main")
    hydrated.commit_files({"dir0/file": "offline work"})


def test_daemon_pins_a_mounted_commit_that_no_ref_reaches(git, start_cluster, tmp_path):
    _, origin = start_private_origin(git, start_cluster, tmp_path, voters=1, retention="8s")
    first = origin.commit(FILES)
    commits = [origin.commit({"art/file": name}, branch=name, parent=first) for name in "ab"]
    workspace = origin.clone("--virtual", "--revision", commits[0])
    origin.push(":a")
    origin.push(":b")

    def has_other_commit_expired():
        probe = tmp_path / "probe"
        shutil.rmtree(probe, ignore_errors=True)
        return run_weir(
            "clone", origin.url, probe, "--revision", commits[1], check=False
        ).returncode

    assert wait_until(has_other_commit_expired, "the expiry of an unmounted commit") == 5
    assert (workspace.path / "art/file").read_text() == "a"


def test_mount_takes_the_token_of_the_latest_command(git, start_cluster, tmp_path):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    tokens = [secure.create_token("--write", "game") for _ in range(2)]
    environments = [secure.make_environment(token) for token in tokens]
    source = git.init(tmp_path / "source")
    source.commit_files(FILES)
    source.run("push", "-q", secure.get_url("game", tokens[0]), "main", env=environments[0])
    path = tmp_path / "workspace"
    run_weir("clone", "--virtual", secure.cluster.get_url("game"), path, env=environments[0])
    secure.run_admin("token", "revoke", tokens[0])
    with pytest.raises(OSError) as failure:
        (path / "dir0/file").read_bytes()
    assert failure.value.errno == errno.EIO
    run_weir("-C", path, "sync", env=environments[1])
    assert (path / "dir0/file").read_text() == "content 0\n"


def test_damaged_blob_group_in_the_host_store_is_never_content(origin, tmp_path):
    contents = [os.urandom(1000) for _ in range(2)]
    origin.commit({"file": contents[0]})
    environment = {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    first, second = (origin.clone("--virtual", name=name, env=environment) for name in "ab")
    assert (first.path / "file").read_bytes() == contents[0]
    paths = tmp_path.glob("cache/weir/*/*/bundles/*")
    [path] = [path for path in paths if contents[0] in path.read_bytes()]
    path.write_bytes(path.read_bytes().replace(*contents))
    assert (second.path / "file").read_bytes() == contents[0]


@needs_root
def test_full_disk_loses_no_saved_edit(origin, daemon, tmp_path):
    origin.commit(FILES)
    disk = tmp_path / "disk"
    disk.mkdir()
    run_command(["mount", "-t", "tmpfs", "-o", "size=8m", "none", disk])
    try:
        workspace = origin.clone("--virtual", name="disk/workspace")
        (workspace.path / "dir0/file").write_text("saved edit")
        origin.commit({"dir1/file": "second"})
        with pytest.raises(OSError) as failure:
            (workspace.path / "filler").write_bytes(bytes(9_000_000))
        assert failure.value.errno == errno.ENOSPC
        assert workspace.run_weir("sync", check=False).returncode != 0
        assert workspace.run("commit", "-qam", "No space", check=False).returncode != 0
        daemon.kill()
        run_weir("mount", workspace.path, check=False)
        (workspace.path / "filler").unlink()
        wait_until(lambda: shutil.disk_usage(disk).free > 1_000_000, "the release of space")
        workspace.run_weir("sync")
        assert workspace.get_git_status() == [" M dir0/file"]
        assert read_working_tree(workspace.path)["dir0/file"] == ("file", b"saved edit")
    finally:
        daemon.stop()
        run_command(["umount", "-l", disk])


USER_SCRIPT = """
set -e
mount -t tmpfs none "$ROOT/dev"
mknod -m "$DEVICE_MODE" "$ROOT/dev/fuse" c 10 229
mount --bind "$ROOT/dev/fuse" /dev/fuse
mount --bind "$PROGRAMS" "$ROOT/bin"
cd "$ROOT/home"
exec setpriv --reuid 65534 --regid 65534 --clear-groups sh -ec '
  weir clone -q --virtual "$URL" game
  trap "cd /; weir daemon stop >&2" EXIT
  cd game; cat dir0/file; echo edit >dir1/file; git commit -qam Edit; git status --short; cd ..
  kill -9 $(weir --json daemon status | grep -E "^  .pid" | tr -dc 0-9)
  sleep 0.5; weir -q mount game; cat game/dir1/file
  weir -q unmount game; rm -rf game; ls -A'
"""


@needs_root
@pytest.mark.parametrize("device_mode", ["666", "600"])
def test_user_who_is_not_root(origin, device_mode):
    """The device node is the test's own, in a private mount namespace."""
    origin.commit(FILES)
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        for directory in ("dev", "bin", "home", "state"):
            (root / directory).mkdir()
            os.chown(root / directory, 65534, 65534)
        root.chmod(0o755)
        environment = {"ROOT": name, "URL": origin.url, "PROGRAMS": str(get_binary_directory())}
        environment |= {"HOME": f"{name}/home", "XDG_STATE_HOME": f"{name}/state"}
        environment |= {"PATH": f"{name}/bin:/usr/bin:/bin", "DEVICE_MODE": device_mode}
        command = ["unshare", "--mount", "sh", "-c", USER_SCRIPT]
        result = run_command(command, env=environment, check=False)
    if device_mode == "666":
        assert (result.returncode, result.stdout) == (0, "content 0\nedit\n"), result.stderr
    else:
        assert result.returncode == 2 and "Install the package fuse3" in result.stderr


@pytest.mark.skipif(
    not shutil.which("fio") or not shutil.which("stress-ng"), reason="not installed"
)
def test_file_system_exercisers(workspace):
    stressors = (
        "chmod dentry dir fallocate filename flock fpunch hdd link lockf mmap rename symlink"
    )
    options = [word for name in stressors.split() for word in (f"--{name}", "1")]
    options += ["--hdd-bytes=8m", "--fallocate-bytes=8m", "--mmap-bytes=8m", "--mmap-file"]
    options += ["--dir-dirs=500", "--dentries=500", "--timeout=4", "--verify"]
    run_command(["stress-ng", "--temp-path", workspace.path, *options])
    for engine in ("psync", "mmap"):
        options = [f"--ioengine={engine}", "--rw=randrw", "--bsrange=4k-128k", "--size=8m"]
        options += ["--verify=sha1", "--verify_state_save=0", "--numjobs=2", "--unlink=1"]
        run_command(["fio", "--name=exercise", f"--directory={workspace.path}", *options])
    assert workspace.get_git_status() == ["A  staged"]


def test_read_fails_if_the_credential_helper_needs_the_same_file(git, start_cluster, tmp_path):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    token = secure.create_token("--write", "game")
    environment = secure.make_environment(token)
    source = git.init(tmp_path / "source")
    source.commit_files(FILES)
    source.run("push", "-q", secure.get_url("game", token), "main", env=environment)
    path = tmp_path / "workspace"
    run_weir("clone", "--virtual", secure.cluster.get_url("game"), path, env=environment)
    git.open(path).run("config", "credential.helper", f"!cat {path}/dir0/file #")
    (path / "dir0/file").stat()
    secure.run_admin("token", "revoke", token)
    result = run_command(["cat", path / "dir0/file"], check=False)
    assert "Input/output error" in result.stderr


def test_mount_asks_the_helpers_when_its_token_is_revoked(git, start_cluster, tmp_path):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    revoked_token, helper_token = (secure.create_token("--write", "game") for _ in range(2))
    environment = secure.make_environment(revoked_token)
    source = git.init(tmp_path / "source")
    source.commit_files(FILES)
    source.run("push", "-q", secure.get_url("game", revoked_token), "main", env=environment)
    path = tmp_path / "workspace"
    run_weir("clone", "--virtual", secure.cluster.get_url("game"), path, env=environment)
    helper = f"!f() {{ echo username=a; echo password={helper_token}; }}; f"
    git.open(path).run("config", "credential.helper", helper)
    secure.run_admin("token", "revoke", revoked_token)
    assert (path / "dir0/file").read_text() == "content 0\n"
