"""What the supervisor does when etcd fails, and how it manages etcd's space."""

import json
import os
import shutil
import signal
import socket

import pytest
from support.http import send_request
from support.packs import push_change
from support.voters import delete_markers, get_etcd_port, read_ref, wait_for_log_line
from support.waiting import wait_until

REF = "refs/heads/main"
REPLACEMENT_MESSAGE = "joining etcd as a new member"


@pytest.mark.parametrize("has_marker", [True, False], ids=["restart", "reboot"])
def test_busy_port_does_not_cost_the_etcd_data(start_cluster, has_marker):
    cluster = start_cluster()
    node = cluster.voters[0]
    node.kill()
    if not has_marker:
        delete_markers(cluster)
    sentinel = node.data_dir / "etcd/sentinel"
    sentinel.touch()
    with socket.create_server(("127.0.0.1", get_etcd_port(node))):
        node.start(wait=False)
        wait_for_log_line(node, "Address already in use")
        assert sentinel.exists() and REPLACEMENT_MESSAGE not in node.log.read_text()
    node.wait_until_ready()


def test_exits_without_evidence_of_damage_do_not_cost_the_etcd_data(start_cluster, tmp_path):
    program, attempts = tmp_path / "etcd", tmp_path / "attempts"
    program.write_text(
        f"""#!/bin/sh
case "$*" in *voter1/etcd*)
  if [ -e {attempts} ]; then echo >>{attempts}; echo 'an unforeseen failure'; exit 1; fi
esac
exec {shutil.which("etcd")} "$@"
"""
    )
    program.chmod(0o755)
    cluster = start_cluster(settings=[f"etcd.program={program}"])
    node = cluster.voters[0]
    repository = cluster.create_repository()
    tip = push_change(cluster.get_url(repository), REF, b"content")[0].id
    node.kill()
    attempts.touch()
    node.start(wait=False)
    wait_until(lambda: attempts.stat().st_size >= 5, "five starts of etcd fail")
    attempts.unlink()
    node.wait_until_ready()
    assert read_ref(node, repository, REF) == tip
    assert REPLACEMENT_MESSAGE not in node.log.read_text()


def test_untested_version_of_etcd_is_refused_by_name_and_keeps_the_data(start_cluster, tmp_path):
    program, version, pid_file = tmp_path / "etcd", tmp_path / "version", tmp_path / "pid"
    program.write_text(
        f"""#!/bin/sh
if [ "$1" = --version ] && [ -e {version} ]; then exec /bin/cat {version}; fi
if [ "$1" != --version ]; then echo $$ >{pid_file}; fi
exec {shutil.which("etcd")} "$@"
"""
    )
    program.chmod(0o755)
    cluster = start_cluster(voters=1, settings=[f"etcd.program={program}"])
    node = cluster.voters[0]
    repository = cluster.create_repository()
    tip = push_change(cluster.get_url(repository), REF, b"content")[0].id

    version.write_text("etcd Version: 3.5.16\nGo Version: go1.24\n")
    os.kill(int(pid_file.read_text()), signal.SIGKILL)
    wait_for_log_line(node, "is etcd 3.5.16, but only etcd 3.4 is supported")
    node.stop()
    version.write_text("unexpected output\n")
    node.start(wait=False)
    wait_for_log_line(node, "is etcd of an unknown version")
    node.kill()
    version.unlink()
    node.start()
    assert read_ref(node, repository, REF) == tip


@pytest.mark.parametrize("damage", ["database pages", "database size", "log record"])
def test_damaged_member_is_replaced(start_cluster, damage):
    cluster = start_cluster()
    node = cluster.voters[0]
    repository = cluster.create_repository()
    tip = push_change(cluster.get_url(repository), REF, b"content")[0].id
    node.stop()
    member = node.data_dir / "etcd/member"
    path = next(member.glob("wal/*.wal")) if damage == "log record" else member / "snap/db"
    with path.open("r+b") as file:
        if damage == "database size":
            file.truncate(8192)
        else:
            file.seek(300 if damage == "log record" else 8192)
            file.write(b"\xff" * (20 if damage == "log record" else 100_000))
    node.start()
    assert read_ref(node, repository, REF) == tip
    assert REPLACEMENT_MESSAGE in node.log.read_text()


def test_space_alarm_is_cleared(start_cluster):
    cluster = start_cluster()
    url = cluster.get_url(cluster.create_repository())
    alarm = json.dumps({"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}).encode()
    etcd_url = f"http://127.0.0.1:{get_etcd_port(cluster.voters[0])}"
    assert send_request("POST", f"{etcd_url}/v3/maintenance/alarm", alarm).status == 200
    push_change(url, REF, b"content")
    assert "NOSPACE" in cluster.read_logs()
