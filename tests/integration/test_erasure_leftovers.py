"""What garbage collection and `repo erase` leave in caches, logs and imported files."""

import os
import random
import shutil

import pytest
from support import run_weir, wait_until
from support.packs import ZERO_ID, push_change, send_push
from support.programs import find_program, run_command
from support.tiered_project import MEBIBYTE
from support.voters import wait_for_log_line


@pytest.fixture
def store(seaweedfs):
    return seaweedfs


def delete_branch(url, branch, commit):
    send_push(url, [(commit.id, ZERO_ID, f"refs/heads/{branch}")], b"")


def has_content(paths, content):
    try:
        return any(content in path.read_bytes() for path in paths)
    except FileNotFoundError:
        return True  # The caller polls until the files are stable.


def erase_content(node, name, content):
    def try_erase():
        run_weir("admin", "--url", node.url, "gc", name, "--erase", check=False)
        return not has_content(node.list_segment_files(), content)

    wait_until(try_erase, "no segment has the content")


def test_blocks_of_a_deleted_store_object_leave_the_cache(start_project):
    project = start_project(voters=1, retention="2s", cache_size="48MiB")
    node = project.cluster.nodes[0]
    project.run_admin("object-store", "enable", "--redundant")
    secret_commit, _, secret = project.push_file("secret")
    kept = project.push_file("main")[2]
    # This newer segment displaces both from the 24 MiB that hold whole segments.
    other_url = project.cluster.get_url(project.cluster.create_repository())
    push_change(other_url, "refs/heads/main", random.Random(0).randbytes(20 * MEBIBYTE))
    wait_until(lambda: project.count_large_files() == 1, "the voter evicts both segments")
    project.clone_and_check()

    def is_cached(blob):
        blocks = list((node.data_dir / "object-store-cache").iterdir())
        return has_content(blocks, blob.content[:64])

    assert is_cached(secret) and is_cached(kept)
    delete_branch(project.cluster.get_url(project.name), "secret", secret_commit)

    wait_until(lambda: not is_cached(secret), "the cache has no block of the deleted file")
    assert is_cached(kept)
    project.clone_and_check()


def test_the_scrubber_reports_no_damage_in_an_erased_repository(start_cluster):
    cluster = start_cluster(voters=1, settings=["storage.scrub_interval=800ms"])
    [node], name = cluster.voters, cluster.create_repository()
    for index in range(7):  # One more would start a merge.
        push_change(cluster.get_url(name), f"refs/heads/{index}", b"%d" % index)
    # The last entry of the directory is removed after the segments, during several scrubber steps.
    directory = node.list_segment_files()[0].parent.parent
    for index in range(200):
        (directory / f"padding-{index}").mkdir()
    padding = [path for path in directory.iterdir() if path.name.startswith("padding")][-1]
    (padding / "file").touch()
    for index in range(60_000):
        os.link(padding / "file", padding / str(index))
    pass_count = node.get_metric("weir_scrub_passes_total")
    wait_until(lambda: node.get_metric("weir_scrub_passes_total") > pass_count, "a pass begins")

    run_weir("admin", "--url", node.url, "repo", "delete", name, "--yes")
    run_weir("admin", "--url", node.url, "repo", "erase", name, "--yes")
    wait_for_log_line(node, "removed the files of deleted repository")

    assert "damaged" not in node.log.read_text()
    assert node.get_metric("weir_scrub_failures_total") == 0


def test_an_expired_object_stays_expired_after_an_import_of_orphans(start_cluster, git, tmp_path):
    cluster = start_cluster(voters=1, retention="2s")
    [voter], secret = cluster.voters, random.Random(0).randbytes(1000)

    def create_repository_with_tombstones(name):
        url = cluster.get_url(cluster.create_repository(name))
        push_change(url, "refs/heads/main", b"kept")
        commit = push_change(url, "refs/heads/leak", secret)[0]
        delete_branch(url, "leak", commit)
        erase_content(voter, name, secret[:64])
        return commit.id

    expired_id = create_repository_with_tombstones("game")
    [directory] = {path.parent for path in voter.list_segment_files()}
    assert create_repository_with_tombstones("other") == expired_id
    voter.stop()
    for path in sorted(voter.list_segment_files(), key=lambda path: path.parent != directory):
        path.unlink() if path.parent == directory else shutil.copy(path, directory)
    command = [find_program("weir-server"), "recover", "--config", voter.config]
    run_command([*command, "--accept-data-loss", "--replace"])

    voter.start(wait=False)
    wait_for_log_line(voter, "lost segments of repository")

    clone = git.clone(cluster.get_url("game"), tmp_path / "clone")
    assert "has expired" in clone.run("fetch", "origin", expired_id, check=False).stderr
