"""An edge forwards a write to a voter that can load the repository."""

from support import wait_until
from support.packs import push_change


def test_first_push_through_an_edge_avoids_a_voter_that_cannot_load_the_repository(start_cluster):
    cluster = start_cluster(edges=1)
    for index, voter in enumerate(cluster.voters):
        other_directories = set(voter.data_dir.glob("repositories/*/segments"))
        name = cluster.create_repository()
        push_change(cluster.get_url(name, index), "refs/heads/main", b"first")
        (directory,) = set(voter.data_dir.glob("repositories/*/segments")) - other_directories
        directory.rename(directory.with_name("moved"))
        directory.touch()
        push_change(cluster.get_url(name, (index + 1) % 3), "refs/heads/second", b"second")
        message = f"the catalog of repository {name} is not applied"
        wait_until(lambda: message in voter.log.read_text(), f"{voter.name} cannot load {name}")

        push_change(cluster.get_url(name, 3), "refs/heads/third", b"third")
