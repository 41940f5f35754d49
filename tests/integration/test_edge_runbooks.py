"""The procedures of docs/operators/edges.md, step by step, under pushes and reads."""

import json

from support import wait_until
from support.background_load import run_background_load
from support.cluster import Node
from support.deployment import PORTS_PER_NODE
from support.programs import find_program, run_command, run_weir


def test_an_edge_is_added_restarted_and_removed(git, first_port, tmp_path, request):
    server, directory = find_program("weir-server"), tmp_path / "cluster"
    addresses = {
        name: f"127.0.0.1:{first_port + index * PORTS_PER_NODE}"
        for index, name in enumerate(["a", "b", "c", "paris"])
    }
    *voter_arguments, edge_argument = [f"{name}={address}" for name, address in addresses.items()]
    init = [server, "init", "--dir", directory, "--data-directory", "data"]

    def start_node(name):
        home = directory / name
        entry = {"name": name, "role": "", "url": f"https://{addresses[name]}", "pid": None}
        node = Node({**entry, "data_dir": home / "data", "config": home / "node.toml"}, home)
        request.addfinalizer(node.kill)
        node.start(wait=False)
        return node

    run_command([*init, "--voter", *voter_arguments])
    voters = [start_node(name) for name in "abc"]
    wait_until(lambda: all(node.is_ready() for node in voters), "the voters are ready")
    token = run_command([server, "token", "--config", voters[0].config, "ops"]).stdout.strip()
    env = {"GIT_SSL_CAINFO": str(directory / "ca.pem"), "WEIR_TOKEN": token}
    urls = {name: f"https://ops:{token}@{address}/game.git" for name, address in addresses.items()}

    def run_admin(*arguments):
        return run_weir("--json", "admin", "--url", voters[0].url, *arguments, env=env).stdout

    def list_member_names():
        return {member["name"] for member in json.loads(run_admin("member", "list"))["members"]}

    def clone_from_edge(name):
        git.run("clone", "-q", "-b", "main", urls["paris"], tmp_path / name, env=env)
        assert (tmp_path / name / "file").read_text() == "content"

    run_admin("repo", "create", "game")
    source = git.init(tmp_path / "source")
    source.commit_files({"file": "content"})
    source.run("push", "-q", urls["a"], "main", env=env)

    with run_background_load(git, urls["b"], tmp_path, env):
        run_command([*init, "--edge", edge_argument])
        edge = start_node("paris")
        edge.wait_until_ready()
        assert list_member_names() == set(addresses)
        clone_from_edge("first")
        source.run("push", "-q", urls["paris"], "main:refs/heads/topic", env=env)
        assert "refs/heads/topic" in git.run("ls-remote", urls["c"], env=env).stdout

        clone_from_edge("cached")
        edge.stop()
        edge.start()
        assert edge.get_metric("weir_edge_cache_bytes") > 0
        clone_from_edge("restarted")

        run_admin("member", "remove", "paris")
        edge.stop()
        assert list_member_names() == {"a", "b", "c"}
