"""A cluster with TLS and tokens."""

import ssl
import subprocess
from typing import Any, Optional

from support.cluster import Cluster, Node
from support.programs import run_weir


class SecureCluster:
    """A cluster with repositories `game` and `other`, seen as a client that trusts its CA."""

    def __init__(self, cluster: Cluster) -> None:
        assert cluster.tls_directory is not None
        self.cluster = cluster
        self.ca_file = str(cluster.tls_directory / "ca.pem")
        self.tls_context = ssl.create_default_context(cafile=self.ca_file)
        self.admin_token = (cluster.directory / "admin-token").read_text().strip()
        for name in ("game", "other"):
            self.run_admin("repo", "create", name)

    def make_environment(self, token: str) -> dict[str, str]:
        return {"GIT_SSL_CAINFO": self.ca_file, "WEIR_TOKEN": token}

    def run_admin(
        self, *arguments: str, token: Optional[str] = None, **options: Any
    ) -> subprocess.CompletedProcess:
        environment = self.make_environment(token or self.admin_token)
        url = self.cluster.nodes[0].url
        return run_weir("admin", "--url", url, *arguments, env=environment, **options)

    def create_token(self, *arguments: str, identity: str = "ada") -> str:
        return self.run_admin("token", "create", identity, *arguments).stdout.strip()

    def get_url(self, repository: str, token: str, node_index: int = 0) -> str:
        return self.cluster.get_url(repository, node_index).replace("//", f"//user:{token}@")

    def get_status(
        self,
        node: Node,
        token: Optional[str],
        method: str = "GET",
        path: str = "/game.git/info/refs",
        service: Optional[str] = None,
    ) -> int:
        service = "git-upload-pack" if service is None else service
        response = node.send_request(
            method,
            f"{path}?service={service}",
            headers={"Authorization": f"Bearer {token}"} if token else {},
            tls_context=self.tls_context,
        )
        return response.status
