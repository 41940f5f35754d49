"""States that an operator must learn of from the status, the probes, the metrics and the log."""

import contextlib
import http.client
import re
import resource
from pathlib import Path

import pytest
from support import wait_until
from support.programs import is_sanitized
from support.secure_cluster import SecureCluster
from support.users import HERO

MEBIBYTE = 1 << 20


def test_tokens_that_are_about_to_expire_are_reported(start_cluster):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    node = secure.cluster.nodes[0]
    secure.create_token("--read", "game", identity="lasting")
    assert "about to expire" not in secure.run_admin("status").stdout

    secure.create_token("--read", "game", "--lifetime", "2d", identity="farm")
    secure.create_token("--admin", "*", "--lifetime", "10d", identity="ops")

    pattern = r"about to expire: 2, such as \w+ of 'ops' \(admin\) in 10.0 days, \w+ of 'farm'"
    assert re.search(pattern, secure.run_admin("status").stdout)
    for scope in ("admin", "other"):
        assert node.get_metric("weir_expiring_tokens", scope=scope) == 1


@pytest.mark.skipif(is_sanitized(), reason="a sanitizer's allocator aborts instead of throwing")
def test_a_node_is_not_ready_while_its_allocations_fail(start_cluster):
    cluster = start_cluster(voters=1)
    node, name = cluster.nodes[0], cluster.create_repository()
    status = Path(f"/proc/{node.pid}/status").read_text()
    used_bytes = int(re.search(r"VmData:\s*(\d+)", status)[1]) * 1024
    limits = resource.prlimit(node.pid, resource.RLIMIT_DATA)
    resource.prlimit(node.pid, resource.RLIMIT_DATA, (used_bytes + 40 * MEBIBYTE, limits[1]))

    def is_reported():
        with contextlib.suppress(OSError, http.client.HTTPException):
            node.send_request("POST", f"/{name}.git/weir/v1/missing", body=bytes(60 * MEBIBYTE))
        problem = node.call_admin("GET", "status")["nodes"][0]["problem"]
        return "out of memory" in problem and not node.is_ready()

    wait_until(is_reported, "the status and /readyz show the failure")
    resource.prlimit(node.pid, resource.RLIMIT_DATA, limits)
    assert node.get_metric("weir_allocation_failures_total") > 0
    node.wait_until_ready()


def test_the_log_names_the_path_and_the_owner_of_a_broken_lock(cluster, repository, alice, bob):
    alice.run_weir("lock", HERO)

    bob.run_weir("unlock", "--force", HERO)

    line = f"'bob' broke the lock of 'alice' on '{HERO}' in repository {repository}"
    assert any(line in node.log.read_text() for node in cluster.nodes)
