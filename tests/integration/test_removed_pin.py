"""The workspaces of one identity share their pins."""

from support import run_weir, wait_until
from support.packs import push_change


def test_pin_outlasts_its_removal_in_another_workspace(cluster, repository, origin):
    commit = origin.commit({"file": "content"})
    first, second = origin.clone(name="first"), origin.clone(name="second")
    for workspace in (first, second):
        workspace.run_weir("pin", commit)
    second.run_weir("pin", "--remove", commit)

    pins = cluster.nodes[0].call_admin("GET", f"repositories/{repository}/pins")["pins"]
    assert [pin["object"] for pin in pins] == [commit]


def test_reader_cannot_pin_expired_content_again_after_an_administrator_removed_its_pin(
    start_cluster, git, tmp_path
):
    cluster = start_cluster(voters=1, retention="4s")
    node, name = cluster.nodes[0], cluster.create_repository()
    url = cluster.get_url(name)
    first = push_change(url, "refs/heads/main", b"first")[0].id
    push_change(url, "refs/heads/main", b"second", first)
    secret = push_change(url, "refs/heads/leak", b"secret")[0].id
    workspace = git.clone(url, tmp_path / "workspace")
    run_weir("pin", secret, cwd=workspace.path)
    workspace.run("push", "origin", ":leak")

    def renew_pin_until_deletion_expires():
        run_weir("pin", secret, cwd=workspace.path)
        return not node.call_admin("GET", f"repositories/{name}/ref-changes?limit=9")["changes"]

    wait_until(renew_pin_until_deletion_expires, "only the pin keeps the commit")
    run_weir("admin", "--url", node.url, "pin", "remove", name, "--all")

    assert "expired" in run_weir("pin", secret, cwd=workspace.path, check=False).stderr
    run_weir("pin", first, cwd=workspace.path)
    pins = node.call_admin("GET", f"repositories/{name}/pins")["pins"]
    assert secret not in [pin["object"] for pin in pins]
