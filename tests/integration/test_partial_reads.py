"""A read of a part of a large file trusts voters, and no edge."""

import random

import pytest

from support.listings import list_file_sizes
from support.workspaces import Origin

CONTENT = random.Random(1).randbytes(40_000_000)


def count_chunk_bytes(directory):
    return sum(list_file_sizes(directory, "cache/**/chunks/*/*"))


def read_part(workspace):
    with open(workspace.path / "large", "rb") as file:
        file.seek(30_000_000)
        assert file.read(1000) == CONTENT[30_000_000:30_001_000]


@pytest.fixture
def edge_workspace(git, start_cluster, tmp_path, daemon):
    """Yields a cluster, and a virtual workspace that was cloned from its edge."""
    cluster = start_cluster(voters=1, edges=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository(), 1))
    origin.commit({"large": CONTENT})
    return cluster, origin.clone("--virtual", env={"XDG_CACHE_HOME": str(tmp_path / "cache")})


def test_manifest_of_a_voter_suffices_for_a_part(edge_workspace, tmp_path):
    read_part(edge_workspace[1])
    assert 0 < count_chunk_bytes(tmp_path) < 4_000_000


def test_whole_file_is_hashed_if_no_voter_answers(edge_workspace, git, tmp_path):
    cluster, workspace = edge_workspace
    url = workspace.run("remote", "get-url", "origin").stdout.strip()
    git.clone(url, tmp_path / "fills-the-edge")
    assert (workspace.path / "large").stat().st_size == len(CONTENT)
    cluster.voters[0].kill()
    read_part(workspace)
    assert count_chunk_bytes(tmp_path) >= len(CONTENT)
