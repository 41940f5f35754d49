"""The rules of a repository, groups, and the administration of tokens and pins."""

import json
import re

import pytest
from support import run_weir
from support.secure_cluster import SecureCluster


@pytest.fixture
def repository(cluster):
    return cluster.create_repository(allows_any_path=False)


def test_push_rule_names_identities_and_groups(alice, bob, cluster, repository, run_admin):
    group = f"leads-{repository}"
    assert "does not exist" in run_admin("rule", "set", "push", "v*", "@x", check=False).stderr
    cluster.nodes[0].call_admin("POST", f"groups/{group}", {"added_members": ["alice"]})
    run_admin("rule", "set", "push", "release/*", f"@{group}", "carol")
    for ref in ("refs/heads/release/console/1", "refs/tags/release/1"):
        assert re.search(r"rule 'push refs/\w+/release/\*': bob", bob.get_push_error(f"HEAD:{ref}"))
        alice.push(f"HEAD:{ref}")
        assert "rule 'push" in bob.get_push_error(f":{ref}")
    bob.push("HEAD:topic")
    cluster.nodes[0].call_admin("PUT", f"groups/{group}", {"removed_members": ["alice"]})
    assert "rule 'push" in alice.get_push_error("HEAD:refs/heads/release/2")
    run_admin("rule", "remove", "push", "release/*")
    bob.push("HEAD:refs/heads/release/2")


def test_size_limit_covers_every_commit_and_tags_of_blobs(alice, run_admin):
    run_admin("rule", "set", "max-file-size", "1k")
    alice.clone.commit_files({"fits": "x" * 1024})
    alice.push()
    alice.clone.commit_files({"large": "x" * 1025})
    alice.clone.run("tag", "blob", "HEAD:large")
    alice.clone.commit_files({"large": None})
    alice.push("HEAD~2:refs/heads/fine", "main", check=False)
    for refspec in ("main", "HEAD:refs/shelves/alice", "blob"):
        assert "rule 'max-file-size'" in alice.get_push_error(refspec)


@pytest.mark.parametrize(
    "path",
    ["aux.c", "COM1 .txt", "a:b", "dot.", "space /x", "Art/x", "src/MAIN.c", "\udcff", "e\u0301"],
    ids=ascii,
)
def test_path_that_is_not_portable_is_refused_by_default(alice, run_admin, path):
    alice.clone.commit_files({"\u00e9": "v1", "console.c": "v1"})
    alice.push()
    alice.clone.commit_files({path: "v1"})
    alice.clone.run("tag", "v1")
    for refspec in ("main", "HEAD:refs/heads/topic", "v1"):
        assert "rule 'portable-paths'" in alice.get_push_error(refspec)
    run_admin("rule", "remove", "portable-paths")
    alice.push()


def test_imported_paths_stay_usable(git, cluster, repository, tmp_path):
    source = git.init(tmp_path / "source")
    source.run("remote", "add", "origin", cluster.get_url(repository))
    source.commit_files({"plain": "v1"})
    source.run("branch", "old")
    source.commit_files({"aux.c": "v1", "Makefile": "v1", "makefile": "v1"})
    source.run("push", "origin", "main", "old")
    source.commit_files({"aux.c": "v2", "new": "v1"})
    source.run("push", "origin", "main", "main:old", "main:topic")
    source.commit_files({"nul": "v1"})
    assert "'nul'" in source.run("push", "origin", "main", check=False).stderr
    source.run("push", "-o", "import", "origin", "main")


def test_unknown_push_option_is_reported(alice):
    alice.clone.commit_files({"new": "v1"})
    assert "did you mean 'unlock'" in alice.get_push_error("-o", "unlok", "main")
    assert "ignoring the unknown push option" in alice.push("-o", "ci.skip", "main").stderr


def test_group_grants_and_revocation_of_an_identity(start_cluster):
    secure = SecureCluster(start_cluster(voters=1, has_authentication=True))
    node = secure.cluster.nodes[0]
    member, narrow = secure.create_token(), secure.create_token("--read", "other")
    bystander = secure.create_token("--read", "game", identity="bob")
    assert secure.get_status(node, member) == 403
    secure.run_admin("group", "create", "artists", "ada", "--read", "game")
    assert [secure.get_status(node, token) for token in (member, narrow)] == [200, 403]
    assert secure.get_status(node, member, service="git-receive-pack") == 403
    secure.run_admin("group", "grant", "artists", "--write", "game")
    assert secure.get_status(node, member, service="git-receive-pack") == 200
    secure.run_admin("group", "revoke", "artists", "game")
    assert secure.get_status(node, member) == 403
    assert "2 tokens" in secure.run_admin("token", "revoke", "--identity", "ada").stdout
    statuses = [secure.get_status(node, token) for token in (member, narrow, bystander)]
    assert statuses == [401, 401, 200]


def test_administrator_removes_the_pins_of_others(alice, run_admin):
    alice.run_weir("pin", "HEAD")
    pins = json.loads(run_admin("pin", "list", "--json").stdout)["pins"]
    assert pins == [{"identity": "alice", "object": alice.clone.resolve_revision()}]
    run_admin("pin", "remove", "--identity", "alice")
    assert json.loads(run_admin("pin", "list", "--json").stdout)["pins"] == []


def test_each_admin_help_page_shows_its_own_examples():
    def check_page(words):
        text = run_weir(*words, "--help").stdout
        examples = re.findall(r"^  weir (admin .*)", text, re.MULTILINE)
        assert examples and all(line.split()[: len(words)] == words for line in examples), words
        section = text.partition("Subcommands:\n")[2].partition("\n\n")[0]
        for name in re.findall(r"^  (\S+)", section, re.MULTILINE):
            check_page([*words, name])

    check_page(["admin"])


def test_a_scope_option_takes_several_repositories(cluster):
    names = [cluster.create_repository() for _ in range(2)]
    arguments = ["--json", "group", "create", "developers", "ada", "--write", *names]
    group = json.loads(run_weir("admin", "--url", cluster.nodes[0].url, *arguments).stdout)
    assert group["members"] == ["ada"]
    assert {grant["repository"] for grant in group["grants"]} == set(names)


def test_a_list_with_commas_is_no_identity(cluster, repository, run_admin):
    group = ["admin", "--url", cluster.nodes[0].url, "group", "create", f"list-{repository}"]
    assert "not by commas" in run_weir(*group, "ada,bob", check=False).stderr
    assert "cannot be a member" in run_weir(*group, "@leads", check=False).stderr
    assert "not by commas" in run_admin("rule", "set", "push", "v*", "a,b", check=False).stderr

    run_weir("admin", "--url", cluster.nodes[0].url, "token", "create", "Lovelace, Ada")
    run_weir(*group, "Lovelace, Ada")


def test_a_group_that_a_rule_names_is_not_deleted(cluster, repository, run_admin):
    command, name = ["admin", "--url", cluster.nodes[0].url, "group"], f"named-{repository}"
    run_weir(*command, "create", name, "ada")
    run_admin("rule", "set", "push", "HEAD", f"@{name}")
    assert f"'push HEAD' of {repository}" in run_weir(*command, "delete", name, check=False).stderr

    run_admin("rule", "remove", "push", "HEAD")
    run_weir(*command, "delete", name)
