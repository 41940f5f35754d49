"""What a backup reads again, and its groups, sites, users and tokens."""

import json
import tomllib

from support import run_weir
from support.damage import flip_bit
from support.packs import push_change
from support.secure_cluster import SecureCluster


def create_backup(node, directory, *arguments):
    command = ["admin", "--url", node.url, "--json", "backup", "create", directory]
    return json.loads(run_weir(*command, *arguments).stdout)


def count_bytes(directory):
    return sum(path.stat().st_size for path in (directory / "files").iterdir())


def start_source(start_cluster):
    """Returns the only node of a cluster whose backup has 16 files or more."""
    cluster = start_cluster(voters=1)
    for index in range(8):
        push_change(cluster.get_url(cluster.create_repository()), "refs/heads/main", b"%d" % index)
    return cluster.nodes[0]


def damage_silently(path, directory):
    """Flips a bit, and leaves no sign of that in the record of the file's times."""
    flip_bit(path, path.stat().st_size // 2)
    record_path, status = directory / "checked-files.json", path.stat()
    record = json.loads(record_path.read_text())
    times = ("%d.%d" % divmod(time, 10**9) for time in (status.st_mtime_ns, status.st_ctime_ns))
    record[path.name][1] = " ".join([str(status.st_size), *times])
    record_path.write_text(json.dumps(record))


def test_a_run_reads_a_rotating_part_that_reaches_every_file(start_cluster, tmp_path):
    node, directory = start_source(start_cluster), tmp_path / "backup"
    create_backup(node, directory)
    paths = list((directory / "files").iterdir())
    contents = [path.read_bytes() for path in paths]
    for path in paths:
        damage_silently(path, directory)

    assert create_backup(node, directory)["copied_bytes"] < count_bytes(directory) / 4
    for _ in range(30):
        assert create_backup(node, directory)["checked_bytes"] < count_bytes(directory) / 4

    assert [path.read_bytes() for path in paths] == contents


def test_keep_checks_what_stays_before_it_removes_a_snapshot(start_cluster, tmp_path):
    node, directory = start_source(start_cluster), tmp_path / "backup"
    create_backup(node, directory, "--keep", "2")
    for path in (directory / "files").iterdir():
        damage_silently(path, directory)
    create_backup(node, directory, "--keep", "2")

    create_backup(node, directory, "--keep", "2")

    assert not (directory / "snapshots/1.json").exists()
    run_weir("admin", "backup", "verify", directory, "--snapshot", "3")


def test_the_run_after_a_failed_verification_repairs_the_files(start_cluster, tmp_path):
    node, directory = start_source(start_cluster), tmp_path / "backup"
    create_backup(node, directory)
    for path in (directory / "files").iterdir():
        damage_silently(path, directory)
    assert run_weir("admin", "backup", "verify", directory, check=False).returncode != 0

    create_backup(node, directory)

    run_weir("admin", "backup", "verify", directory, "--snapshot", "2")


def test_a_restore_adds_groups_sites_and_users_and_tokens_only_on_request(start_cluster, tmp_path):
    source, target = (
        SecureCluster(start_cluster(voters=1, has_authentication=True)) for _ in range(2)
    )
    source.run_admin("group", "create", "artists", "ada", "bob", "oidc:art", "--read", "game")
    source.run_admin("site", "add", "farm", "--network", "10.1.0.0/16", "--peers")
    source.run_admin("user", "disable", "bob")
    token, node = source.create_token(), target.cluster.nodes[0]
    source.run_admin("backup", "create", tmp_path / "backup")

    target.run_admin("backup", "restore", tmp_path / "backup")

    for kind in ("group", "site", "user"):
        assert target.run_admin(kind, "list").stdout == source.run_admin(kind, "list").stdout
    assert target.get_status(node, token) == 401
    target.run_admin("backup", "restore", tmp_path / "backup", "--records-only", "--tokens")
    assert target.get_status(node, token) == 200
    assert target.get_status(node, token, path="/other.git/info/refs") in (403, 404)


def test_a_restore_prints_the_sign_in_settings_without_the_proxy(start_cluster, tmp_path):
    expected = {"issuer": "https://127.0.0.1:1", "client_id": "weir"}
    values = expected | {"proxy": "http://ada:password@127.0.0.1:1"}
    settings = [f"sign_in.{key}={value}" for key, value in values.items()]
    source = SecureCluster(start_cluster(voters=1, has_authentication=True, settings=settings))
    target = SecureCluster(start_cluster(voters=1, has_authentication=True))
    source.run_admin("backup", "create", tmp_path / "backup")

    output = target.run_admin("backup", "restore", tmp_path / "backup").stdout

    assert tomllib.loads(output[output.index("[sign_in]"):]) == {"sign_in": expected}
