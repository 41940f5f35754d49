"""Each procedure of operations.md and security.md, step by step, under pushes and reads."""

import json
import random
import re
import shutil
import ssl

import pytest
from support import wait_until
from support.cluster import Node
from support.deployment import Deployment
from support.object_store import StoreProxy
from support.programs import find_program, run_command
from support.traffic import Traffic, get_commit_id
from support.voters import fail_segment_writes, replace_data_directory

EXPIRED_EXIT_CODE = 5


@pytest.fixture
def deployment(first_port, tmp_path):
    """The steps of "Set up a cluster" after the installation, which test_deployment.py covers."""
    result = Deployment(tmp_path / "cluster", first_port)
    try:
        voters = result.create_nodes("voter", "a", "b", "c")
        result.create_nodes("edge", "edge")
        voters[0].wait_until_ready()
        result.environment["WEIR_TOKEN"] = result.run_server(
            "token", voters[0], "ops"
        ).stdout.strip()
        result.wait_until_healthy()
        result.run_admin("repo", "create", "game")
        yield result
    finally:
        result.stop()
        for node in result.nodes.values():
            shutil.rmtree(node.data_dir, ignore_errors=True)


@pytest.fixture
def traffic(deployment, git, tmp_path):
    """After the test, each running node must serve every acknowledged branch."""
    result = Traffic(deployment, "game")
    wait_until(lambda: result.push_branch(deployment.nodes["a"]), "the first push")
    yield result
    deployment.wait_until_healthy()
    for node in deployment.list_running_nodes():
        mirror = git.init(tmp_path / f"mirror-{node.name}")
        url = deployment.get_url_with_token(node, "game")
        mirror.run("fetch", "--quiet", url, "refs/*:refs/*", env=deployment.environment)
        mirror.run("fsck", "--full")
        lines = mirror.get_output("show-ref").splitlines()
        assert {f"{get_commit_id(ref)} {ref}" for ref in result.acknowledged_refs} <= set(lines)


def run_watch(deployment, node, position, count=1):
    arguments = ["--url", node.get_repository_url("game"), f"--from={position}", f"-n{count}"]
    return deployment.run_weir("--json", "watch", *arguments, check=False)


def push_branches_to_lose(deployment, traffic, voter_name="b"):
    """Advances a voter and the edge. Returns the new refs, and a watch position after them."""
    kept_refs = traffic.acknowledged_refs.copy()
    for name in [voter_name, "edge"] * 4:
        node = deployment.nodes[name]
        wait_until(lambda: traffic.push_branch(node), f"{name} acknowledges a push")
    for name in [voter_name, "edge"]:
        wait_until(lambda: traffic.check_reads(deployment.nodes[name]), f"{name} serves the pushes")
    voter = deployment.nodes[voter_name]
    events = run_watch(deployment, voter, 0, len(traffic.acknowledged_refs)).stdout
    lost_refs = traffic.acknowledged_refs - kept_refs
    traffic.acknowledged_refs = kept_refs
    return lost_refs, json.loads(events.splitlines()[-1])["position"]


def recover_voter(deployment, voter, *options):
    """Steps 2 and 3 of "A lost quorum"."""
    preview = deployment.run_server("recover", voter)
    assert "What may be lost" in preview.stdout and "nothing was changed" in preview.stderr
    result = deployment.run_server("recover", voter, "--accept-data-loss", "--replace", *options)
    assert result.returncode == 0
    voter.start()


def add_former_voter(deployment, voter):
    """Step 4 of "A lost quorum"."""
    member = deployment.list_running_nodes()[0]
    shutil.rmtree(voter.data_dir / "etcd")
    deployment.start_node(voter)
    deployment.run_admin("member", "add", voter.url, node=member)


def check_watch_is_refused(deployment, position):
    for node in deployment.list_running_nodes():
        assert run_watch(deployment, node, position).returncode == EXPIRED_EXIT_CODE


def test_change_the_members(deployment, traffic):
    with traffic.run_in_background():
        [added_voter] = deployment.create_nodes("voter", "d")
        deployment.run_admin("member", "add", added_voter.url)
        deployment.create_nodes("edge", "paris")
        deployment.wait_until_healthy()
        traffic.wait_for_progress()

        [replacement] = deployment.create_nodes("voter", "e")
        deployment.run_admin("member", "replace", "c", replacement.url)
        deployment.nodes["c"].stop()
        traffic.wait_for_progress()

        for name in ("b", "edge"):
            deployment.run_admin("member", "remove", name)
            deployment.nodes[name].stop()
        traffic.wait_for_progress()


def test_restart(deployment, traffic):
    with traffic.run_in_background():
        for node in deployment.nodes.values():
            node.stop()
            node.start()
            deployment.wait_until_healthy()
            traffic.wait_for_progress()


def test_all_machines_reboot(deployment, traffic):
    with traffic.run_in_background():
        traffic.wait_for_progress()
        for node in deployment.nodes.values():
            node.kill()
            shutil.rmtree(node.config.with_name("runtime"), ignore_errors=True)
        for node in deployment.nodes.values():
            deployment.start_node(node)
        traffic.wait_for_progress()


@pytest.mark.parametrize("disk", ["empty", "old image"])
def test_a_lost_disk(deployment, traffic, tmp_path, disk):
    with traffic.run_in_background():
        for node in (deployment.nodes["b"], deployment.nodes["edge"]):
            node.stop()
            image = shutil.copytree(node.data_dir, tmp_path / f"image-{node.name}")
            node.start()
            traffic.wait_for_progress()
            node.kill()
            replace_data_directory(node, None if disk == "empty" else image)
            node.start()
            deployment.wait_until_healthy()
            traffic.wait_for_progress()


def test_a_lost_quorum(deployment, traffic):
    a, b, c, edge = deployment.nodes.values()
    deployment.wait_until_healthy()
    a.stop()
    lost_refs, lost_position = push_branches_to_lose(deployment, traffic)
    for node in (b, c, edge):
        node.stop()

    with traffic.run_in_background():
        recover_voter(deployment, a)
        add_former_voter(deployment, b)
        edge.start()
        deployment.wait_until_healthy()
        for ref in sorted(lost_refs):
            assert traffic.push_branch(b, ref)
        check_watch_is_refused(deployment, lost_position)
        shutil.rmtree(deployment.directory / "c" / "data")
        [new_voter] = deployment.create_nodes("voter", "d")
        deployment.run_admin("member", "add", new_voter.url)
        traffic.wait_for_progress()
    b.restart()


def turn_on_object_store(deployment, proxy):
    settings = "".join(f"{key} = '{value}'\n" for key, value in proxy.make_settings().items())
    for node in deployment.nodes.values():
        if node.role == "voter":
            node.stop()
            node.config.write_text(settings + node.config.read_text())
            node.start()
    deployment.run_admin("object-store", "enable", "--redundant")


@pytest.fixture
def proxy(store):
    with StoreProxy(store) as result:
        yield result


def test_a_lost_quorum_with_two_survivors_a_backup_and_a_store(
    proxy, deployment, traffic, git, tmp_path
):
    """Of five voters, a and b remain. Voter c was ahead of both, and returns after the recovery."""
    for voter in deployment.create_nodes("voter", "d", "e"):
        deployment.run_admin("member", "add", voter.url)
    a, b, c, edge, d, e = deployment.nodes.values()
    turn_on_object_store(deployment, proxy)
    cluster_id = deployment.run_admin("status")["object_store"]["cluster_id"]
    source = git.init(tmp_path / "source")

    def offload_file(branch):
        source.commit_files({branch: random.Random(branch).randbytes(9 << 20)})
        old_keys = proxy.store.list_keys(cluster_id)
        url = deployment.get_url_with_token(edge, "game")
        source.run("push", url, f"HEAD:refs/art/{branch}", env=deployment.environment)
        wait_until(lambda: proxy.store.list_keys(cluster_id) != old_keys, "the upload")

    def list_identities():
        return {token["identity"] for token in deployment.run_admin("token", "list")["tokens"]}

    def read_last_sequence(voter):
        preview = deployment.run_server("recover", voter).stdout
        return int(re.search(r"up to entry (\d+)", preview)[1])

    offload_file("kept")
    deployment.run_admin("token", "create", "ada", "--read", "game")
    deployment.wait_until_healthy()
    a.stop()
    wait_until(lambda: traffic.push_branch(b), "a push that only the furthest survivor has")
    b.stop()
    lost_refs, lost_position = push_branches_to_lose(deployment, traffic, "c")
    offload_file("lost")
    deployment.run_admin("token", "revoke", "--identity", "ada")
    deployment.run_admin("backup", "create", tmp_path / "backup")
    for node in (c, d, e, edge):
        node.stop()
    old_keys = set(proxy.store.list_keys(cluster_id))

    with traffic.run_in_background():
        assert max((a, b), key=read_last_sequence) is b
        recover_voter(deployment, b)
        add_former_voter(deployment, a)
        a.wait_until_ready()
        add_former_voter(deployment, c)
        edge.start()
        deployment.wait_until_healthy()

        names = ["--repo", "game", "--as", "restored"]
        deployment.run_admin("backup", "restore", tmp_path / "backup", *names)
        restored = git.init(tmp_path / "restored", bare=True)
        for verb, name in [("fetch", "restored"), ("push", "game")]:
            refspecs = [f"{ref}:{ref}" for ref in [*lost_refs, "refs/art/lost"]]
            url = deployment.get_url_with_token(edge, name)
            restored.run(verb, url, *refspecs, env=deployment.environment)
        traffic.acknowledged_refs |= lost_refs
        assert "ada" in list_identities()
        deployment.run_admin("token", "revoke", "--identity", "ada")
        assert "ada" not in list_identities()
        check_watch_is_refused(deployment, lost_position)

        deployment.run_admin("object-store", "adopt")
        traffic.wait_for_progress()
    assert old_keys <= set(proxy.store.list_keys(cluster_id))


def test_absent_segments(deployment, traffic):
    a, b, c, edge = deployment.nodes.values()
    deployment.wait_until_healthy()
    with fail_segment_writes(a):
        lost_refs, lost_position = push_branches_to_lose(deployment, traffic)
        deployment.run_admin("repo", "create", "later", node=a)
        for node in (b, c, edge, a):
            node.stop()

    with traffic.run_in_background():
        assert "--drop-absent-segments rolls it back" in deployment.run_server("recover", a).stdout
        recover_voter(deployment, a, "--drop-absent-segments")
        add_former_voter(deployment, b)
        edge.start()
        deployment.wait_until_healthy()
        for ref in sorted(lost_refs):
            assert traffic.push_branch(edge, ref)
        check_watch_is_refused(deployment, lost_position)
        traffic.wait_for_progress()


def test_an_edge_takes_pushes_while_any_one_voter_cannot_write_segments(deployment, traffic):
    *voters, edge = deployment.nodes.values()
    for index, voter in enumerate(voters):
        deployment.wait_until_healthy()
        with fail_segment_writes(voter):
            other = voters[index - 1]
            wait_until(lambda: traffic.push_branch(other), "another voter acknowledges a push")
            wait_until(lambda: traffic.push_branch(edge), "the edge acknowledges a push")


def test_replace_the_authority(deployment, traffic, tmp_path):
    directory = tmp_path / "new-cluster"
    *voters, edge = [
        node.url.replace("https://", f"{node.name}=") for node in deployment.nodes.values()
    ]
    leaked_context = ssl.create_default_context()
    old_home = deployment.directory / "a"
    leaked_context.load_cert_chain(old_home / "node.pem", old_home / "node-key.pem")

    with traffic.run_in_background():
        traffic.wait_for_progress()
        init = [find_program("weir-server"), "init", "--dir", directory]
        run_command([*init, "--voter", *voters, "--edge", edge])
        for node in deployment.nodes.values():
            node.stop()
        for name, node in list(deployment.nodes.items()):
            for file_name in ("ca.pem", "node.pem", "node-key.pem"):
                shutil.copy(directory / name / file_name, node.config.parent)
            deployment.nodes[name] = Node(vars(node), node.config.parent)
            deployment.start_node(deployment.nodes[name])
        deployment.environment["GIT_SSL_CAINFO"] = str(directory / "ca.pem")
        deployment.wait_until_healthy()
        traffic.wait_for_progress()

    leaked_context.load_verify_locations(directory / "ca.pem")
    for node in deployment.nodes.values():
        try:
            response = node.send_request("GET", "/admin/v1/status", tls_context=leaked_context)
        except OSError:
            continue  # The handshake has failed.
        assert response.status == 401


def test_nodes_that_were_ahead_store_and_serve_the_first_pushes_after_a_recovery(
    deployment, traffic
):
    """With no other traffic, the new history's counters stay below the abandoned history's."""
    a, b, c, edge = deployment.nodes.values()
    deployment.wait_until_healthy()
    a.stop()
    lost_refs, _ = push_branches_to_lose(deployment, traffic)
    b.stop()
    c.stop()

    recover_voter(deployment, a)  # The edge is still running.
    add_former_voter(deployment, b)
    b.wait_until_ready()

    assert traffic.push_branch(b, min(lost_refs))
    assert traffic.check_reads(a)
    deployment.wait_until_healthy()
    assert traffic.push_branch(edge)
    assert all(traffic.check_reads(node) for node in (a, b, edge))


def test_a_workspace_repeats_its_lost_push(deployment, traffic, git, tmp_path):
    """The workspace's remote-tracking ref and its list of nodes are from the abandoned history."""
    a, b, c, edge = deployment.nodes.values()
    workspace = tmp_path / "workspace"
    deployment.run_weir("clone", edge.get_repository_url("game"), workspace)
    deployment.wait_until_healthy()
    a.stop()
    content = random.Random(0).randbytes(9 << 20)
    git.open(workspace).commit_files({"art.psd": content})
    deployment.run_weir("push", cwd=workspace)
    for node in (b, c, edge):
        node.stop()
    recover_voter(deployment, a)
    add_former_voter(deployment, b)
    edge.start()

    deployment.run_weir("push", cwd=workspace)

    [ref] = traffic.acknowledged_refs
    traffic.acknowledged_refs = set()  # The workspace has moved the only one.
    copy = git.init(tmp_path / "copy")
    copy.run("pull", deployment.get_url_with_token(a, "game"), ref, env=deployment.environment)
    assert (tmp_path / "copy" / "art.psd").read_bytes() == content


def test_restore_from_disk_images(deployment, traffic, tmp_path):
    a, b, c, edge = deployment.nodes.values()
    deployment.wait_until_healthy()
    for voter in (a, c):
        voter.stop()
        shutil.copytree(voter.data_dir, tmp_path / f"image-{voter.name}")
        voter.start()
    lost_refs, lost_position = push_branches_to_lose(deployment, traffic)
    for node in deployment.nodes.values():
        node.stop()
    for voter in (a, c):
        replace_data_directory(voter, tmp_path / f"image-{voter.name}")

    with traffic.run_in_background():
        recover_voter(deployment, a)
        for voter in (b, c):
            add_former_voter(deployment, voter)
        edge.start()
        deployment.wait_until_healthy()
        for ref in sorted(lost_refs):
            assert traffic.push_branch(edge, ref)
        check_watch_is_refused(deployment, lost_position)
        traffic.wait_for_progress()


def test_a_second_recovery_from_the_same_image(deployment, traffic, tmp_path):
    a, b, c, edge = deployment.nodes.values()
    deployment.wait_until_healthy()
    for node in deployment.nodes.values():
        node.stop()
    image = shutil.copytree(a.data_dir, tmp_path / "image")
    recover_voter(deployment, a)
    add_former_voter(deployment, b)
    edge.start()
    # A watch from position 0 has only the changes of the current history.
    kept_refs, traffic.acknowledged_refs = traffic.acknowledged_refs, set()
    lost_refs, lost_position = push_branches_to_lose(deployment, traffic)
    traffic.acknowledged_refs = kept_refs
    for node in (a, b, edge):
        node.stop()
    replace_data_directory(a, image)

    with traffic.run_in_background():
        recover_voter(deployment, a)
        edge.start()
        traffic.wait_for_progress()
        add_former_voter(deployment, b)
        deployment.wait_until_healthy()
        for ref in sorted(lost_refs):
            assert traffic.push_branch(b, ref)
        check_watch_is_refused(deployment, lost_position)
        traffic.wait_for_progress()


def test_a_full_disk(deployment, traffic):
    """A reserve above the file system's size leaves a voter no free space."""
    _, b, c, _ = deployment.nodes.values()
    configs = {voter: voter.config.read_text() for voter in (b, c)}

    def restart_voter(voter, is_full):
        voter.stop()
        voter.config.write_text("storage.reserved_space = '100000GiB'\n" * is_full + configs[voter])
        voter.start()

    with traffic.run_in_background():
        restart_voter(b, is_full=True)
        traffic.wait_for_progress()
        wait_until(lambda: traffic.push_branch(b), "the full voter forwards a push")
        restart_voter(c, is_full=True)
        for node in deployment.nodes.values():
            assert not traffic.push_branch(node)
            wait_until(lambda: traffic.check_reads(node), f"{node.name} serves reads")
        for voter in (b, c):
            restart_voter(voter, is_full=False)
        traffic.wait_for_progress()
