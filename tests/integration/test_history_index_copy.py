"""A node with an empty disk copies the history index and the path index from a voter."""

import json
import shutil

import pytest
from support import wait_until
from support.network.studio import Studio
from support.voters import wait_for_log_line

COMMIT_COUNT = 1100  # More than one block of the path index.
NAMES = ["history-index", "path-index"]


def import_history(repository):
    commands = "".join(
        f"commit refs/heads/long\ncommitter A <a@example.com> {index} +0000\ndata 0\n"
        f"M 100644 inline d{index % 7}/f{index % 50}\ndata 8\n{index:07}\n\n"
        for index in range(COMMIT_COUNT)
    )
    repository.run("fast-import", "--quiet", stdin=commands)


def find_index(node, name="history-index"):
    return next(node.data_dir.glob(f"repositories/*/{name}"), None)


def has_saved_indexes(node):
    return all((path := find_index(node, name)) and path.stat().st_size > 1000 for name in NAMES)


@pytest.mark.parametrize("name, is_damaged", [("edge1", False), ("edge1", True), ("voter3", False)])
def test_a_new_node_copies_the_index(git, start_site_cluster, tmp_path, name, is_damaged):
    names = dict.fromkeys(["voter1", name] + ["voter2"] * (name == "voter3"), "main")
    studio = Studio(start_site_cluster(names), tmp_path)
    node = studio.cluster.nodes[name]
    import_history(studio.source)
    studio.push_refspec("long")
    for voter in studio.cluster.voters:
        wait_until(lambda: has_saved_indexes(voter), "the indexes are saved")
    node.kill()
    shutil.rmtree(node.data_dir)
    if is_damaged:
        for file_name in NAMES:
            with find_index(studio.cluster.voters[0], file_name).open("r+b") as file:
                file.seek(500)
                file.write(b"damage")

    node.start()
    for file_name in NAMES:
        wait_for_log_line(node, f"{file_name} from voter")

    clone = git.open(studio.clone(node, "clone", program="git"))
    assert clone.list_objects() == studio.source.list_objects()
    workspace = studio.clone(node, "workspace")
    arguments = ["--json", "log", "d3/f3", "--revision", "origin/long"]
    log = studio.run("main", "weir", "-C", workspace, *arguments)
    expected_ids = studio.source.get_output("rev-list", "long", "--", "d3/f3").split()
    assert [json.loads(line)["id"] for line in log.stdout.splitlines()] == expected_ids
    if is_damaged:
        wait_until(lambda: b"damage" not in find_index(node).read_bytes(), "the index is rebuilt")
