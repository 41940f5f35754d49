"""Eviction, pushes and backups with an object store that has lost or deleted an object."""

import contextlib
import http.client
import json
import struct
from urllib.parse import urlsplit

import pytest
from support import run_weir, wait_until
from support.packs import ZERO_ID, send_push
from support.tiered_project import MEBIBYTE


def test_no_voter_evicts_for_an_object_that_decayed_after_its_upload(start_project, tmp_path):
    project = start_project()
    project.run_admin("object-store", "enable")
    project.push_file("main")
    wait_until(lambda: project.get_status()["object_store"]["segment_count"], "the upload")
    [key] = project.list_keys()
    project.proxy.store.flip_bit(key, 4 * MEBIBYTE, tmp_path / "object")
    project.run_admin("object-store", "enable", "--redundant")

    wait_until(lambda: project.count_large_files() == 0, "every voter evicts the segment")
    assert len(project.list_keys()) > 1, "it was uploaded again"
    project.clone_and_check()


@pytest.mark.parametrize("client", ["git", "weir"])
def test_an_edit_replaces_the_chunks_of_a_lost_object(start_project, git, tmp_path, client):
    project = start_project(edges=1)
    url = project.cluster.get_url(project.name, -1)
    content = project.push_file("main")[2].content
    run_weir("clone", project.cluster.get_url(project.name), tmp_path / "workspace")
    project.run_admin("object-store", "enable", "--redundant")
    wait_until(lambda: project.count_large_files() == 0, "every voter evicts the segment")
    [key] = project.list_keys()
    project.proxy.store.flip_bit(key, 4 * MEBIBYTE, tmp_path / "object")

    workspace = git.open(tmp_path / "workspace")
    workspace.commit_files({"file": content + b"edit"})
    if client == "git":
        workspace.run("push", url, "main")
    else:
        run_weir("push", "origin", "main", cwd=workspace.path)

    for node in project.cluster.nodes:
        clone = git.clone(node.get_repository_url(project.name), tmp_path / node.name, "--depth=1")
        assert (clone.path / "file").read_bytes() == content + b"edit"


def test_a_backup_during_an_outage_saves_the_other_repositories(start_project, tmp_path):
    project = start_project(voters=1)
    project.offload_file()
    offloaded_name, project.name = project.name, project.cluster.create_repository()
    project.push_file("main", size=100)
    project.proxy.is_down = True
    result = project.run_admin("backup", "create", tmp_path / "backup", check=False)
    assert f"everything but the unreadable parts of '{offloaded_name}'" in result.stderr
    arguments = ["--repo", project.name, "--as", "copy"]
    project.run_admin("backup", "restore", tmp_path / "backup", *arguments)
    project.clone_and_check(name="copy")

    project.proxy.is_down = False
    arguments = ["backup", "create", tmp_path / "backup"]
    wait_until(lambda: project.run_admin(*arguments, check=False).returncode == 0, "it is complete")
    project.run_admin("backup", "verify", tmp_path / "backup")


def read_backup_files(response):
    """Returns the content of each file of a backup stream, by name."""

    def read_frame():
        return response.read(struct.unpack(">IQ", response.read(12))[0])

    read_frame()
    files = {}
    while "manifest" not in files:
        name = read_frame().decode()
        files[name] = b"".join(iter(read_frame, b""))
    return files


def test_a_backup_outlives_the_deletion_of_an_object(start_project):
    project = start_project(voters=1, retention="2s")
    # The unread response stops within this file.
    project.push_file("main", size=40 * MEBIBYTE)
    project.run_admin("object-store", "enable", "--redundant")
    wait_until(lambda: project.count_large_files() == 0, "the voter evicts the segment")
    kept_keys = project.list_keys()
    commit = project.offload_file("topic")[0]
    [key] = set(project.list_keys()) - set(kept_keys)

    address = urlsplit(project.cluster.nodes[0].url).netloc
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("POST", "/admin/v1/backup?allow_damage=1", b"")
        response = connection.getresponse()
        url = project.cluster.get_url(project.name)
        send_push(url, [(commit.id, ZERO_ID, "refs/heads/topic")], b"")
        wait_until(
            lambda: project.get_status()["object_store"]["segment_count"] == len(kept_keys),
            "a rewrite replaces the segment",
        )
        # The leader would wait for the backup, for up to a day.
        project.proxy.store.send_request("DELETE", f"/{key}")
        files = read_backup_files(response)

    [repository] = json.loads(files["manifest"])["repositories"]
    assert sum(segment["size_bytes"] for segment in repository["segments"]) > 40 * MEBIBYTE
    for segment in repository["segments"]:
        assert segment == {"file": segment["file"], "size_bytes": len(files[segment["file"]])}
