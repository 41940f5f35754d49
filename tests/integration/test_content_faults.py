"""Faults between the steps of a download: in the host store, on the network and in the daemon."""

import ctypes
import errno
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time

import pytest
from support.damage import flip_bit
from support.disks import mount, needs_mounts
from support.listings import list_file_sizes
from support.metering_proxy import ScriptedProxy
from support.programs import find_program, make_environment, run_command, run_weir
from support.secure_cluster import SecureCluster
from support.waiting import wait_until
from support.workspaces import Origin

LARGE_CONTENT = random.Random(1).randbytes(9 << 20)


def write_settings(directory, settings=None):
    """Returns an environment with a host store below `directory`, and Git's `settings`."""
    path = directory / "gitconfig"
    for key, value in (settings or {}).items():
        run_command(["git", "config", "--file", path, key, value])
    return {"GIT_CONFIG_GLOBAL": str(path), "XDG_CACHE_HOME": str(directory / "cache")}


def make_random_files(count, size):
    generator = random.Random(2)
    return {f"src/{index}": generator.randbytes(size) for index in range(count)}


def encode_empty_node_list():
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    message = b"\x01\x00"
    return message + compute_checksum(message, ctypes.c_size_t(len(message))).to_bytes(8, "big")


def start_private_origin(git, start_cluster, tmp_path, **options):
    cluster = start_cluster(voters=1, **options)
    return cluster, Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))


def run_until_killed(cluster, directory, should_kill, *arguments):
    """Runs `weir`, and kills it at the first request whose path passes `should_kill`."""

    def answer(request, forward):
        if should_kill(request.path):
            process.kill()
        return forward()

    with ScriptedProxy(cluster, answer) as proxy:
        env = make_environment({"http_proxy": proxy.url, "XDG_CACHE_HOME": str(directory)})
        process = subprocess.Popen([find_program("weir"), *arguments], env=env)
        assert process.wait() == -signal.SIGKILL


@pytest.mark.parametrize("offset", [0, 7, 12], ids=["signature", "version", "object-type"])
@pytest.mark.parametrize("content", [b"small", LARGE_CONTENT], ids=["small", "large"])
def test_damage_outside_the_content_of_a_stored_pack_reaches_no_workspace(
    origin, tmp_path, content, offset
):
    origin.commit({"file": content})
    env = write_settings(tmp_path)
    shutil.rmtree(origin.clone(env=env).path)
    [pack] = tmp_path.glob("cache/weir/*/*/*/*.pack")
    pack.chmod(0o644)
    flip_bit(pack, offset)
    pack.chmod(0o444)
    workspace = origin.clone(env=env)
    workspace.check_integrity()
    origin.check_workspace(workspace, "main")


def test_store_that_is_deleted_during_a_round_of_following_stays_private(
    origin, cluster, daemon, tmp_path
):
    base = origin.commit({"file": "base"})
    is_armed, is_deleted = threading.Event(), threading.Event()

    def answer(request, forward):
        if is_armed.is_set() and request.path.endswith("/history-plan") and not is_deleted.is_set():
            shutil.rmtree(tmp_path / "cache")
            is_deleted.set()
        return forward()

    with ScriptedProxy(cluster, answer) as proxy:
        env = write_settings(tmp_path, {"http.proxy": proxy.url})
        workspace = origin.clone("--follow=topic", env=env)
        is_armed.set()
        origin.commit({"file": "topic"}, "topic", base)
        wait_until(is_deleted.is_set, "a round of the follower")
        store = tmp_path / "cache" / "weir" / f"v2-{os.geteuid()}"
        wait_until(store.exists, "a new host store")
        assert store.stat().st_mode & 0o777 == 0o700
        wait_until(
            lambda: workspace.get_json("status", env=env)["following"]["pending_count"] == 0,
            "nothing is pending",
        )


@needs_mounts
def test_follower_does_not_fill_the_disk(origin, daemon, tmp_path):
    base = origin.commit({"file": "base"})
    origin.commit({"file": LARGE_CONTENT}, "topic", base)
    env = write_settings(tmp_path, {"weir.cacheSize": "1g"})
    with mount("none", tmp_path / "cache", "-t", "tmpfs", "-o", "size=4m", is_unmount_lazy=True):
        workspace = origin.clone("--follow=topic", env=env)
        error = wait_until(
            lambda: workspace.get_json("status", env=env)["following"]["last_error"], "an error"
        )
        assert "half of the free disk space" in error


def test_repeated_clone_keeps_the_chunks_of_a_large_file(origin, cluster, tmp_path):
    origin.commit({"file": random.Random(3).randbytes(96 << 20)})

    def has_half_of_file(_):
        return any(size > 48 << 20 for size in list_file_sizes(tmp_path, "**/*.partial"))

    arguments = ["--json", "clone", origin.url, tmp_path / "workspace"]
    run_until_killed(cluster, os.devnull, has_half_of_file, *arguments)
    assert json.loads(run_weir(*arguments).stdout)["transfer"]["received_bytes"] < 56 << 20


def test_fetch_removes_the_private_directory_of_a_killed_one(origin, cluster):
    origin.commit({"file": "first"})
    workspace = origin.clone()
    origin.commit({"file": "second"})
    objects = workspace.path / ".git" / "objects"
    # This lock is the sign of another running fetch.
    command = ["flock", objects, "sh", "-c", "echo; read line"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        arguments = ["-C", workspace.path, "fetch"]
        run_until_killed(cluster, os.devnull, lambda path: "history-plan" in path, *arguments)
    assert list(objects.glob("weir-*"))
    workspace.run_weir("fetch")
    assert not list(objects.glob("weir-*"))


def test_fetch_keeps_a_recent_private_directory_of_release_0_2(origin):
    origin.commit({"file": "first"})
    workspace = origin.clone()
    origin.commit({"file": "second"})
    recent, old = (workspace.path / ".git/objects" / name for name in ("weir-01ab", "weir-02ab"))
    recent.mkdir()
    old.mkdir()
    os.utime(old, (0, 0))
    workspace.run_weir("fetch")
    assert recent.exists()
    assert not old.exists()


def test_request_in_flight_during_a_redirect_gets_no_token_of_the_new_origin(
    origin, cluster, repository, tmp_path
):
    origin.commit({"file": LARGE_CONTENT})
    first_request = threading.Semaphore()
    has_waiting_request, has_new_token = threading.Event(), threading.Event()
    old_authorizations = set()

    def answer_at_new_origin(request, forward):
        if "Authorization" not in request.headers:
            return 401, b""
        has_new_token.set()
        return forward()

    def answer_at_old_origin(request, forward):
        old_authorizations.add(request.headers.get("Authorization"))
        if request.path.endswith("/nodes"):
            return 200, encode_empty_node_list()
        if not request.path.endswith("/chunks") or has_new_token.is_set():
            return forward()
        if first_request.acquire(blocking=False):
            has_waiting_request.wait(60)
            return 307, f"{new.url}{request.path}".encode()
        has_waiting_request.set()
        has_new_token.wait(60)
        return 401, b""

    with (
        ScriptedProxy(cluster, answer_at_new_origin) as new,
        ScriptedProxy(cluster, answer_at_old_origin) as old,
    ):
        helper = "!printf 'username=weir\\npassword=secret\\n'; :"
        env = write_settings(tmp_path, {f"credential.{new.url}.helper": helper})
        run_weir("clone", f"{old.url}/{repository}.git", tmp_path / "workspace", env=env)
    assert has_new_token.is_set() and old_authorizations == {None}


def test_mount_reads_a_large_file_after_a_redirect(origin, cluster, repository, daemon, tmp_path):
    origin.commit({"file": LARGE_CONTENT})
    has_moved = threading.Event()

    def answer(request, forward):
        if request.path.startswith("/moved/"):
            request.path = request.path.removeprefix("/moved")
        elif has_moved.is_set():
            return 307, f"/moved{request.path}".encode()
        return forward()

    with ScriptedProxy(cluster, answer) as front_end:
        origin.url = f"{front_end.url}/{repository}.git"
        workspace = origin.clone("--virtual")
        run_weir("unmount", workspace.path)
        # The first request then goes to the front end.
        for path in workspace.path.glob(".weir-*/weir/nodes"):
            lines = path.read_text().splitlines()
            lines = [line for line in lines if not line.startswith("near ")]
            path.write_text("\n".join([*lines, f"near {front_end.url}", ""]))
        has_moved.set()
        run_weir("mount", workspace.path)
        assert (workspace.path / "file").read_bytes() == LARGE_CONTENT


@pytest.mark.parametrize("wrong_size", [0, 1])
def test_damaged_size_is_requested_again(origin, cluster, daemon, tmp_path, wrong_size):
    origin.commit({"file": "x" * 17})
    first_response = threading.Semaphore()

    def answer(request, forward):
        status, body = forward()
        if request.path.endswith("/sizes") and first_response.acquire(blocking=False):
            assert b"\x12\x01\x11" in body
            body = body.replace(b"\x12\x01\x11", b"\x12\x01%c" % wrong_size)
        return status, body

    with ScriptedProxy(cluster, answer) as proxy:
        env = write_settings(tmp_path, {"http.proxy": proxy.url})
        assert (origin.clone("--virtual", env=env).path / "file").read_text() == "x" * 17


def test_node_cannot_make_a_file_empty(origin, cluster, daemon, tmp_path):
    origin.commit({"file": "content"})

    def answer(request, forward):
        # A known tree with one size, which is 0, and no checksum, as from release 0.2.0.
        sizes = b"\x0a\x05\x08\x01\x12\x01\x00"
        return (200, sizes) if request.path.endswith("/sizes") else forward()

    with ScriptedProxy(cluster, answer) as proxy, pytest.raises(OSError) as failure:
        env = write_settings(tmp_path, {"http.proxy": proxy.url})
        (origin.clone("--virtual", env=env).path / "file").read_text()
    assert failure.value.errno == errno.EIO


def append_text(path):
    with path.open("a") as file:
        file.write("appended")


@pytest.mark.parametrize("wrong_size", [1, 40])
@pytest.mark.parametrize(
    "access",
    [lambda path: path.read_text(), append_text, lambda path: os.truncate(path, 17)],
    ids=["read", "append", "truncate"],
)
def test_wrong_size_without_a_checksum_gives_no_wrong_content(
    origin, cluster, daemon, tmp_path, wrong_size, access
):
    origin.commit({"file": "x" * 17})

    def answer(request, forward):
        sizes = b"\x0a\x05\x08\x01\x12\x01%c" % wrong_size
        return (200, sizes) if request.path.endswith("/sizes") else forward()

    with ScriptedProxy(cluster, answer) as proxy:
        env = write_settings(tmp_path, {"http.proxy": proxy.url})
        workspace = origin.clone("--virtual", env=env)
        path = workspace.path / "file"
        with pytest.raises(OSError):
            access(path)
        assert workspace.get_git_status() == []
        # The server still states the wrong size, which must not corrupt a later access.
        if wrong_size == 1:  # The client refuses this size for the blob's id, at each lookup.
            for later_access in (type(path).read_text, append_text, access):
                with pytest.raises(OSError):
                    later_access(path)
        else:
            assert path.read_text() == "x" * 17
            append_text(path)
            assert path.read_text() == "x" * 17 + "appended"
            os.truncate(path, 17)
            assert path.read_text() == "x" * 17
        assert workspace.get_git_status() == []


@pytest.mark.parametrize("encoded_size", [b"\x05", b"\x80\x80\x80\x08"], ids=["small", "large"])
@pytest.mark.parametrize("is_renamed", [False, True])
def test_failed_read_corrects_a_wrong_size(
    origin, cluster, daemon, tmp_path, encoded_size, is_renamed
):
    origin.commit({"file": "x" * 17})
    is_repaired = threading.Event()

    def answer(request, forward):
        if is_repaired.is_set() or not request.path.endswith("/sizes"):
            return forward()
        length = len(encoded_size)
        return 200, b"\x0a%c\x08\x01\x12%c%s" % (length + 4, length, encoded_size)

    with ScriptedProxy(cluster, answer) as proxy:
        env = write_settings(tmp_path, {"http.proxy": proxy.url})
        workspace = origin.clone("--virtual", env=env)
        path = workspace.path / "file"
        assert workspace.get_git_status() == []
        if is_renamed:
            path = path.rename(workspace.path / "renamed")
            os.link(path, workspace.path / "link")
        assert path.stat().st_size != 17
        is_repaired.set()
        with path.open("ab", buffering=0) as old_descriptor:
            with pytest.raises(OSError):
                path.read_text()
            assert path.stat().st_size == 17
            with pytest.raises(OSError):
                old_descriptor.write(b"at the wrong offset")
        for _ in range(2):
            assert path.read_text() == "x" * 17
            if not is_renamed:
                assert workspace.get_git_status() == []
            run_weir("unmount", workspace.path)
            run_weir("mount", workspace.path)
        append_text(path)
        other_path = workspace.path / "link" if is_renamed else path
        assert other_path.read_text() == "x" * 17 + "appended"


@pytest.mark.parametrize("encoded_size", [b"\x05", b"\x80\x80\x80\x08"], ids=["small", "large"])
def test_wrong_size_is_fetched_again_by_the_next_mount(
    origin, cluster, daemon, tmp_path, encoded_size
):
    origin.commit({"file": "x" * 17})
    is_repaired = threading.Event()

    def answer(request, forward):
        if is_repaired.is_set() or not request.path.endswith("/sizes"):
            return forward()
        length = len(encoded_size)
        return 200, b"\x0a%c\x08\x01\x12%c%s" % (length + 4, length, encoded_size)

    with ScriptedProxy(cluster, answer) as proxy:
        workspace = origin.clone(
            "--virtual", env=write_settings(tmp_path, {"http.proxy": proxy.url})
        )
        with pytest.raises(OSError):
            (workspace.path / "file").read_text()
        is_repaired.set()
        run_weir("unmount", workspace.path)
        run_weir("mount", workspace.path)
        assert (workspace.path / "file").read_text() == "x" * 17
        assert workspace.get_git_status() == []


def test_readers_of_one_page_share_one_failure(git, start_cluster, daemon, tmp_path):
    cluster, origin = start_private_origin(git, start_cluster, tmp_path)
    origin.commit({"src/file": "content"})
    is_refusing, is_released = threading.Event(), threading.Event()
    refused_paths = []

    def answer(request, forward):
        if is_refusing.is_set() and "/objects" in request.path:
            refused_paths.append(request.path)
            is_released.wait(60)
            time.sleep(0.3)  # It uses up the retry timeout.
            return 503, b"no quorum"
        return forward()

    with ScriptedProxy(cluster, answer) as proxy:
        settings = {"http.proxy": proxy.url, "weir.retryTimeout": "200ms"}
        path = origin.clone("--virtual", env=write_settings(tmp_path, settings)).path / "src/file"
        is_refusing.set()
        readers = [subprocess.Popen(["cat", path], stderr=subprocess.DEVNULL) for _ in range(6)]
        descriptors = [f"/proc/{reader.pid}/fd/3" for reader in readers]

        def is_open_in_all_readers():
            try:
                return all(os.readlink(link) == str(path) for link in descriptors)
            except FileNotFoundError:  # A starting reader opens and closes its libraries there.
                return False

        try:
            wait_until(is_open_in_all_readers, "every reader has opened the file")
        finally:
            is_released.set()
        assert [reader.wait() for reader in readers] == [1] * len(readers)
        assert 0 < len(refused_paths) <= 2
        is_refusing.clear()
        assert run_command(["cat", path]).stdout == "content"


@pytest.mark.parametrize("content, endpoint, max_attempt_count", [
    (b"small", "/objects", 2),
    (LARGE_CONTENT, "/manifest/", 3),
    (LARGE_CONTENT, "/chunks", 2),
], ids=["small", "manifest", "chunks"])
def test_failing_read_waits_for_one_retry_timeout(
    git, start_cluster, daemon, tmp_path, content, endpoint, max_attempt_count
):
    """One timeout allows two attempts here, and the fallback for a manifest adds one."""
    cluster, origin = start_private_origin(git, start_cluster, tmp_path)
    origin.commit({"src/file": content})
    is_refusing = threading.Event()
    refused_paths = []

    def answer(request, forward):
        if is_refusing.is_set() and endpoint in request.path:
            refused_paths.append(request.path)
            time.sleep(0.3)
            return 503, b"no quorum"
        return forward()

    with ScriptedProxy(cluster, answer) as proxy:
        settings = {"http.proxy": proxy.url, "weir.retryTimeout": "200ms"}
        workspace = origin.clone("--virtual", env=write_settings(tmp_path, settings))
        is_refusing.set()
        with (workspace.path / "src/file").open("rb", buffering=0) as file:
            with pytest.raises(OSError):
                file.read(1)
            assert 0 < len(refused_paths) <= max_attempt_count
            is_refusing.clear()
            assert file.read(1) == content[:1]


def test_lost_blob_fails_no_other_file_of_its_blob_group(git, start_cluster, daemon, tmp_path):
    cluster, origin = start_private_origin(git, start_cluster, tmp_path)
    files = make_random_files(10, 20000)
    origin.commit(files)
    lost_bytes = files.pop("src/5")[10000:10030]
    [node] = cluster.nodes
    node.stop()
    for path in node.list_segment_files():
        if lost_bytes in path.read_bytes():
            flip_bit(path, path.read_bytes().index(lost_bytes))
    node.start()
    workspace = origin.clone("--virtual", env=write_settings(tmp_path, {"weir.retryTimeout": "1s"}))
    assert {name: (workspace.path / name).read_bytes() for name in files} == files
    with pytest.raises(OSError):
        (workspace.path / "src/5").read_bytes()


@needs_mounts
def test_hydrated_large_file_is_read_on_a_full_disk(origin, daemon, tmp_path):
    origin.commit({"file": LARGE_CONTENT})
    with mount("none", tmp_path / "disk", "-t", "tmpfs", "-o", "size=16m", is_unmount_lazy=True):
        workspace = origin.clone("--virtual", name="disk/workspace")
        workspace.run_weir("hydrate")
        assert (workspace.path / "file").read_bytes() == LARGE_CONTENT


@needs_mounts
def test_unpushed_large_file_is_read_on_a_full_disk(origin, daemon, tmp_path):
    base = origin.commit({"small": "1"})
    content = b"".join(b"%07d" % index + bytes(4089) for index in range(20000))
    with mount("none", tmp_path / "disk", "-t", "tmpfs", "-o", "size=16m", is_unmount_lazy=True):
        workspace = origin.clone("--virtual", name="disk/workspace")
        blob = workspace.run("hash-object", "-w", "--stdin", stdin=content, binary=True).stdout
        entry = f"100644,{blob.decode().strip()},file"
        workspace.run("update-index", "--add", "--cacheinfo", entry)
        commit = workspace.get_output(
            "commit-tree", "-m", "local", "-p", base, workspace.get_output("write-tree")
        )
        workspace.run("reset", "-q")
        workspace.run_weir("sync", commit)
        assert (workspace.path / "file").read_bytes() == content


def test_restarted_mount_has_the_token_of_the_latest_command(git, start_cluster, daemon, tmp_path):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    tokens = [secure.create_token("--write", "game") for _ in range(2)]
    environments = [secure.make_environment(token) for token in tokens]
    source = git.init(tmp_path / "source")
    source.commit_files({"src/file": "content"})
    source.run("push", "-q", secure.get_url("game", tokens[0]), "main", env=environments[0])
    path = tmp_path / "workspace"
    run_weir("clone", "--virtual", secure.cluster.get_url("game"), path, env=environments[0])
    run_weir("-C", path, "sync", env=environments[1])
    secure.run_admin("token", "revoke", tokens[0])
    [pid] = daemon.list_mount_pids()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: daemon.list_mount_pids() not in ([], [pid]), "a new mount process")
    assert (path / "src/file").read_text() == "content"


def test_blocked_renewal_of_pins_delays_no_other_workspace(git, start_cluster, daemon, tmp_path):
    cluster, origin = start_private_origin(git, start_cluster, tmp_path, retention="8s")
    base = origin.commit({"file": "base"})
    commit = origin.commit({"art/file": "pinned"}, "topic", base)
    is_refusing = threading.Event()

    def wait_for_retention_period(name):
        expiring = origin.commit({"file": name}, name, base)
        origin.push(f":{name}")

        def try_clone():
            shutil.rmtree(tmp_path / "probe", ignore_errors=True)
            arguments = [origin.url, tmp_path / "probe", "--revision", expiring]
            return run_weir("clone", *arguments, check=False).returncode

        assert wait_until(try_clone, "the expiry of an unmounted commit") == 5

    def answer(_, forward):
        return (503, b"the node has no quorum") if is_refusing.is_set() else forward()

    with ScriptedProxy(cluster, answer) as proxy:
        workspace = origin.clone("--virtual", "--revision", commit)
        env = write_settings(tmp_path, {"http.proxy": proxy.url})
        origin.clone("--virtual", name="blocked", env=env)
        is_refusing.set()
        origin.push(":topic")
        # A pin from before the blocked renewal outlasts the first period.
        for name in ["first", "second", "third"]:
            wait_for_retention_period(name)
        assert (workspace.path / "art/file").read_text() == "pinned"


def test_mount_saves_no_size_of_a_blob_that_the_cluster_has_lost(
    git, start_cluster, daemon, tmp_path
):
    cluster = start_cluster(voters=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository("game")))
    origin.commit({"file": "first"})
    workspace = origin.clone("--virtual")
    commit = origin.commit({"directory/file": "lost and pushed again"})
    workspace.run_weir("fetch")
    cluster.nodes[0].call_admin("DELETE", "repositories/game")
    cluster.create_repository("game")
    workspace.run_weir("sync", commit, check=False)
    path = workspace.path / "directory/file"
    assert path.exists()
    with pytest.raises(OSError):
        path.read_text()
    origin.push("main")
    run_weir("unmount", workspace.path)
    run_weir("mount", workspace.path)
    assert path.read_text() == "lost and pushed again"
    assert workspace.get_git_status() == []
