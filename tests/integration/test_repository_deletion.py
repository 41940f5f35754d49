"""Deleting, restoring and erasing a repository."""

import contextlib
import http.client
import json
import random
from urllib.parse import urlsplit

from support import run_weir, wait_until
from support.packs import encode_packet, push_change
from support.secure_cluster import SecureCluster


def test_deleted_repository_returns_with_its_objects_and_grants(start_cluster, git, tmp_path):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    node = secure.cluster.nodes[0]
    token = secure.create_token("--admin", "game")
    url, env = secure.get_url("game", token), secure.make_environment(token)
    source = git.init(tmp_path / "source")
    commit = source.commit_files({"file": "content"})
    source.run("push", url, "main", env=env)

    secure.run_admin("repo", "delete", "game", "--yes", token=token)
    assert secure.get_status(node, token) == 403
    refusal = secure.run_admin("repo", "erase", "game", "--yes", token=token, check=False)
    assert "no admin scope on the cluster" in refusal.stderr
    listing = json.loads(secure.run_admin("repo", "list", "--json").stdout)
    [deleted] = listing["deleted_repositories"]
    assert (deleted["name"], deleted["deleted_by"]) == ("game", "ada")
    assert [repository["name"] for repository in listing["repositories"]] == ["other"]

    secure.run_admin("repo", "create", "game")
    assert "delete it first" in secure.run_admin("repo", "restore", "game", check=False).stderr
    secure.run_admin("repo", "delete", "game", "--yes")
    assert "give the id" in secure.run_admin("repo", "restore", "game", check=False).stderr
    node.restart()
    secure.run_admin("repo", "restore", "game", "--id", str(deleted["id"]))
    git.run("clone", "-q", url, tmp_path / "clone", env=env)
    assert git.open(tmp_path / "clone").resolve_revision() == commit


def test_files_of_a_deleted_repository_go_when_retention_ends(start_cluster):
    cluster = start_cluster(voters=1, retention="2s")
    node, name = cluster.nodes[0], cluster.create_repository()
    push_change(cluster.get_url(name), "refs/heads/main", b"content")
    node.call_admin("DELETE", f"repositories/{name}")
    wait_until(lambda: not node.list_segment_files(), "the removal of the files")
    assert node.call_admin("GET", "repositories")["deleted_repositories"] == []


def test_erased_files_go_after_a_restart_during_a_response(start_cluster):
    cluster = start_cluster(voters=1)
    node, name = cluster.nodes[0], cluster.create_repository()
    content = random.Random(1).randbytes(40 << 20)
    commit = push_change(cluster.get_url(name), "refs/heads/main", content)[0]
    unknown_directory = node.data_dir / "repositories" / "999999"
    unknown_directory.mkdir()
    with contextlib.closing(http.client.HTTPConnection(urlsplit(node.url).netloc)) as connection:
        request = encode_packet(f"want {commit.id}\n".encode()) + b"00000009done\n"
        connection.request("POST", f"/{name}.git/git-upload-pack", request)
        assert connection.getresponse().status == 200
        for verb in ("delete", "erase"):
            run_weir("admin", "--url", node.url, "repo", verb, name, "--yes")
        assert node.list_segment_files(), "the unread response keeps them"
        node.restart()

    directory = unknown_directory.parent
    wait_until(lambda: list(directory.iterdir()) == [unknown_directory], "only its files go")


def test_group_grant_on_a_deleted_repository_is_listed_and_revoked(start_cluster):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    secure.run_admin("group", "create", "artists", "carol", "--write", "game", "--read", "other")
    token = secure.create_token(identity="carol")
    assert secure.get_status(secure.cluster.nodes[0], token) == 200
    secure.run_admin("repo", "delete", "game", "--yes")
    secure.run_admin("repo", "create", "game")
    listing = secure.run_admin("group", "grant", "artists", "--read", "game").stdout
    assert "game:write(deleted)" in listing and "game:read" in listing

    listing = secure.run_admin("group", "revoke", "artists", "game").stdout
    assert "game" not in listing and "other:read" in listing
    secure.run_admin("repo", "delete", "game", "--yes")
    repositories = json.loads(secure.run_admin("repo", "list", "--json").stdout)
    first_id = repositories["deleted_repositories"][0]["id"]
    secure.run_admin("repo", "restore", "game", "--id", str(first_id))
    assert secure.get_status(secure.cluster.nodes[0], token) == 403
    refusal = secure.run_admin("group", "revoke", "artists", "game", check=False)
    assert "no such grant" in refusal.stderr
