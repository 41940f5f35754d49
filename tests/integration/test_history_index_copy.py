"""A node with an empty disk copies the history index from a voter."""

import shutil

import pytest
from support import wait_until
from support.network.studio import Studio

COMMIT_COUNT = 600


def import_history(repository):
    commands = "".join(
        f"commit refs/heads/long\ncommitter A <a@example.com> {index} +0000\ndata 0\n"
        f"M 100644 inline d{index % 7}/f{index % 50}\ndata 8\n{index:07}\n\n"
        for index in range(COMMIT_COUNT)
    )
    repository.run("fast-import", "--quiet", stdin=commands)


def find_index(node):
    return next(node.data_dir.glob("repositories/*/history-index"), None)


@pytest.mark.parametrize("name, is_damaged", [("edge1", False), ("edge1", True), ("voter3", False)])
def test_a_new_node_copies_the_index(git, start_site_cluster, tmp_path, name, is_damaged):
    names = dict.fromkeys(["voter1", name] + ["voter2"] * (name == "voter3"), "main")
    studio = Studio(start_site_cluster(names), tmp_path)
    node = studio.cluster.nodes[name]
    import_history(studio.source)
    studio.push_refspec("long")
    for voter in studio.cluster.voters:
        wait_until(lambda: find_index(voter) and find_index(voter).stat().st_size > 1000, "a save")
    node.kill()
    shutil.rmtree(node.data_dir)
    if is_damaged:
        with find_index(studio.cluster.voters[0]).open("r+b") as file:
            file.seek(500)
            file.write(b"damage")

    node.start()
    wait_until(lambda: "history-index from voter" in node.log.read_text(), "the index is copied")

    clone = git.open(studio.clone(node, "clone", program="git"))
    assert clone.list_objects() == studio.source.list_objects()
    if is_damaged:
        wait_until(lambda: b"damage" not in find_index(node).read_bytes(), "the index is rebuilt")
