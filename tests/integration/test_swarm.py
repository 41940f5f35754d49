"""Hosts serve each other. Each host here is a daemon with its own state and cache directories."""

import base64
import contextlib
import os
import random
import signal
import ssl
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import run_command
from support.hosts import FILE_COUNT, Host, get_node_share, make_files
from support.http import send_request
from support.packs import encode_varint
from support.programs import (
    find_program,
    inject_faults,
    is_sanitized,
    make_clock_environment,
    make_environment,
)
from support.releases import needs_release, use_release
from support.workspaces import Origin, Workspace


@pytest.fixture
def add_host(origin):
    with contextlib.ExitStack() as stack:

        def add(name, host_origin=origin, **options):
            host = Host(host_origin, name, **options)
            stack.callback(host.run_weir, "daemon", "stop")
            return host

        yield add


def test_hosts_with_different_bases_and_profiles_share_a_merge(origin, add_host):
    origin.commit(make_files(0))
    hosts = []
    for index in range(6):
        origin.commit(make_files(index + 1, 10 * index + 1))
        hosts.append(add_host(f"host{index}"))
        options = ["--sparse-file", origin.write_sparse_file("d1")] if index == 5 else []
        hosts[-1].clone(*options)
    origin.commit(make_files(10))
    assert get_node_share(hosts[0].sync()) == 1
    origin.commit(make_files(11, 5))
    with ThreadPoolExecutor() as pool:
        transfers = list(pool.map(Host.sync, hosts[1:]))
    for host, transfer in zip(hosts[1:], transfers):
        assert get_node_share(transfer) < 0.1
        origin.check_workspace(host.workspace, "main", ["d1"] if host is hosts[5] else None)
    assert transfers[-1]["peer_received_bytes"] < transfers[0]["peer_received_bytes"] / 2


def test_a_small_sync_shares_its_art_and_needs_no_daemon_for_text(origin, add_host):
    origin.commit({"text": "old"})
    hosts = [add_host("first"), add_host("second")]
    for host in hosts:
        host.clone()
    origin.commit({"text": "new"})
    hosts[0].sync()
    assert not hosts[0].get_daemon_status()["running"]
    origin.commit({"art": random.Random(1).randbytes(2 << 20)})
    shares = [get_node_share(host.sync()) for host in hosts]
    assert shares[0] == 1 and shares[1] < 0.01
    origin.check_workspace(hosts[1].workspace, "main")


def test_mounts_share_deltas(origin, add_host):
    files = make_files(0, 300)
    origin.commit(files)
    hosts = [add_host("first"), add_host("second")]

    def read_files(host):
        """Returns the bytes of the pieces that the host has downloaded for them."""
        old_pieces = set(host.list_pieces())
        host.sync()
        assert {name: (host.workspace.path / name).read_bytes() for name in files} == files
        return {path.name: path.stat().st_size for path in set(host.list_pieces()) - old_pieces}

    for host in hosts:
        host.clone("--virtual")
        read_files(host)
    files = {name: data + b"edit" for name, data in files.items()}
    origin.commit(files)
    first, second = map(read_files, hosts)
    assert first.keys() & second.keys() and sum(second.values()) < 300 * 3000 / 4


def test_fresh_clones_share_files_and_chunks_within_a_site(origin, add_host):
    origin.commit({**make_files(0), "large": random.Random(1).randbytes(20 << 20)})
    remote_config = "peerNetwork = 127.0.0.0/8\npeerSite = remote"
    hosts = [add_host("first"), add_host("second"), add_host("remote", config=remote_config)]
    shares = [get_node_share(host.clone()) for host in hosts]
    assert shares[0] == shares[2] == 1 and shares[1] < 0.02
    origin.check_workspace(hosts[1].workspace, "main")


@pytest.mark.parametrize("options", [[], ["--agent"]], ids=["default", "agent"])
def test_the_changed_chunks_of_large_files_are_claimed_together(origin, add_host, options):
    generator = random.Random(1)
    old_files = {f"large{index}": generator.randbytes(24 << 20) for index in range(2)}
    origin.commit(old_files)
    hosts = [add_host("first"), add_host("second")]
    for host in hosts:
        host.clone(*options)
    new_size = 20 << 20
    origin.commit(
        {path: data[: 4 << 20] + generator.randbytes(new_size) for path, data in old_files.items()}
    )
    hosts[0].sync()
    transfer = hosts[1].sync()
    origin.check_workspace(hosts[1].workspace, "main")
    assert 2 * new_size < transfer["peer_received_bytes"] < 2.2 * new_size
    assert transfer["requests"] < 20  # The batches of 2 MiB alone would need as many claims.


@pytest.mark.parametrize("config", ["", "peerNetwork = 198.51.100.0/24"])
def test_nothing_listens_outside_a_configured_network(origin, add_host, config):
    origin.commit(make_files(0))
    host = add_host("host", config=config)
    host.clone()
    assert not host.get_daemon_status()["running"]


def test_pieces_count_towards_the_bound_of_the_host_store(origin, add_host):
    origin.commit(make_files(0))
    host = add_host("host", config="peerNetwork = 127.0.0.0/8\ncacheSize = 2m")
    host.clone()
    origin.check_workspace(host.workspace, "main")
    assert 0 < sum(path.stat().st_size for path in host.list_pieces()) < 2 << 20


def damage_pieces(host):
    for path in host.list_pieces():
        path.write_bytes(path.read_bytes()[:-1] + b"?")


def remove_pieces(host):
    for path in host.list_pieces():
        path.unlink()


@pytest.mark.parametrize("fault", [damage_pieces, remove_pieces, signal.SIGSTOP, signal.SIGKILL])
def test_a_faulty_host_is_bypassed(origin, add_host, fault):
    origin.commit(make_files(0))
    faulty, second, third = add_host("faulty"), add_host("second"), add_host("third")
    faulty.clone()
    pid = faulty.get_daemon_status()["pid"]
    if callable(fault):
        fault(faulty)
    else:
        os.kill(pid, fault)
    try:
        second.clone()
        assert third.clone()["received_bytes"] < FILE_COUNT * 3000 / 10
    finally:
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
    origin.check_workspace(second.workspace, "main")
    origin.check_workspace(third.workspace, "main")


def test_a_piece_that_is_corrupted_in_transit_comes_from_a_node(origin, add_host):
    """The fleet benchmark injects this fault."""
    content = random.Random(1).randbytes(2 << 20)
    origin.commit({"art": content})
    faulty, second = add_host("faulty"), add_host("second")
    environment = make_environment(faulty.env | inject_faults(WEIR_TLS_FAULT="corrupt"))
    # The daemon would keep a pipe open.
    streams = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    command = [find_program("weir"), "daemon", "run", "--detach"]
    subprocess.run(command, env=environment, check=True, **streams)
    faulty.clone()
    assert faulty.list_pieces()
    assert second.clone()["received_bytes"] > len(content)
    origin.check_workspace(second.workspace, "main")


def make_bulk_files(seed):
    """Small files, 40 blobs that are a piece each, and one blob of chunks."""
    generator = random.Random(seed)
    files = {f"art/{index}": generator.randbytes(300 << 10) for index in range(40)}
    return make_files(seed) | files | {"large": generator.randbytes(9 << 20)}


def count_bytes(files):
    return sum(map(len, files.values()))


@pytest.mark.parametrize(
    "faults", [[], [signal.SIGKILL, signal.SIGSTOP, damage_pieces]], ids=["healthy", "faulty"]
)
def test_a_storm_receives_each_byte_once(git, start_cluster, tmp_path, add_host, faults):
    # With several voters, a host leaves one that is silent for 1 s, and claims at another tracker.
    private = start_cluster(voters=1)
    (tmp_path / "private").mkdir()
    origin = Origin(git, tmp_path / "private", private.get_url(private.create_repository()))
    origin.commit(make_files(0))
    hosts = [add_host(f"host{index}", origin) for index in range(9)]
    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(lambda host: host.clone("--agent"), hosts))
    files = make_bulk_files(1)
    origin.commit(files)
    early_count = 1 + len(faults)
    transfers = [host.sync() for host in hosts[:early_count]]
    with contextlib.ExitStack() as stack:
        for host, fault in zip(hosts[1:], faults):
            pid = host.get_daemon_status()["pid"]
            if callable(fault):
                fault(host)
            else:
                os.kill(pid, fault)
            if fault == signal.SIGSTOP:
                stack.callback(os.kill, pid, signal.SIGCONT)
        with ThreadPoolExecutor(len(hosts)) as pool:
            transfers += pool.map(Host.sync, hosts[early_count:])

    for host, transfer in zip(hosts, transfers):
        origin.check_workspace(host.workspace, "main")
        received_bytes = transfer["received_bytes"] + transfer["peer_received_bytes"]
        assert received_bytes < 1.25 * count_bytes(files)
    # The first host after the faulty ones may have no other source.
    node_bytes = sum(transfer["received_bytes"] for transfer in transfers)
    assert node_bytes < (3.2 if faults else 1.5) * count_bytes(files)


def test_workspaces_that_share_a_host_store_download_once(origin, add_host):
    origin.commit(make_files(0))
    host = add_host("host")
    paths = [host.home / f"workspace{index}" for index in range(3)]
    for path in paths:
        host.run_weir("clone", "--agent", origin.url, path)
    files = make_bulk_files(1)
    origin.commit(files)
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda path: host.run_weir("-C", path, "sync", "main"), paths))
    node_bytes = sum(result["transfer"]["received_bytes"] for result in results)
    assert node_bytes < 1.3 * count_bytes(files)
    for path in paths:
        origin.check_workspace(Workspace(origin.git, path), "main")


def test_a_stuck_daemon_does_not_stop_its_own_host(origin, add_host):
    origin.commit(make_files(0))
    host = add_host("host")
    host.clone()
    origin.commit(make_files(1))
    pid = host.get_daemon_status()["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        host.sync()
    finally:
        os.kill(pid, signal.SIGCONT)
    origin.check_workspace(host.workspace, "main")


def test_syncs_go_on_after_the_loss_of_the_tracker(git, start_cluster, tmp_path, add_host):
    private = start_cluster()
    (tmp_path / "private").mkdir()
    origin = Origin(git, tmp_path / "private", private.get_url(private.create_repository()))
    origin.commit(make_files(0))
    hosts = [add_host(name, origin) for name in ("first", "second")]
    for host in hosts:
        host.clone()
    origin.commit(make_files(1))
    max(private.nodes, key=lambda node: node.get_metric("weir_swarm_claimed_pieces_total")).kill()
    assert [get_node_share(host.sync()) < 0.1 for host in hosts] == [False, True]
    origin.check_workspace(hosts[1].workspace, "main")


def encode_field(number, value):
    assert len(value) < 128
    return bytes([number << 3 | 2, len(value)]) + value


def read_length(data):
    return (data[0], 1) if data[0] < 128 else (data[0] & 127 | data[1] << 7, 2)


def request_credential(repository_url, key_file):
    """Claims no piece for the key in `key_file`, and returns field 2 of the response."""
    command = f"openssl pkey -in '{key_file}' -pubout -outform der | openssl dgst -sha256 -binary"
    key_digest = subprocess.run(command, shell=True, capture_output=True, check=True).stdout
    host = encode_field(1, b"127.0.0.1:7400") + encode_field(2, key_digest)
    body = send_request("POST", f"{repository_url}/weir/v1/claim", body=encode_field(1, host)).body
    body = body[1 + sum(read_length(body[1:])):]
    size, offset = read_length(body[1:])
    return body[1 + offset:][:size]


@pytest.mark.skipif(is_sanitized(), reason="libfaketime hangs inside a sanitizer's runtime")
def test_a_credential_expires_by_the_time_of_the_cluster(start_cluster, tmp_path):
    private = start_cluster()
    node = private.nodes[2]
    url = node.get_repository_url(private.create_repository())
    (tmp_path / "offset").write_text("+365d")
    node.kill()
    node.start(env=make_clock_environment(tmp_path / "offset"))
    run_command(["openssl", "genpkey", "-algorithm", "ed25519", "-out", tmp_path / "key"])

    credential = request_credential(url, tmp_path / "key")

    now = int(time.time())
    assert any(encode_varint(now + seconds) in credential for seconds in range(240, 303))


def test_a_host_serves_only_the_holder_of_a_credential(cluster, origin, add_host, tmp_path):
    origin.commit(make_files(0))
    host = add_host("host")
    host.clone()
    piece = host.list_pieces()[0]
    store_name, _, piece_id = piece.name.split("-")
    [address] = host.get_daemon_status()["peer_addresses"]
    for name in ("own", "other"):
        subprocess.run(
            f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout {name} -out {name}.pem",
            shell=True,
            cwd=tmp_path,
            capture_output=True,
            check=True,
        )

    def request_piece(key_name, credential):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if key_name:
            context.load_cert_chain(tmp_path / f"{key_name}.pem", tmp_path / key_name)
        return send_request(
            "GET",
            f"https://{address}/weir/v1/pieces/{store_name}?ids={piece_id}&wait_ms=0",
            headers={"Weir-Host-Credential": base64.b64encode(credential).decode()},
            tls_context=context,
        )

    credential = request_credential(origin.url, tmp_path / "own")
    foreign = request_credential(cluster.get_url(cluster.create_repository()), tmp_path / "own")
    frame = struct.pack(">BI", 0, piece.stat().st_size)
    assert request_piece("own", credential).body == frame + piece.read_bytes()
    for arguments in [("own", b""), ("own", foreign), ("other", credential), (None, credential)]:
        assert request_piece(*arguments).status == 403, arguments

    piece.unlink()
    assert request_piece("own", credential).body == struct.pack(">BI", 0, 0), "it is absent"


@needs_release
def test_a_host_of_the_previous_release_still_syncs(origin, add_host):
    origin.commit(make_files(0))
    with use_release():
        host = add_host("host")
        host.clone()
        origin.commit(make_files(1))
        host.sync()
        host.run_weir("daemon", "stop")
    origin.check_workspace(host.workspace, "main")
