"""Helpers for tests that stop voters, damage their disks and change the membership."""

import contextlib
import re
import shutil
from pathlib import Path
from typing import Iterator, Optional

from support.cluster import Cluster, Node
from support.waiting import wait_until


def read_ref(node: Node, repository: str, ref: str) -> Optional[str]:
    """Returns the value that `node` advertises, or None if it refuses to answer."""
    response = node.send_request("GET", f"/{repository}.git/info/refs?service=git-upload-pack")
    if response.status == 503:
        return None
    match = re.search(rb"([0-9a-f]{40}) " + re.escape(ref.encode()) + rb"\b", response.body)
    assert match, f"{node.name} lacks {ref}: {response.status} {response.body!r}"
    return match[1].decode()


def find_leader(cluster: Cluster) -> Node:
    def get_leader() -> Optional[Node]:
        running = next(node for node in cluster.voters if node.pid is not None)
        names = [
            n["name"] for n in running.call_admin("GET", "status")["nodes"] if n.get("is_leader")
        ]
        return next((node for node in cluster.voters if node.name in names), None)

    return wait_until(get_leader, "a voter leads")


def wait_for_log_line(node: Node, text: str, offset: int = 0) -> None:
    """Waits for `text` in the node's log after byte `offset`."""
    wait_until(
        lambda: text.encode() in node.log.read_bytes()[offset:], f"{node.name} logs '{text}'"
    )


def wait_for_unlisted_node(node: Node, log_offset: int = 0) -> None:
    """Waits until `node` asks for `member add` and listens. It may log that before it listens."""
    wait_for_log_line(node, "weir admin member add", log_offset)

    def is_listening() -> bool:
        with contextlib.suppress(OSError):
            return node.send_request("GET", "/healthz").status == 200
        return False

    wait_until(is_listening, f"{node.name} listens")


def copy_data_directory(node: Node, destination: Path) -> Path:
    """Copies the data directory of a running node, as a file system snapshot would."""
    node.pause()
    try:
        shutil.copytree(node.data_dir, destination)
    finally:
        node.resume()
    return destination


def replace_data_directory(node: Node, copy: Optional[Path], in_place: bool = False) -> None:
    """Restores `copy`, or empties the directory. With `in_place`, the files keep their inodes."""
    if not in_place:
        shutil.rmtree(node.data_dir)
    if copy is not None:
        shutil.copytree(copy, node.data_dir, dirs_exist_ok=in_place)
        shutil.rmtree(copy)


@contextlib.contextmanager
def fail_segment_writes(node: Node) -> Iterator[None]:
    """Hides the segment directory of the only repository of `node`."""
    [directory] = node.data_dir.glob("repositories/*/segments")
    hidden_directory = directory.rename(directory.with_name("hidden"))
    yield
    hidden_directory.rename(directory)


def delete_markers(cluster: Cluster) -> None:
    """Deletes the continuity markers, as a reboot does. A running voter cannot add one."""
    shutil.rmtree((cluster.directory / "runtime").rename(cluster.directory / "runtime.deleted"))


def get_etcd_port(node: Node) -> int:
    [port] = re.findall(r"^client_port = (\d+)", node.config.read_text(), re.MULTILINE)
    return int(port)


def get_membership_file(node: Node) -> Path:
    return node.config.with_name(node.config.name + ".membership")


def delete_position_file(node: Node) -> None:
    """Leaves no evidence of a rollback, as a restore of the whole machine does."""
    Path(f"{get_membership_file(node)}.position").unlink(missing_ok=True)


def start_new_voter(cluster: Cluster, reused_name: Optional[str] = None) -> Node:
    """Starts a voter that is not a member yet, on the cluster's next free ports.

    With `reused_name` it has the name of a former voter, but its own files and addresses.
    """
    first = cluster.nodes[0]
    text = first.config.read_text()
    own_settings, separator, voter_list = text.partition("[[voters]]")
    node_port = int(first.url.rpartition(":")[2])
    # The object store's URL has a path, and keeps its port.
    for match in set(re.findall(r"\b\d{5}\b(?!/)", own_settings)):
        step = len(cluster.nodes) if int(match) == node_port else 2 * len(cluster.voters)
        own_settings = own_settings.replace(match, str(int(match) + step))
    name = f"voter{len(cluster.voters) + 1}"
    config = first.config.with_stem(name)
    own_settings = own_settings.replace(first.name, name)
    if reused_name:
        own_settings = own_settings.replace(f"name = '{name}'", f"name = '{reused_name}'")
        voter_list = voter_list.partition(separator)[0]
    config.write_text(own_settings + separator + voter_list)
    url = first.url.replace(str(node_port), str(node_port + len(cluster.nodes)))
    data_directory = first.data_dir.with_name(name)
    node = Node(
        dict(name=name, role="voter", url=url, pid=None, data_dir=data_directory, config=config)
    )
    cluster.nodes.append(node)
    node.start(wait=False)
    wait_for_unlisted_node(node)
    return node


def set_retention(node: Node, value: str) -> None:
    lines = [line for line in node.config.read_text().splitlines() if not line.startswith("retent")]
    node.config.write_text("\n".join([f"retention = '{value}'", *lines]))
    node.restart()
