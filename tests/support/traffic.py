"""Pushes and reads that run beside an operator's procedure, and check each answer."""

import contextlib
import http.client
import itertools
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterator, Optional

from support.cluster import Node
from support.deployment import Deployment
from support.http import Response
from support.packs import ZERO_ID, encode_pack, encode_packet, encode_push, make_change
from support.waiting import wait_until

_INTERVAL_SECONDS = 0.05


def get_commit_id(ref: str) -> str:
    """Returns the only value that Traffic gives `ref`."""
    return make_change(ref.encode())[0].id


class Traffic:
    """Creates branches in `repository`. A node may refuse or be down, but not answer wrongly."""

    def __init__(self, deployment: Deployment, repository: str) -> None:
        self.acknowledged_refs: set[str] = set()
        self._deployment = deployment
        self._path = f"/{repository}.git"
        self._ref_numbers = itertools.count()
        self._read_count = 0

    @contextlib.contextmanager
    def run_in_background(self) -> Iterator[None]:
        """Pushes to and reads from each running node in turn. Raises the first wrong answer."""
        stop_event = threading.Event()

        def repeat(operation: Callable[[Node], object]) -> None:
            for index in itertools.count():
                if stop_event.wait(_INTERVAL_SECONDS):
                    return
                if nodes := self._deployment.list_running_nodes():
                    operation(nodes[index % len(nodes)])

        with ThreadPoolExecutor() as pool:
            futures = [pool.submit(repeat, self.push_branch), pool.submit(repeat, self.check_reads)]
            try:
                yield
            finally:
                stop_event.set()
                for future in futures:
                    future.result()

    def wait_for_progress(self) -> None:
        """Waits until the background threads have completed more pushes and reads."""
        push_target, read_target = len(self.acknowledged_refs) + 4, self._read_count + 4
        wait_until(lambda: len(self.acknowledged_refs) >= push_target, "pushes are acknowledged")
        wait_until(lambda: self._read_count >= read_target, "reads are answered")

    def push_branch(self, node: Node, ref: Optional[str] = None) -> bool:
        """Creates `ref`, or a new branch. Returns whether the push was acknowledged."""
        ref = ref or f"refs/heads/traffic-{next(self._ref_numbers)}"
        objects = make_change(ref.encode())
        body = encode_push([(ZERO_ID, objects[0].id, ref)], encode_pack(objects))
        response = self._send_request(node, "git-receive-pack", body)
        if response is None or f"ok {ref}\n".encode() not in response.body:
            return False
        self.acknowledged_refs.add(ref)
        return True

    def check_reads(self, node: Node) -> bool:
        """Checks that `node` lists each acknowledged branch and serves the newest listed one.

        Returns False if the node refuses.
        """
        expected_refs = self.acknowledged_refs.copy()
        listing = self._send_request(node, "info/refs?service=git-upload-pack")
        if listing is None:
            return False
        refs = [name.decode() for name in re.findall(rb" (refs/heads/traffic-\d+)", listing.body)]
        assert not expected_refs - set(refs), f"{node.name} lacks {expected_refs - set(refs)}"
        if refs:
            newest_ref = max(refs, key=lambda ref: (len(ref), ref))
            request = encode_packet(f"want {get_commit_id(newest_ref)}\n".encode())
            pack = self._send_request(node, "git-upload-pack", request + b"00000009done\n")
            if pack is None:
                return False
            assert b"PACK" in pack.body, f"{node.name} denies {newest_ref}: {pack.body!r}"
        self._read_count += 1
        return True

    def _send_request(
        self, node: Node, target: str, body: Optional[bytes] = None
    ) -> Optional[Response]:
        """Returns None if `node` is down or unavailable."""
        headers = {"Authorization": f"Bearer {self._deployment.environment['WEIR_TOKEN']}"}
        if body is not None:
            headers["Content-Type"] = f"application/x-{target}-request"
        method = "GET" if body is None else "POST"
        try:
            response = node.send_request(
                method, f"{self._path}/{target}", body=body, headers=headers
            )
        except (OSError, http.client.HTTPException):
            return None
        assert response.status in (200, 503), f"{node.name}: {response.status} {response.text}"
        return response if response.status == 200 else None
