"""A local cluster of real `weir-server` processes."""

import contextlib
import http.client
import json
import os
import signal
import ssl
import subprocess
from pathlib import Path
from typing import Any, Mapping, Optional, Sequence

from support.http import Response, send_request
from support.listings import list_paths
from support.programs import find_program, make_environment
from support.waiting import wait_until

LOG_TAIL_CHARACTERS = 6000
PROBE_TIMEOUT_SECONDS = 10.0


def is_process_group_running(group_id: int) -> bool:
    """Returns whether the process group has a member that still holds its files and ports."""
    # Path.glob() would raise for a process that exits during the listing.
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            state, group, thread_count = fields[0], int(fields[2]), int(fields[17])
            # The main thread becomes a zombie while the other threads are still exiting.
            if group == group_id and (state != "Z" or thread_count > 1):
                return True
    return False


class Node:
    """One entry of cluster.json. Signals go to the process group, which includes etcd."""

    def __init__(self, entry: dict[str, Any], tls_directory: Optional[Path] = None) -> None:
        self.name: str = entry["name"]
        self.role: str = entry["role"]
        self.url: str = entry["url"]
        self.pid: Optional[int] = entry["pid"]
        self.data_dir = Path(entry["data_dir"])
        self.config = Path(entry["config"])
        self.log = self.config.with_suffix(".log")
        self._process: Optional[subprocess.Popen] = None
        self._tls_context: Optional[ssl.SSLContext] = None
        if tls_directory is not None:
            self._tls_context = ssl.create_default_context(cafile=tls_directory / "ca.pem")
            self._tls_context.load_cert_chain(
                tls_directory / "node.pem", tls_directory / "node-key.pem"
            )

    def get_repository_url(self, name: str) -> str:
        return f"{self.url}/{name}.git"

    def send_request(self, method: str, path: str, **options: Any) -> Response:
        """With TLS, it presents a node's certificate unless `tls_context` is given."""
        options.setdefault("tls_context", self._tls_context)
        return send_request(method, self.url + path, **options)

    def call_admin(self, method: str, path: str, body: Any = None) -> Any:
        """Sends `body` as JSON to /admin/v1/`path` and returns the parsed 200 response."""
        encoded = None if body is None else json.dumps(body).encode()
        response = self.send_request(method, f"/admin/v1/{path}", body=encoded)
        assert response.status == 200, f"{method} {path}: {response.status} {response.text}"
        return response.parse_json()

    def get_metric(self, name: str, **labels: str) -> float:
        """Returns the sum of the samples of metric `name` that have all of `labels`."""
        total = 0.0
        for line in self.send_request("GET", "/metrics").text.splitlines():
            series, _, value = line.rpartition(" ")
            has_labels = all(f'{key}="{text}"' in series for key, text in labels.items())
            if series.partition("{")[0] == name and has_labels:
                total += float(value)
        return total

    def list_segment_files(self, suffix: str = ".segment") -> list[Path]:
        """Returns the whole segments of all repositories, or with ".tail" the partial ones."""
        return list_paths(self.data_dir, f"repositories/*/segments/*{suffix}")

    def is_ready(self) -> bool:
        try:
            response = self.send_request("GET", "/readyz", timeout_seconds=PROBE_TIMEOUT_SECONDS)
        except (OSError, http.client.HTTPException):
            return False
        return response.status == 200

    def wait_until_ready(self) -> None:
        wait_until(self.is_ready, f"{self.name} is ready (log: {self.log})")

    def wait_for_replication(self) -> None:
        """Waits until each voter that this node reaches has every segment of the earlier writes.

        A voter counts a segment as missing only after it has applied the entry that adds it.
        """

        def list_voter_rows() -> list[Any]:
            rows = self.call_admin("GET", "status")["nodes"]
            return [row for row in rows if row["role"] == "voter" and "applied_sequence" in row]

        sequence = max(row["applied_sequence"] for row in list_voter_rows())
        wait_until(
            lambda: all(
                row["applied_sequence"] >= sequence and row["missing_bytes"] == 0
                for row in list_voter_rows()
            ),
            f"every voter has applied entry {sequence} and has every segment",
        )

    def send_signal(self, number: int) -> None:
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        """Sends SIGKILL and waits for the exit. Does nothing if the node is down."""
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def stop(self) -> None:
        """Sends SIGTERM to the server process and waits for its graceful shutdown."""
        assert self.pid is not None, f"{self.name} is not running"
        os.kill(self.pid, signal.SIGTERM)
        self.wait_for_exit()

    def wait_for_exit(self) -> None:
        if self.pid is not None:
            pid = self.pid
            wait_until(lambda: not is_process_group_running(pid), f"{self.name} exits")
        if self._process is not None:
            self._process.wait()
        self.pid = None
        self._process = None

    def start(self, wait: bool = True, env: Optional[Mapping[str, str]] = None) -> None:
        """Starts a node that is down with `weir-server run`."""
        assert self.pid is None, f"{self.name} is already running"
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(
                [find_program("weir-server"), "run", "--config", self.config],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=make_environment(env),
                start_new_session=True,
            )
        self.pid = self._process.pid
        if wait:
            self.wait_until_ready()

    def restart(self) -> None:
        self.kill()
        self.start()


class Cluster:
    """Runs `weir-server dev-cluster` in `directory`. As a context manager, it starts and stops.

    `settings` are `--set` arguments, such as "storage.scrub_interval=1s".
    """

    def __init__(
        self,
        directory: Path,
        voters: int = 3,
        edges: int = 0,
        retention: Optional[str] = None,
        settings: Sequence[str] = (),
        has_authentication: bool = False,
        has_object_store: bool = False,
        base_port: Optional[int] = None,
    ) -> None:
        self.directory = directory
        self.nodes: list[Node] = []
        self.tls_directory = directory / "tls" if has_authentication else None
        self._arguments = ["--dir", str(directory)]
        self._arguments += [] if has_authentication else ["--no-auth"]
        self._arguments += ["--voters", str(voters), "--edges", str(edges)]
        self._arguments += ["--object-store"] if has_object_store else []
        self._arguments += ["--base-port", str(base_port)] if base_port else []
        self._arguments += ["--retention", retention] if retention else []
        self._arguments += [f"--set={setting}" for setting in settings]
        self._process: Optional[subprocess.Popen] = None
        self._repository_count = 0

    def __enter__(self) -> "Cluster":
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    @property
    def voters(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "voter"]

    @property
    def edges(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "edge"]

    def start(self) -> None:
        """Starts the cluster, or reopens its data, and waits until every node is ready."""
        self.directory.mkdir(parents=True, exist_ok=True)
        manifest = self.directory / "cluster.json"
        manifest.unlink(missing_ok=True)
        with (self.directory / "dev-cluster.log").open("ab") as log:
            process = self._process = subprocess.Popen(
                [find_program("weir-server"), "dev-cluster", *self._arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=make_environment(),
            )
        try:
            wait_until(lambda: manifest.exists() or process.poll() is not None, f"{manifest}")
            assert manifest.exists(), f"dev-cluster failed ({process.poll()})\n{self.read_logs()}"
        except BaseException:
            self.stop()
            raise
        entries = json.loads(manifest.read_text())["nodes"]
        self.nodes = [Node(entry, self.tls_directory) for entry in entries]

    def stop(self) -> None:
        """Kills every node and ends `dev-cluster`. The data stays."""
        for node in self.nodes:
            node.send_signal(signal.SIGKILL)
        for node in self.nodes:
            node.wait_for_exit()
        if self._process is not None:
            self._process.terminate()
            self._process.wait()
            self._process = None

    def create_repository(
        self,
        name: Optional[str] = None,
        object_format: str = "sha1",
        allows_any_path: bool = True,
        default_branch: Optional[str] = None,
    ) -> str:
        """Creates a repository through the first running node and returns its name.

        `allows_any_path` removes the rule portable-paths, which a new repository has. Without
        `default_branch`, every branch is protected until main or master is pushed.
        """
        self._repository_count += 1
        name = name or f"repository-{self._repository_count}"
        node = next(node for node in self.nodes if node.pid is not None)
        body = {"name": name, "object_format": object_format}
        body |= {"default_branch": default_branch} if default_branch else {}
        node.call_admin("POST", "repositories", body)
        if allows_any_path:
            path = f"/admin/v1/repositories/{name}/rules"
            node.send_request("DELETE", path, body=b'{"kind": "portable-paths"}')
        return name

    def get_url(self, repository: str, node_index: int = 0) -> str:
        return self.nodes[node_index].get_repository_url(repository)

    def read_logs(self) -> str:
        """Returns the end of each process's log."""
        return "\n".join(
            f"--- {path}\n{path.read_text(errors='replace')[-LOG_TAIL_CHARACTERS:]}"
            for path in sorted(self.directory.glob("*.log"))
        )
