"""A recovery or a removal of a voter loses nothing that the operator has not accepted."""

import shutil

import pytest
from support import run_weir, wait_until
from support.packs import push_change
from support.programs import find_program, run_command
from support.voters import read_ref, set_retention

MAIN = "refs/heads/main"
DAY_MS = 24 * 3600 * 1000


def run_recover(node, *arguments):
    command = [find_program("weir-server"), "recover", "--config", node.config]
    return run_command([*command, "--accept-data-loss", "--replace", *arguments], check=False)


def get_retention_ms(node):
    return node.call_admin("GET", "status")["retention_ms"]


@pytest.mark.parametrize("has_gap", [False, True])
def test_recovery_applies_entries_that_only_the_etcd_database_has(start_cluster, tmp_path, has_gap):
    cluster = start_cluster(voters=1)
    [voter], name = cluster.voters, cluster.create_repository()
    first = tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    voter.stop()
    old_state = shutil.copytree(voter.data_dir / "state", tmp_path / "state")
    voter.start()
    push_change(cluster.get_url(name), "refs/heads/intermediate", b"second")
    for index in range(50):  # The tree then has several pages.
        tip = push_change(cluster.get_url(name), MAIN, b"%d" % index, tip)[0].id
    voter.stop()
    shutil.rmtree(voter.data_dir / "state")
    shutil.copytree(old_state, voter.data_dir / "state")
    shutil.rmtree(voter.data_dir / "etcd/member/wal")

    if has_gap:
        database = voter.data_dir / "etcd/member/snap/db"
        database.write_bytes(database.read_bytes().replace(b"intermediate", b"INTERMEDIATE"))
        refusal = run_recover(voter)
        assert refusal.returncode == 2 and "--drop-entries-after-gap" in refusal.stderr
    assert run_recover(voter, *["--drop-entries-after-gap"] * has_gap).returncode == 0
    voter.start()

    assert read_ref(voter, name, MAIN) == (first if has_gap else tip)


@pytest.mark.parametrize("operation", ["recover", "remove"])
def test_dropping_the_voter_with_the_longest_retention_needs_an_option(start_cluster, operation):
    cluster = start_cluster(retention="1d")
    survivor, _, dropped = cluster.voters
    set_retention(dropped, "30d")
    wait_until(lambda: get_retention_ms(survivor) == 30 * DAY_MS, "the longer period applies")
    if operation == "recover":
        for node in cluster.voters:
            node.stop()

    def drop_voter(*options):
        if operation == "recover":
            return run_recover(survivor, *options)
        arguments = ["--url", survivor.url, "member", "remove", dropped.name, *options]
        return run_weir("admin", *arguments, check=False)

    refusal = drop_voter()
    assert refusal.returncode != 0 and "--shorten-retention" in refusal.stderr
    assert drop_voter("--shorten-retention").returncode == 0

    if operation == "recover":
        survivor.start()
    assert get_retention_ms(survivor) == DAY_MS
