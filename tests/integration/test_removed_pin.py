"""The workspaces of one identity share their pins."""


def test_pin_outlasts_its_removal_in_another_workspace(cluster, repository, origin):
    commit = origin.commit({"file": "content"})
    first, second = origin.clone(name="first"), origin.clone(name="second")
    for workspace in (first, second):
        workspace.run_weir("pin", commit)
    second.run_weir("pin", "--remove", commit)

    pins = cluster.nodes[0].call_admin("GET", f"repositories/{repository}/pins")["pins"]
    assert [pin["object"] for pin in pins] == [commit]
