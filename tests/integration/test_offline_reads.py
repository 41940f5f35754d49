"""A site without a quorum reads what it has, if it has --offline-reads."""

import json
import os

import pytest
from support import wait_until
from support.network.studio import Studio, generate_files, run_in_parallel

OFFICE = {"voter1": "main", "edge1": "office"}
OFFLINE_TEXT = "site office is offline"


def wait_until_offline(node):
    """Clients wait out the first 10 s."""

    def get_offline_seconds():
        return int(node.send_request("GET", "/healthz").headers.get("Weir-Offline", 0))

    wait_until(lambda: get_offline_seconds() >= 10, f"{node.name} is offline")


class Office:
    """An edge whose clients have read `old_files` and `new_files`, and not the commit between."""

    def __init__(self, cluster, directory, *site_options):
        self.studio = Studio(cluster, directory, *site_options)
        self.edge = cluster.nodes["edge1"]
        self.old_files = generate_files("src", 100, 4000) | {"level": os.urandom(9_000_000)}
        self.old_commit = self.studio.push_files(self.old_files)
        self.early_workspace = self.studio.clone(self.edge, "early")
        self.new_files = generate_files("src", 100, 4000) | {"level": os.urandom(9_000_000)}
        self.studio.push_files({"src/d1/f1": "never read"})
        self.new_commit = self.studio.push_files(self.new_files)

    def cut_link(self):
        self.studio.network.set_loss("office", 1)
        wait_until_offline(self.edge)

    def run(self, program, workspace, *arguments, **options):
        return self.studio.run("office", program, "-C", workspace, *arguments, **options)

    def create_token(self, name, *options):
        arguments = ["--json", "token", "create", name, "--read", "game", *options]
        return json.loads(self.studio.cluster.run_admin(*arguments).stdout)

    def read_old_file(self, workspace, token, index):
        revision = f"{self.old_commit}:src/d{index}/f{index}"
        environment = {"WEIR_TOKEN": token["token"]} if token else {}
        return self.run("weir", workspace, "cat", revision, env=environment, check=False)


@pytest.fixture
def start_office(start_site_cluster, tmp_path):
    return lambda *options: Office(start_site_cluster(OFFICE), tmp_path, *options)


def test_a_cut_off_office_reads_its_content_and_refuses_the_rest(start_office):
    office = start_office("--offline-reads", "1h")
    names = ["cat", "checkout", "log", "sync"]
    paths = {name: office.studio.clone(office.edge, name) for name in names}
    stock = office.studio.clone(office.edge, "stock", "--filter=blob:none", program="git")
    office.cut_link()

    content = office.run("weir", paths["cat"], "cat", f"{office.old_commit}:src/d1/f1", binary=True)
    assert content.stdout == office.old_files["src/d1/f1"]
    office.run("git", paths["log"], "show", office.old_commit, "--", "src")
    office.run("git", paths["checkout"], "checkout", "-q", office.old_commit)
    office.run("git", stock, "checkout", "-q", office.old_commit)
    office.run("weir", paths["sync"], "sync", office.old_commit)
    for path in (paths["checkout"], paths["sync"], stock):
        assert all((path / name).read_bytes() == text for name, text in office.old_files.items())
    office.run("weir", office.early_workspace, "sync", office.new_commit)
    assert (office.early_workspace / "src/d1/f1").read_bytes() == office.new_files["src/d1/f1"]

    url = office.edge.get_repository_url("game")
    office.studio.source.git.open(paths["cat"]).commit_files({"new": "text"})
    commands = [
        ["weir", "sync"],
        ["weir", "push"],
        ["weir", "submit"],
        ["weir", "lock", "src/d0/f0"],
        ["weir", "clone", url, "new-clone"],
        ["weir", "sync", "1" * 40],
        ["git", "ls-remote", url],
    ]
    for program, *arguments in commands:
        result = office.run(program, paths["cat"], *arguments, check=False, timeout_seconds=60)
        assert result.returncode != 0 and OFFLINE_TEXT in result.stderr, (arguments, result.stderr)
        assert "may have" not in result.stderr and "may or may not" not in result.stderr

    office.studio.network.set_loss("office", 0)
    office.edge.wait_until_ready()
    office.run("weir", paths["cat"], "push")


def test_a_file_that_the_office_lacks_is_unavailable_and_not_unknown(start_office):
    office = start_office("--offline-reads", "1h")
    workspace = office.studio.clone(office.edge, "user")
    office.studio.push_files({"unread": os.urandom(500_000)}, branch="topic")
    office.run("weir", workspace, "fetch")
    office.cut_link()

    result = office.run(
        "weir", workspace, "--json", "cat", "origin/topic:unread", check=False, timeout_seconds=60
    )

    assert OFFLINE_TEXT in result.stdout + result.stderr
    assert '"unavailable"' in result.stdout + result.stderr


def test_a_mount_reads_while_the_office_is_offline(start_office, daemon):
    office = start_office("--offline-reads", "1h")
    office.studio.clone(office.edge, "reader")
    mount = office.studio.clone(office.edge, "mount", "--virtual")
    try:
        office.cut_link()
        for name in ("src/d7/f7", "level"):
            assert (mount / name).read_bytes() == office.new_files[name]
    finally:
        office.run("weir", mount, "unmount", "--force")


def test_tokens_count_as_they_were_when_the_link_failed_also_after_a_restart(start_office):
    office = start_office("--offline-reads", "1h")
    workspace = office.studio.clone(office.edge, "user")
    revoked = office.create_token("leaver")
    office.studio.cluster.run_admin("token", "revoke", revoked["id"])
    expiring = office.create_token("artist", "--lifetime", "10s")
    assert office.read_old_file(workspace, expiring, 1).returncode == 0
    office.cut_link()
    too_new = office.create_token("newcomer")

    for index in (2, 3):
        refusals = run_in_parallel(
            lambda token: office.read_old_file(workspace, token, 9), [revoked, too_new]
        )
        assert all(result.returncode != 0 and "offline" in result.stderr for result in refusals)
        assert office.read_old_file(workspace, expiring, index).returncode == 0
        if index == 2:
            office.edge.kill()
            office.edge.start(wait=False)
            wait_until(lambda: office.edge.log.read_text().count(OFFLINE_TEXT) == 2, "it restarts")


@pytest.mark.parametrize("options", [[], ["--offline-reads", "8s"]], ids=["absent", "ended"])
def test_without_a_duration_the_refusal_names_the_option(start_office, options):
    office = start_office(*options)
    workspace = office.studio.clone(office.edge, "user")
    office.cut_link()

    result = office.read_old_file(workspace, None, 1)

    assert result.returncode != 0
    assert OFFLINE_TEXT in result.stderr and "--offline-reads" in result.stderr


def test_voters_at_three_sites_lose_one_and_then_read_without_a_quorum(
    start_site_cluster, tmp_path
):
    cluster = start_site_cluster({"voter1": "main", "voter2": "office", "voter3": "far"})
    for site, other, seconds in [("main", "office", 0.04), ("office", "far", 0.11)]:
        cluster.network.set_round_trip(site, seconds, other)
    cluster.network.set_round_trip("main", 0.15, "far")
    studio = Studio(cluster, tmp_path, "--offline-reads", "1h")
    voter = cluster.nodes["voter2"]
    old_commit = studio.push_files({"file": "old"})
    studio.push_files({"file": "new"})
    workspace = studio.clone(voter, "user")

    cluster.network.set_loss("main", 1)
    studio.source.git.open(workspace).commit_files({"other": "text"})
    studio.run("office", "weir", "-C", workspace, "submit")
    far_workspace = studio.clone(cluster.nodes["voter3"], "far")
    assert (far_workspace / "other").read_text() == "text"

    cluster.network.set_loss("far", 1)
    wait_until_offline(voter)
    old_file = studio.run("office", "weir", "-C", workspace, "cat", f"{old_commit}:file")
    assert old_file.stdout == "old"
    assert OFFLINE_TEXT in studio.run("office", "weir", "-C", workspace, "sync", check=False).stderr
