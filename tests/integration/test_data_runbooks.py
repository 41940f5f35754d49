"""Follows docs/operators/backup.md and retention.md step by step, under pushes and reads."""

import json
import random
import shutil
import subprocess
import urllib.parse

import pytest
from support import run_weir, wait_until
from support.damage import find_largest_file, flip_bit, make_repair_commit
from support.metering_proxy import ScriptedProxy
from support.packs import ZERO_ID, push_change
from support.programs import find_program, make_environment
from support.traffic import Traffic, get_commit_id
from support.voters import set_retention, start_new_voter

MAIN = "refs/heads/main"
MEBIBYTE = 1 << 20


class Site:
    """Three voters and an edge, with traffic on the repository `game`. Commands go to the edge."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.url = cluster.get_url(cluster.create_repository("game"), -1)
        self.environment = {"WEIR_URL": cluster.edges[0].url, "WEIR_TOKEN": "unused"}
        self.traffic = Traffic(self, "game")

    def list_running_nodes(self):
        return [node for node in self.cluster.nodes if node.pid is not None]

    def run_admin(self, *arguments, **options):
        return run_weir("admin", *arguments, env=self.environment, **options)

    def get_status(self):
        return json.loads(self.run_admin("--json", "status").stdout)

    def start_admin(self, *arguments):
        environment = make_environment(self.environment)
        return subprocess.Popen([find_program("weir"), "admin", *arguments], env=environment)

    def is_on_any_voter(self, content):
        try:
            paths = [path for node in self.cluster.voters for path in node.list_segment_files()]
            return any(content in path.read_bytes() for path in paths)
        except FileNotFoundError:  # A merge has removed a file.
            return self.is_on_any_voter(content)


@pytest.fixture
def start_site(start_cluster):
    return lambda **options: Site(start_cluster(edges=1, **options))


def check_repository(git, url, path, expected_refs):
    git.clone(url, path, "--mirror").run("fsck", "--full")
    refs = git.list_remote_refs(url)
    assert {ref: refs.get(ref) for ref in expected_refs} == expected_refs


def test_create_list_verify_copy_and_restore(start_site, start_cluster, git, tmp_path):
    site, directory = start_site(), tmp_path / "backup"
    site.cluster.create_repository("tools")
    before = push_change(site.url, MAIN, random.Random(1).randbytes(6 * MEBIBYTE))[0].id
    assert "Last backup: none" in site.run_admin("status").stdout
    assert site.cluster.edges[0].get_metric("weir_backup_age_seconds") == float("inf")
    with site.traffic.run_in_background():
        for _ in range(2):
            site.traffic.wait_for_progress()
            site.run_admin("backup", "create", directory, "--keep", "2")
        after = push_change(site.url, MAIN, b"mistake", before)[0].id
        expected_refs = {ref: get_commit_id(ref) for ref in site.traffic.acknowledged_refs.copy()}
        site.run_admin("backup", "create", directory, "--keep", "2")
        listing = json.loads(site.run_admin("--json", "backup", "list", directory).stdout)
        assert [item["snapshot"] for item in listing["snapshots"]] == [2, 3]
        site.run_admin("backup", "verify", directory)
        assert site.get_status()["last_backup_unix_time"] == listing["snapshots"][-1]["unix_time"]
        assert site.cluster.voters[1].get_metric("weir_backup_age_seconds") < 3600

        arguments = ["--snapshot", "2", "--repo", "game", "--as", "game-before-the-mistake"]
        site.run_admin("backup", "restore", directory, *arguments)
        url = site.cluster.get_url("game-before-the-mistake", -1)
        check_repository(git, url, tmp_path / "before", {MAIN: before})
        assert "is not empty" in site.run_admin("backup", "restore", directory, check=False).stderr
        site.traffic.wait_for_progress()
    site.cluster.stop()

    for name in ("files", "snapshots"):
        shutil.copytree(directory / name, tmp_path / "copy" / name)
    run_weir("admin", "backup", "verify", tmp_path / "copy")
    target = start_cluster(voters=1, edges=1)
    run_weir("admin", "--url", target.edges[0].url, "backup", "restore", tmp_path / "copy")
    expected_refs[MAIN] = after
    check_repository(git, target.get_url("game", -1), tmp_path / "restored", expected_refs)
    assert git.list_remote_refs(target.get_url("tools", -1)) == {}


def test_an_interrupted_backup_and_restore_are_repeated(start_site, git, tmp_path):
    site, directory = start_site(), tmp_path / "backup"

    def interrupt(is_under_way, *arguments):
        with site.start_admin("backup", *arguments) as process:
            while process.poll() is None and not is_under_way():
                pass
            process.kill()

    with site.traffic.run_in_background():
        site.run_admin("backup", "create", directory)
        tip = ZERO_ID
        for seed in range(4):
            content = random.Random(seed).randbytes(8 * MEBIBYTE)
            tip = push_change(site.url, MAIN, content, tip)[0].id
        interrupt((directory / "files/.partial").exists, "create", directory)
        site.run_admin("backup", "verify", directory)
        site.run_admin("backup", "create", directory)

        def has_copy():
            listing = site.cluster.nodes[0].call_admin("GET", "repositories")["repositories"]
            return any(item["name"] == "copy" for item in listing)

        arguments = ["restore", directory, "--repo", "game", "--as", "copy"]
        interrupt(has_copy, *arguments)
        url = site.cluster.get_url("copy", -1)
        if not git.list_remote_refs(url):
            site.run_admin("backup", *arguments)
        check_repository(git, url, tmp_path / "copy", {MAIN: tip})
        site.traffic.wait_for_progress()


def test_a_lost_object_is_repaired_from_a_restored_copy(start_site, git, tmp_path):
    site, directory = start_site(), tmp_path / "backup"
    tip = push_change(site.url, MAIN, random.Random(1).randbytes(6 * MEBIBYTE))[0].id
    site.cluster.nodes[0].wait_for_replication()
    with site.traffic.run_in_background():
        site.run_admin("backup", "create", directory)
        for node in site.cluster.voters:
            files = node.data_dir.glob("repositories/*/segments/*6368756e6b73.segment")  # "chunks"
            flip_bit(find_largest_file(files), 3 * MEBIBYTE)
        assert git.run("clone", site.url, tmp_path / "failed", check=False).returncode != 0
        site.run_admin("backup", "create", directory)

        site.run_admin("backup", "restore", directory, "--repo", "game", "--as", "copy")
        clone = git.clone(site.cluster.get_url("copy", -1), tmp_path / "clone", "--branch", "main")
        commit = make_repair_commit(clone)
        clone.run("push", site.url, f"{commit}:refs/heads/repair")
        clone.run("push", site.url, ":refs/heads/repair")

        for node in site.cluster.nodes:
            url = node.get_repository_url("game")
            check_repository(git, url, tmp_path / node.name, {MAIN: tip})
        wait_until(lambda: site.get_status()["under_replicated_bytes"] == 0, "the status clears")
        site.traffic.wait_for_progress()


def test_voters_are_added_after_a_damaged_restore_is_repaired(
    start_site, start_cluster, git, tmp_path
):
    source, directory = start_cluster(voters=1), tmp_path / "backup"
    art = git.init(tmp_path / "art")
    tip = art.commit_files({"art.psd": random.Random(1).randbytes(6 * MEBIBYTE)})
    art.run("push", source.get_url(source.create_repository("art")), "main")
    flip_bit(find_largest_file(source.nodes[0].list_segment_files()), 3 * MEBIBYTE)
    run_weir("admin", "--url", source.nodes[0].url, "backup", "create", directory, check=False)
    source.stop()
    site = start_site(voters=1)
    url = site.cluster.get_url("art", -1)

    with site.traffic.run_in_background():
        site.run_admin("backup", "restore", directory, "--repo", "art", "--allow-damage")
        commit = make_repair_commit(art)
        art.run("push", url, f"{commit}:refs/heads/repair")
        art.run("push", url, ":refs/heads/repair")
        wait_until(lambda: site.get_status()["under_replicated_bytes"] == 0, "the status clears")
        site.traffic.wait_for_progress()
        for _ in range(2):
            site.run_admin("member", "add", start_new_voter(site.cluster).url)
        site.cluster.voters[0].kill()
        site.traffic.wait_for_progress()

    for node in site.list_running_nodes():
        check_repository(git, node.get_repository_url("art"), tmp_path / node.name, {MAIN: tip})


def clone_through_edge(site, path):
    """Runs `weir clone`, and sends each of its requests to the edge, whichever node it chooses."""
    targets = []

    def forward_to_edge(request, forward):
        targets.append(urllib.parse.urlsplit(request.path).path)
        request.path = site.cluster.edges[0].url + targets[-1]
        return forward()

    with ScriptedProxy(site.cluster, forward_to_edge) as proxy:
        run_weir("clone", site.url, path, env={"http_proxy": proxy.url})
    assert any(target.endswith("/history-plan") for target in targets)


def test_a_secret_is_erased_after_a_native_clone_with_no_restart(start_site, git, tmp_path):
    site = start_site(retention="2s")
    secret = random.Random(1).randbytes(64)
    source = git.init(tmp_path / "source")
    kept = source.commit_files({"large": random.Random(2).randbytes(MEBIBYTE)})
    source.commit_files({"secret": secret})
    source.run("-c", "core.compression=0", "push", site.url, f"{kept}:{MAIN}", "main:topic")
    clone_through_edge(site, tmp_path / "workspace")
    assert site.is_on_any_voter(secret)
    source.run("push", site.url, ":topic")

    def is_erased():
        site.run_admin("gc", "game", "--erase")
        return not site.is_on_any_voter(secret)

    wait_until(is_erased, "no voter's disk has the secret")


def test_a_secret_is_erased_once_a_shortened_retention_has_ended(start_site, git, tmp_path):
    site = start_site(retention="1h")
    secret = random.Random(1).randbytes(64)
    source = git.init(tmp_path / "source")
    # Beside this file, the secret frees too little for an ordinary rewrite.
    kept = source.commit_files({"large": random.Random(2).randbytes(MEBIBYTE)})
    source.commit_files({"secret": secret})
    secret_id = source.resolve_revision("HEAD:secret")
    source.run("-c", "core.compression=0", "push", site.url, f"{kept}:{MAIN}", "main:topic")
    clone_through_edge(site, tmp_path / "workspace")
    run_weir("pin", source.resolve_revision(), cwd=tmp_path / "workspace")
    source.run("push", site.url, ":topic")

    def list_pins():
        return json.loads(site.run_admin("--json", "pin", "list", "game").stdout)["pins"]

    def fetch_secret():
        shutil.rmtree(tmp_path / "reader", ignore_errors=True)
        return git.init(tmp_path / "reader").run("fetch", site.url, secret_id, check=False)

    with site.traffic.run_in_background():
        assert list_pins()
        site.run_admin("pin", "remove", "game", "--all")
        assert not list_pins()
        for voter in site.cluster.voters:
            assert site.get_status()["retention_ms"] == 3600_000
            site.run_admin("gc", "game", "--erase")
            assert site.is_on_any_voter(secret)
            set_retention(voter, "1s")
            site.traffic.wait_for_progress()
        wait_until(lambda: site.get_status()["retention_ms"] == 1000, "the shorter one applies")
        # The edge has leased the clone's segments for a tenth of its own retention setting.
        set_retention(site.cluster.edges[0], "1s")

        def is_expired():
            site.run_admin("gc", "game")
            return "expired" in fetch_secret().stderr

        wait_until(is_expired, "the retention period ends")
        site.run_admin("gc", "game", "--erase")
        wait_until(lambda: not site.is_on_any_voter(secret), "no voter's disk has the secret")
        site.traffic.wait_for_progress()
    expected_refs = {ref: get_commit_id(ref) for ref in site.traffic.acknowledged_refs}
    check_repository(git, site.url, tmp_path / "clone", {MAIN: kept, **expected_refs})
