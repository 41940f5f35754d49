"""A repository that tests read by path over HTTP."""

from pathlib import Path

from support.cluster import Cluster
from support.git import Git
from support.http import Response
from support.workspaces import Origin


class BrowsedProject:
    def __init__(self, git: Git, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.name = cluster.create_repository()
        self.origin = Origin(git, directory, cluster.get_url(self.name))

    def get(self, path: str, node_index: int = 0, **headers: str) -> Response:
        """`path` follows NAME.git/. An underscore in the name of a header stands for a hyphen."""
        fields = {name.replace("_", "-"): value for name, value in headers.items()}
        node = self.cluster.nodes[node_index]
        return node.send_request("GET", f"/{self.name}.git/{path}", headers=fields)
