"""The checks of `member add` and `member remove` use the new voter's own settings and data."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import run_weir, wait_until
from support.packs import push_change
from support.programs import find_program, run_command
from support.voters import read_ref, set_retention, start_new_voter, wait_for_unlisted_node

MAIN = "refs/heads/main"


def run_admin(node, *arguments, check=True):
    return run_weir("admin", "--url", node.url, *arguments, check=check)


def restart_with_config(node, text):
    """Restarts a node that is not a member."""
    if node.pid is not None:
        node.stop()
    node.config.write_text(text)
    offset = node.log.stat().st_size
    node.start(wait=False)
    wait_for_unlisted_node(node, offset)


def test_a_new_voter_does_not_inherit_the_retention_of_its_name(start_cluster, tmp_path):
    cluster = start_cluster(voters=2)
    first, former = cluster.voters
    set_retention(first, "14d")
    set_retention(former, "90d")
    wait_until(lambda: "Retention: 90d" in run_admin(first, "status").stdout, "it is announced")
    run_admin(first, "member", "remove", former.name, "--shorten-retention")
    former.stop()
    # Without a running etcd member, the new voter never announces its own setting.
    program = tmp_path / "idle-etcd"
    program.write_text('#!/bin/sh\n[ "$1" = --version ] && exec etcd --version\nexec sleep 600\n')
    program.chmod(0o755)
    new = start_new_voter(cluster, reused_name=former.name)
    restart_with_config(
        new, new.config.read_text().replace("[etcd]", f"[etcd]\nprogram = '{program}'")
    )

    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(run_admin, first, "member", "add", new.url, check=False)
            wait_until(lambda: new.url in run_admin(first, "member", "list").stdout, "it is listed")

            assert "Retention: 14d" in run_admin(first, "status").stdout
        finally:
            new.kill()
            cluster.stop()  # Ends the command, which waits for the new voter.


def test_a_slow_store_refuses_no_change(start_project):
    project = start_project(voters=1)
    [first] = project.cluster.voters
    project.offload_file()
    second = start_new_voter(project.cluster)
    project.proxy.delay_seconds = 1.2

    run_admin(first, "member", "add", second.url)
    run_admin(first, "member", "remove", second.name)


def test_a_slow_store_does_not_hide_a_wrong_prefix(start_project):
    project = start_project(voters=1, settings=["object_store.prefix=right"])
    [first] = project.cluster.voters
    project.offload_file()
    second = start_new_voter(project.cluster)
    config = second.config.read_text()
    restart_with_config(second, re.sub("prefix = .*", "prefix = 'wrong'", config))
    project.proxy.delay_seconds = 1.7

    refusal = run_admin(first, "member", "add", second.url, check=False)
    assert "cannot use the object store" in refusal.stderr


@pytest.mark.parametrize("deleted_directories", [["etcd"], ["etcd", "state"]])
def test_a_clone_of_a_clone_adds_a_voter_of_the_original(start_cluster, deleted_directories):
    cluster = start_cluster(voters=2)
    (survivor, former), name = cluster.voters, cluster.create_repository()
    tip = push_change(survivor.get_repository_url(name), MAIN, b"first")[0].id
    for node in cluster.voters:
        node.stop()
    segment_inodes = {path: path.stat().st_ino for path in former.data_dir.glob("**/*.segment")}
    recover = [find_program("weir-server"), "recover", "--config", survivor.config]
    for _ in range(2):
        run_command([*recover, "--accept-data-loss", "--clone"])
    survivor.start()
    for directory in deleted_directories:
        shutil.rmtree(former.data_dir / directory)
    restart_with_config(former, former.config.read_text())

    run_admin(survivor, "member", "add", former.url)

    assert read_ref(former, name, MAIN) == tip
    assert segment_inodes
    assert {path: path.stat().st_ino for path in segment_inodes} == segment_inodes
