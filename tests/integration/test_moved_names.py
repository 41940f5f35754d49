"""The name in a remote's URL, or a remembered node, comes to serve another history."""

import contextlib
import socket
import socketserver
import subprocess
import threading
import urllib.parse

import pytest
from support.programs import find_program, make_environment, run_command
from support.relay_proxy import relay_bytes
from support.workspaces import Origin

FETCH_COUNT = 40


@contextlib.contextmanager
def run_alias(node):
    """Yields a server that stands for a DNS name: it relays each connection to its `node`."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            address = ("127.0.0.1", urllib.parse.urlsplit(alias.node.url).port)
            with contextlib.suppress(OSError), socket.create_connection(address) as connection:
                relay_bytes(self.request, connection)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as alias:
        alias.daemon_threads = True
        alias.node, alias.url = node, f"http://127.0.0.1:{alias.server_address[1]}"
        threading.Thread(target=alias.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield alias
        finally:
            alias.shutdown()


def remember_node(workspace, node):
    """The workspace then has the address of one of its nodes, at which `node` listens by now."""
    with (workspace.path / ".git/weir/nodes").open("a") as node_file:
        node_file.write(f"{node.url}\nnear {node.url}\n")


def fetch_main(workspace, program="weir"):
    (workspace.run_weir if program == "weir" else workspace.run)("fetch")
    return workspace.resolve_revision("origin/main")


def create_origin(git, cluster, directory):
    directory.mkdir()
    return Origin(git, directory, cluster.get_url(cluster.create_repository("game")))


@pytest.mark.parametrize("program", ["weir", "git"])
def test_fetches_never_return_to_the_old_cluster_of_a_name(git, start_cluster, tmp_path, program):
    old, new = start_cluster(voters=1), start_cluster(voters=1)
    origin = create_origin(git, old, tmp_path / "origin")
    origin.commit({"file": "old"})
    with run_alias(old.nodes[0]) as alias:
        origin.url = f"{alias.url}/game.git"
        workspace = origin.clone()
        new.create_repository("game")
        alias.node = new.nodes[0]
        new_commit = origin.commit({"file": "new"})
        commits = [fetch_main(workspace, program) for _ in range(FETCH_COUNT)]
    assert set(commits[commits.index(new_commit):]) == {new_commit}
    assert fetch_main(workspace, program) == new_commit, "the new cluster's nodes are remembered"


def test_a_remembered_node_of_another_cluster_gives_no_refs(git, start_cluster, tmp_path):
    own, other = start_cluster(voters=1), start_cluster(voters=1)
    origin = create_origin(git, own, tmp_path / "own")
    commit = origin.commit({"file": "own"})
    create_origin(git, other, tmp_path / "other").commit({"file": "other"})
    workspace = origin.clone()
    remember_node(workspace, other.nodes[0])
    assert {fetch_main(workspace) for _ in range(FETCH_COUNT)} == {commit}
    own.nodes[0].kill()
    result = workspace.run_weir("fetch", check=False)
    assert result.returncode == 6 and "another history" in result.stderr
    command = [find_program("weir"), "-C", workspace.path, "watch", "--from=0", "-n1"]
    with subprocess.Popen(
        command, env=make_environment({}), stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    ) as watch:
        first_line = watch.stdout.readline()
        watch.kill()
    assert b"another history" in first_line


@pytest.mark.parametrize("has_repository", [False, True])
def test_a_remembered_node_of_another_cluster_fails_no_sync(
    git, start_cluster, tmp_path, has_repository
):
    own, other = start_cluster(voters=1), start_cluster(voters=1)
    origin = create_origin(git, own, tmp_path / "own")
    origin.commit({"file": "own"})
    other.create_repository("game" if has_repository else "tools")
    workspace = origin.clone()
    remember_node(workspace, other.nodes[0])
    for index in range(FETCH_COUNT // 2):
        workspace.run_weir("sync", "--force", origin.commit({"file": str(index)}))


def test_a_push_does_not_fail_over_to_another_cluster(git, start_cluster, tmp_path):
    own, other = start_cluster(voters=1), start_cluster(voters=1)
    origin = create_origin(git, own, tmp_path / "own")
    commit = origin.commit({"file": "own"})
    other_url = other.get_url(other.create_repository("game"))
    origin.source.run("push", "-q", other_url, "main")
    workspace = origin.clone()
    remember_node(workspace, other.nodes[0])
    workspace.commit_files({"file": "mine"})
    hook = workspace.path / ".git/hooks/pre-push"
    hook.parent.mkdir(exist_ok=True)
    hook.write_text(f"#!/bin/sh\nkill -9 {own.nodes[0].pid}\n")
    hook.chmod(0o755)
    assert workspace.run("push", "origin", "HEAD:main", check=False).returncode != 0
    assert origin.source.get_output("ls-remote", other_url, "main").startswith(commit)


@pytest.mark.parametrize("is_entry_node_up", [False, True])
def test_a_workspace_follows_the_recovery_of_a_remembered_node(
    git, start_cluster, tmp_path, is_entry_node_up
):
    cluster = start_cluster()
    entry, survivor, third = cluster.voters
    origin = create_origin(git, cluster, tmp_path / "origin")
    origin.commit({"file": "before"})
    workspace = origin.clone()
    origin.url = cluster.get_url("game", 1)
    origin.commit({"file": "through the survivor"})
    survivor.wait_for_replication()
    for node in (entry, third, survivor):
        node.kill()
    arguments = ["recover", "--config", survivor.config, "--accept-data-loss", "--replace"]
    run_command([find_program("weir-server"), *arguments])
    survivor.start()
    if is_entry_node_up:
        entry.start(wait=False)
    for content in ("after", "later"):
        commit = origin.commit({"file": content})
        assert fetch_main(workspace) == commit
