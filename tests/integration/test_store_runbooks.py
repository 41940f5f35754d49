"""The procedures of docs/operators/object-store.md, step by step, under pushes and reads."""

import json

import pytest
from support import wait_until
from support.background_load import run_background_load
from support.object_store import ObjectStore, StoreProxy
from support.tiered_project import TieredProject
from test_object_store import delete_branch, start_clone, wait_for_writer_token


def configure_voters(project, proxy):
    """Step 2 of "Turn it on". It replaces an earlier table."""
    keys = {key.partition(".")[2]: value for key, value in proxy.make_settings().items()}
    table = "".join(f"{key} = '{value}'\n" for key, value in keys.items())
    project.proxy = proxy
    for node in project.cluster.voters:
        node.stop()
        text = node.config.read_text().partition("\n[object_store]\n")[0]
        node.config.write_text(f"{text}\n[object_store]\n{table}")
        node.start()


def turn_on(project, proxy):
    configure_voters(project, proxy)
    project.run_admin("object-store", "enable", "--redundant")
    wait_until(lambda: project.count_large_files() == 0, "every voter evicts its large segments")
    assert project.list_keys()


def turn_off(project):
    project.run_admin("object-store", "disable")
    wait_until(lambda: "Object store: off\n" in project.run_admin("status").stdout, "it is off")
    assert project.list_keys() == []


def test_turn_it_on_move_to_another_bucket_and_turn_it_off(git, store, start_cluster, tmp_path):
    project = TieredProject(git, start_cluster(edges=1, retention="2s"), None, tmp_path)
    project.push_file("main")
    other_store = ObjectStore(store.url + "-other", store.secret_key_file)
    other_store.send_request("PUT", "", has_body=False)

    with StoreProxy(store) as proxy, StoreProxy(other_store) as other_proxy:
        with run_background_load(git, project.cluster.get_url(project.name, 3), tmp_path):
            turn_on(project, proxy)
            turn_off(project)
            turn_on(project, other_proxy)
            proxy.is_down = True
            project.clone_and_check(1)
            turn_off(project)

    project.clone_and_check(2)


def test_rotate_temporary_credentials(start_project, tmp_path):
    project = start_project(edges=1)
    path = tmp_path / "credentials.json"

    def write_new_credentials():
        credentials = project.proxy.store.create_temporary_credentials()
        assert credentials["SessionToken"]
        (tmp_path / "new.json").write_text(json.dumps(credentials))
        (tmp_path / "new.json").rename(path)
        return credentials["AccessKeyId"]

    old_key = write_new_credentials()
    project.use_credentials_file(path)
    project.proxy.revoked_access_keys.add("weir")
    project.offload_file()

    with run_background_load(project.git, project.cluster.get_url(project.name, 3), tmp_path):
        write_new_credentials()
        project.proxy.revoked_access_keys.add(old_key)
        project.offload_file("later")
        project.clone_and_check(1)


def test_restore_a_backup_after_the_store_has_lost_an_object(start_project, tmp_path):
    project = start_project(edges=1)
    blob = project.offload_file()[2]
    project.run_admin("backup", "create", tmp_path / "backup")
    other_url = project.cluster.get_url(project.cluster.create_repository(), 3)

    with run_background_load(project.git, other_url, tmp_path):
        [key] = project.list_keys()
        project.proxy.store.send_request("DELETE", f"/{key}")
        project.clear_store_caches()
        url = project.cluster.get_url(project.name)
        assert project.git.run("clone", "--bare", url, tmp_path / "cut", check=False).returncode
        wait_until(lambda: "1 DAMAGED" in project.run_admin("status").stdout, "it is reported")
        names = ["--repo", project.name, "--as", "restored"]
        project.run_admin("backup", "restore", tmp_path / "backup", *names)

    assert project.clone_and_check(3, "restored").get_output("rev-parse", "main:file") == blob.id


@pytest.mark.parametrize("is_declared", [False, True])
def test_deletion_resumes_after_a_clone_is_destroyed(start_project, tmp_path, is_declared):
    # An undeclared clone would reach the original's edge, which the procedure forbids.
    original = start_project(voters=1, edges=int(is_declared), retention="2s")
    commit = original.offload_file("art")[0]
    [key] = original.list_keys()
    clone = start_clone(original, start_project, is_declared)

    with run_background_load(original.git, original.cluster.get_url(original.name, -1), tmp_path):
        wait_until(lambda: "DELETION STOPPED" in original.run_admin("status").stdout, "the status")
        delete_branch(original, commit, "art")
        for _ in range(3):  # These outlast the grace period of the deletion.
            wait_for_writer_token(original)
        assert key in original.list_keys()
        clone.cluster.stop()
        original.run_admin("object-store", "adopt")
        wait_until(lambda: key not in original.list_keys(), "deletion resumes")
