"""The life cycle of nodes and of `dev-cluster`, probes, metrics, logs and `weir admin`."""

import http.client
import json
import os
import re
import shutil
import signal
import socket

import pytest

from support import find_program, run_command, run_weir, wait_until
from support.cluster import is_process_group_running
from support.packs import ZERO_ID, encode_pack, encode_push, make_change, push_change
from support.programs import PROJECT_ROOT

MAIN = "refs/heads/main"


def run_server(*arguments):
    return run_command([find_program("weir-server"), *arguments], check=False)


def run_admin(node, *arguments, **options):
    return run_weir("admin", "--url", node.url, *arguments, **options)


def test_dev_cluster_reopens_its_data(start_cluster, git):
    cluster = start_cluster()
    name = cluster.create_repository()
    url = cluster.get_url(name)
    tip = push_change(url, MAIN, b"kept")[0].id
    assert all(os.getpgid(node.pid) == node.pid for node in cluster.nodes)
    cluster.stop()

    result = run_server("dev-cluster", "--dir", cluster.directory, "--no-auth", "--voters", "5")
    assert "--voters is 5" in result.stderr

    cluster.start()
    assert git.list_remote_refs(url) == {MAIN: tip}


def test_running_cluster_and_node_lock_their_directories(cluster):
    result = run_server("dev-cluster", "--dir", cluster.directory, "--no-auth")
    assert "already running" in result.stderr
    result = run_server("run", "--config", cluster.nodes[0].config)
    assert "another process is using data directory" in result.stderr
    assert cluster.nodes[0].is_ready()


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["--retention", "soon"], "'soon'"),
        (["--repo", "../escape"], "invalid repository name"),
        (["--set", "storage.scrub_intervall=1s"], "storage.scrub_intervall: this key is not known"),
        (["--voters", "0"], "--voters"),
    ],
)
def test_bad_dev_cluster_option_writes_no_config(tmp_path, arguments, expected_text):
    result = run_server("dev-cluster", "--dir", tmp_path, "--no-auth", *arguments)
    assert result.returncode == 2
    assert expected_text in result.stderr
    assert not list(tmp_path.glob("*.toml"))


def test_sigterm_lets_a_push_in_progress_finish(start_cluster, git):
    cluster = start_cluster()
    name = cluster.create_repository()
    node = cluster.nodes[0]
    objects = make_change(b"slow push")
    body = encode_push([(ZERO_ID, objects[0].id, MAIN)], encode_pack(objects))
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
    connection.putrequest("POST", f"/{name}.git/git-receive-pack")
    connection.putheader("Content-Length", str(len(body)))
    connection.endheaders(body[:-10])
    assert node.is_ready()  # By now the node has read what was sent before.

    os.kill(node.pid, signal.SIGTERM)
    wait_until(lambda: not node.is_ready(), "the node refuses new connections")
    connection.send(body[-10:])
    assert f"ok {MAIN}".encode() in connection.getresponse().read()
    node.wait_for_exit()
    assert git.list_remote_refs(cluster.get_url(name, 1)) == {MAIN: objects[0].id}


def test_repository_administration(start_cluster, git):
    cluster = start_cluster(voters=1)
    node = cluster.nodes[0]
    assert f"{node.url}/game.git" in run_admin(node, "repo", "create", "game").stdout
    assert "already exists" in run_admin(node, "repo", "create", "game", check=False).stderr
    assert "invalid repository" in run_admin(node, "repo", "create", "a/b", check=False).stderr
    push_change(cluster.get_url("game"), "refs/heads/trunk", b"content")
    run_admin(node, "repo", "set-default-branch", "game", "trunk")
    typo = run_admin(node, "repo", "set-default-branch", "game", "trnuk", check=False)
    assert typo.returncode == 4 and "'refs/heads/trnuk' does not exist" in typo.stderr
    [listed] = json.loads(run_admin(node, "repo", "list", "--json").stdout)["repositories"]
    assert (listed["default_branch"], listed["ref_count"]) == ("refs/heads/trunk", 1)

    assert "--yes" in run_admin(node, "repo", "delete", "game", check=False).stderr
    assert node.list_segment_files()
    run_admin(node, "repo", "delete", "game", "--yes")
    run_admin(node, "repo", "erase", "game", "--yes")
    wait_until(lambda: not (node.data_dir / "repositories" / str(listed["id"])).exists(), "removal")
    run_admin(node, "repo", "create", "game")
    assert git.list_remote_refs(cluster.get_url("game")) == {}


def test_status_works_without_a_quorum(start_cluster):
    cluster = start_cluster()
    first = cluster.nodes[0]
    name = cluster.create_repository()
    assert re.search(rf"voter3 .* ready .*^{name} ", run_admin(first, "status").stdout, re.S | re.M)
    cluster.nodes[1].kill()
    cluster.nodes[2].kill()
    nodes = json.loads(run_admin(first, "status", "--json").stdout)["nodes"]
    assert [node["state"] for node in nodes] == ["not_ready", "unreachable", "unreachable"]
    assert first.send_request("GET", "/healthz").status == 200
    assert first.send_request("GET", "/readyz").status == 503


def test_json_log_keeps_user_text_inside_its_field(start_cluster):
    cluster = start_cluster(voters=1, settings=["log.format=json", "log.level=debug"])
    node = cluster.nodes[0]
    assert node.send_request("GET", "/admin/v1/repositories/a%0A%22forged").status == 404
    node.stop()
    records = [json.loads(line) for line in node.log.read_text().splitlines()]
    assert all(list(record) == ["time", "level", "node", "message"] for record in records)
    assert any("forged" in record["message"] for record in records)


def test_alerts_dashboard_and_manual_name_exported_metrics(start_cluster, tmp_path):
    # A voter exports the metrics of the object store once one is configured, even if it is unused.
    (tmp_path / "secret-key").write_text("secret")
    store = socket.create_server(("127.0.0.1", 0))
    settings = [
        f"object_store.url=http://127.0.0.1:{store.getsockname()[1]}/unused",
        "object_store.access_key=weir",
        f"object_store.secret_key_file={tmp_path / 'secret-key'}",
    ]
    cluster = start_cluster(voters=1, edges=1, settings=settings)
    # An edge exports those of preloading once that is configured.
    edge = cluster.edges[0]
    edge.stop()
    preload = "preload.branches = [{repository = 'absent', name = 'main'}]"
    edge.config.write_text(f"{preload}\n{edge.config.read_text()}")
    edge.start()
    cluster.nodes[0].call_admin("POST", "sites/local", {"networks": ["127.0.0.0/8"]})
    cluster.nodes[0].send_request("GET", "/absent.git/weir/v1/nodes")
    exported = "\n".join(node.send_request("GET", "/metrics").text for node in cluster.nodes)
    store.close()
    manual_path = PROJECT_ROOT / "docs/operators/monitoring.md"
    for path in [*PROJECT_ROOT.glob("packaging/monitoring/*"), manual_path]:
        names = set(re.findall(r"\bweir_[a-z_]+", path.read_text()))
        assert names
        assert names <= set(re.findall(r"\bweir_[a-z_]+", exported)), path


def test_peak_resident_size_excludes_the_parent_process(start_cluster):
    node = start_cluster(voters=1).nodes[0]
    node.kill()
    parent_memory = b"x" * (512 << 20)
    node.start()
    assert 1 << 20 < node.get_metric("weir_peak_resident_bytes") < len(parent_memory)


def test_node_refuses_a_data_directory_with_files_of_another_program(start_cluster):
    (edge,) = start_cluster(voters=1, edges=1).edges
    edge.stop()
    shutil.rmtree(edge.data_dir)
    foreign_file = edge.data_dir / "cache" / "notes.txt"
    foreign_file.parent.mkdir(parents=True)
    foreign_file.write_text("kept")

    for _ in range(2):
        edge.start(wait=False)
        wait_until(lambda: edge.is_ready() or not is_process_group_running(edge.pid), "the start")
        edge.kill()
        assert foreign_file.exists()
    assert "may be another program's" in edge.log.read_text()

    foreign_file.rename(edge.data_dir / "notes.txt")
    (edge.data_dir / "cache" / "lost+found").mkdir()
    edge.start()


def test_other_users_cannot_read_the_data_directory(start_cluster):
    previous_umask = os.umask(0o022)
    try:
        cluster = start_cluster(voters=1, edges=1)
    finally:
        os.umask(previous_umask)
    push_change(cluster.get_url(cluster.create_repository()), MAIN, b"private")

    for node in cluster.nodes:
        modes = {path.name: path.stat().st_mode & 0o077 for path in node.data_dir.iterdir()}
        assert modes["state"] == 0 and not any(modes.values()), modes
