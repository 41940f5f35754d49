"""Runs the programs in $WEIR_BIN_DIR, of the release in the argument, and archives their data.

tests/integration/test_release_data.py opens the archive.
"""

import contextlib
import json
import os
import shutil
import sys
from pathlib import Path
from typing import Iterator

from support import Cluster, Git, packs, run_command, run_weir
from support.mounts import Daemon, list_mount_points
from support.release_data import (
    BASE_PORTS,
    CHUNK_SEGMENT_COUNT,
    VERSIONS_WITH_MOUNTS,
    get_archive_path,
    lock_directory,
    make_large_content,
)
from support.users import HERO, User
from support.workspaces import Origin, Workspace

MAIN = "refs/heads/main"


@contextlib.contextmanager
def run_cluster(directory: Path, port: int, voters: int, edges: int = 0) -> Iterator[Cluster]:
    """Ends with a crash of each node that is still running."""
    with Cluster(directory, voters=voters, edges=edges, base_port=port) as cluster:
        shutil.copy(directory / "cluster.json", directory / "nodes.json")
        yield cluster
    for path in [*directory.glob("*.log"), *directory.glob("**/etcd.log")]:
        path.unlink()


def create_project(cluster: Cluster, origin: Origin, scratch_directory: Path) -> None:
    """Makes a history with a large file, a branch, a tag, a lock and a token."""
    origin.commit({HERO: "v1", "large": make_large_content(), "config.mk": "1", "out/readme": "1"})
    origin.commit({"edited": "base", "old-name": "renamed", "removed": "base", "version": "1"})
    origin.commit({"unread": "content"})
    origin.commit({"topic": "1"}, "topic", origin.source.resolve_revision("main"))
    origin.source.run("tag", "-a", "-m", "First version", "v1", "main")
    origin.push("v1")
    User(origin.git, origin.url, scratch_directory / "alice", "alice:unused").run_weir("lock", HERO)
    run_weir("admin", "--url", cluster.nodes[0].url, "token", "create", "ada", "--write", "game")


def add_local_work(workspace: Workspace) -> None:
    workspace.run("branch", "local", workspace.commit_files({"committed": "local commit"}))
    workspace.run("reset", "-q", "--hard", "origin/main")
    for name in ("edited", "staged", "untracked"):
        (workspace.path / name).write_text(f"{name} by the user")
    (workspace.path / "old-name").rename(workspace.path / "new-name")
    (workspace.path / "removed").unlink()
    (workspace.path / "link").symlink_to("staged")
    workspace.run("add", "staged")


def add_linked_outputs(root: Path) -> None:
    """Release 0.2.0 keeps each output directory outside the mount, behind a symbolic link."""
    assert (root / "build").is_symlink()
    for path in ("build/a/main.o", "build/log", "out/debug/game", "renamed/game.pdb"):
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(path)
    (root / "out/debug/game").chmod(0o755)
    (root / "build/hard").hardlink_to(root / "build/a/main.o")
    (root / "build/config.mk").symlink_to(root / "config.mk")
    (root / "build/a").chmod(0o555)
    (root / "renamed").rename(root / "renamed.old")
    # This edit replaces a link in the state directory, and does not reach the workspace.
    run_command(["sed", "-i", "s/1/edited/", "../config.mk"], cwd=root / "build")


def create_workspaces(version: str, origin: Origin, directory: Path) -> None:
    def clone(name: str, *options: str) -> Workspace:
        (directory / name).mkdir()
        run_weir("clone", origin.url, directory / name / "game", *options)
        return Workspace(origin.git, directory / name / "game")

    def clone_and_sync(name: str, *options: str) -> Workspace:
        workspace = clone(name, *options)
        add_local_work(workspace)
        origin.commit({"version": name})
        workspace.run_weir("sync")
        return workspace

    def mount_pair(state: str) -> list[Workspace]:
        """A sync leaves the index of a mount pending, until Git reads it."""
        options = ["--virtual", "--output-directory=build"]
        pair = [clone_and_sync(f"{state}-{index}", *options) for index in ("pending", "written")]
        pair[1].run("status")
        for workspace in pair:
            (workspace.path / "build/output").write_text("built")
        return pair

    clone_and_sync("real")
    if version not in VERSIONS_WITH_MOUNTS:
        return
    for workspace in mount_pair("unmounted"):
        run_weir("unmount", workspace.path)
    if version == "0.2.0":
        options = [f"--output-directory={path}" for path in ("out/debug", "build", "renamed")]
        add_linked_outputs(clone("linked-outputs", "--virtual", *options).path)
        Daemon().stop()
    mount_pair("rebooted")
    Daemon().kill()
    for path in list_mount_points(directory):
        run_command(["fusermount3", "-uz", path])


def record_project(version: str, directory: Path, scratch_directory: Path) -> None:
    with run_cluster(directory / "cluster", BASE_PORTS[version], voters=3, edges=1) as cluster:
        name = cluster.create_repository("game", allows_any_path=False)
        origin = Origin(Git(), scratch_directory, cluster.get_url(name))
        create_project(cluster, origin, scratch_directory)
        create_workspaces(version, origin, directory)
        origin.git.clone(cluster.get_url(name, 3), scratch_directory / "edge-clone", "--mirror")
        run_weir("admin", "--url", cluster.nodes[0].url, "backup", "create", directory / "backup")
        (directory / "refs.json").write_text(json.dumps(origin.git.list_remote_refs(origin.url)))
        for node in cluster.nodes[1:]:
            node.stop()


def record_unindexed_chunks(directory: Path, port: int) -> None:
    """Release 0.1.0 has no chunk index, so the next release builds one from every segment."""
    with run_cluster(directory / "chunk-cluster", port, voters=1) as cluster:
        name = cluster.create_repository("bench", allows_any_path=False)
        packs.push_change(cluster.get_url(name), MAIN, make_large_content())
        for number in range(CHUNK_SEGMENT_COUNT):
            packs.upload_chunk(cluster.nodes[0], number)


def encode_merges(roots: list[packs.GitObject], count: int) -> tuple[bytes, str]:
    """Returns a pack with a chain of `count` merges of all `roots`, and the id of its tip."""
    tree = packs.make_tree({})
    base = packs.make_commit(tree, "\nparent ".join(root.id for root in roots))
    prefix = base.content.partition(b"author ")[0]
    entries = [packs.encode_entry(item.type, item.content) for item in [base, tree, *roots]]
    tip_id = base.id
    for _ in range(count - 1):
        suffix = f"parent {tip_id}\n".encode() + base.content.removeprefix(prefix)
        delta = packs.encode_varint(len(base.content))
        delta += packs.encode_varint(len(prefix) + len(suffix))
        delta += b"\xf0" + len(prefix).to_bytes(3, "little")
        delta += bytes([len(suffix[:100])]) + suffix[:100]
        delta += bytes([len(suffix[100:])]) + suffix[100:]
        entries.append(packs.encode_entry("ref_delta", delta, base_id=base.id))
        tip_id = packs.GitObject("commit", prefix + suffix).id
    return packs.frame_pack(entries), tip_id


def record_large_merges(directory: Path, port: int) -> None:
    """Release 0.3.0 accepts any number of parents. These merges have 5 million in all."""
    roots = [packs.make_commit(packs.make_tree({}), subject=str(number)) for number in range(2500)]
    pack, tip_id = encode_merges(roots, 2000)
    with run_cluster(directory / "merge-cluster", port, voters=1) as cluster:
        url = cluster.get_url(cluster.create_repository("game"))
        report = packs.send_push(url, [(packs.ZERO_ID, tip_id, "refs/heads/merges")], pack)
        assert report[0] == "unpack ok", report
        cluster.nodes[0].stop()


def record_release(version: str) -> None:
    with lock_directory(version) as directory:
        os.environ["XDG_STATE_HOME"] = str(directory / "state")
        scratch_directory = directory / "scratch"
        scratch_directory.mkdir()
        record_project(version, directory, scratch_directory)
        shutil.rmtree(scratch_directory)
        if version == "0.1.0":
            record_unindexed_chunks(directory, BASE_PORTS[version] + 100)
        if version == "0.3.0":
            record_large_merges(directory, BASE_PORTS[version] + 100)
        for path in directory.glob("state/weir/daemon-*"):
            shutil.rmtree(path)
        # The name of a registry ends with that of the host.
        for path in list(directory.glob("state/weir/*-*")):
            path.rename(path.with_name(f"{path.name.partition('-')[0]}-HOST"))
        options = ["--sparse", "--hole-detection=raw", "--format=posix", "--numeric-owner"]
        options += ["--use-compress-program=xz -9"]
        names = sorted(os.listdir(directory))
        run_command(["tar", "-cf", get_archive_path(version), *options, *names], cwd=directory)


if __name__ == "__main__":
    record_release(sys.argv[1])
