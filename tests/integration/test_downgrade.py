"""The previous release refuses the data of a later format level, whose log it would misapply."""

import shutil

import pytest
from support import run_weir, wait_until
from support.packs import push_change
from support.releases import RELEASE_FORMAT_LEVEL, needs_release, use_release

pytestmark = needs_release
REFUSAL = f"version 6 is not among the supported versions 1 to {RELEASE_FORMAT_LEVEL}"


@pytest.mark.parametrize("role", ["voters", "edges"])
@pytest.mark.parametrize("has_new_disk", [False, True])
def test_node_that_returns_to_the_old_release_serves_nothing(
    start_cluster, git, role, has_new_disk
):
    cluster = start_cluster(edges=1, settings=["retained_log_entries=1"])
    name = cluster.create_repository()
    node = getattr(cluster, role)[-1]
    commit = push_change(node.get_repository_url(name), "refs/heads/main", b"content")[0]
    node.stop()
    if has_new_disk:
        shutil.rmtree(node.data_dir)
    with use_release():
        node.start(wait=False)

    def has_refused():
        log = node.log.read_text()
        return REFUSAL in log or "upgrade this node" in log

    wait_until(has_refused, "the old release refuses the state")
    assert not node.is_ready()
    node.restart()
    assert commit.id in git.run("ls-remote", node.get_repository_url(name)).stdout


def test_old_release_refuses_a_backup(start_cluster, tmp_path):
    source = start_cluster(voters=1)
    push_change(source.get_url(source.create_repository()), "refs/heads/main", b"content")
    run_weir("admin", "--url", source.nodes[0].url, "backup", "create", tmp_path / "backup")
    with use_release():
        target = start_cluster(voters=1)
    arguments = ["--url", target.nodes[0].url, "backup", "restore", tmp_path / "backup"]
    assert REFUSAL in run_weir("admin", *arguments, check=False).stderr
