"""Protected refs, the audit log, and restoring a ref from it."""

import json

import pytest
from support import run_weir


@pytest.fixture
def run_ref(cluster, repository):
    def run(action, *arguments, **options):
        prefix = ["--json", "admin", "--url", cluster.nodes[1].url, "ref", action, repository]
        return json.loads(run_weir(*prefix, *arguments, **options).stdout)

    return run


@pytest.fixture
def source(git, cluster, repository, tmp_path):
    """A repository with two commits, pushed to main, release/1 and topic."""
    local = git.init(tmp_path / "source")
    local.run("remote", "add", "origin", cluster.get_url(repository))
    for content in "12":
        local.commit_files({"file": content})
        local.run("push", "origin", "main", "main:refs/heads/release/1", "main:refs/heads/topic")
    return local


def test_head_covers_every_branch_until_the_default_branch_is_set(
    git, cluster, repository, run_admin, tmp_path
):
    url, local = cluster.get_url(repository), git.init(tmp_path / "source")
    for content in "12":  # The steps of an import.
        local.commit_files({"file": content})
        refspecs = [f"HEAD:refs/heads/{name}" for name in ("step", "topic", "trunk")]
        assert "no default branch" in local.run("push", url, *refspecs).stderr
    rows = run_weir("admin", "--url", cluster.nodes[0].url, "repo", "list").stdout.splitlines()
    assert any(row.startswith(f"{repository} ") and "(not set)" in row for row in rows)
    for refspec in ("+HEAD~:trunk", ":trunk", ":topic"):
        assert "like every branch until" in local.run("push", url, refspec, check=False).stderr
    local.run("push", "-o", "import", url, ":step")
    run_admin("rule", "set", "push", "HEAD", "ada")
    assert "rule 'push HEAD'" in local.run("push", url, "HEAD:refs/heads/new", check=False).stderr
    run_admin("rule", "remove", "push", "HEAD")

    run_admin("repo", "set-default-branch", "trunk")
    assert "no default branch" not in local.run("push", url, ":topic").stderr
    assert "protected" in local.run("push", "--force", url, "HEAD~:trunk", check=False).stderr


def test_default_branch_is_protected_until_an_administrator_changes_that(source, run_ref):
    forced = source.run("push", "--force", "origin", "main~:main", check=False)
    assert "protected against force-pushes" in forced.stderr
    assert "protected against deletion" in source.run("push", "origin", ":main", check=False).stderr
    assert source.get_output("ls-remote", "origin", "main").startswith(source.resolve_revision())
    assert run_ref("unprotect", "HEAD") == {"patterns": []}
    source.run("push", "--force", "origin", "main~:main")


def test_pattern_protects_matching_refs_and_fails_an_atomic_push(source, run_ref):
    run_ref("protect", "release/*")
    patterns = ["HEAD", "refs/heads/release/*", "refs/tags/release/*"]
    assert run_ref("protections") == {"patterns": patterns}
    before = source.get_output("ls-remote", "origin")
    result = source.run("push", "--atomic", "origin", ":topic", ":release/1", check=False)
    assert result.returncode != 0
    assert source.get_output("ls-remote", "origin") == before
    source.run("push", "origin", ":topic")


def test_pattern_protects_tags_and_the_refs_below_it(source, run_ref):
    source.run("push", "origin", "main~:refs/tags/v1", "main:refs/heads/release/console/1")
    for pattern in ("v*", "release/*"):
        run_ref("protect", pattern)
    moved = source.run("push", "--force", "origin", "main:refs/tags/v1", check=False)
    assert "protected against being moved" in moved.stderr
    deleted = source.run("push", "origin", ":release/console/1", check=False)
    assert "protected against deletion" in deleted.stderr
    run_ref("unprotect", "v*")
    source.run("push", "--force", "origin", "main:refs/tags/v1")


@pytest.mark.parametrize("refspec", [":topic", "+main~:topic"])
def test_restore_undoes_a_deletion_or_a_force_push(source, run_ref, refspec):
    source.run("push", "origin", refspec)
    assert run_ref("restore", "topic")["new_value"] == source.resolve_revision()
    assert source.get_output("ls-remote", "origin", "topic").startswith(source.resolve_revision())
    assert len(run_ref("log", "topic")["changes"]) == 4


def test_restore_to_a_named_change_overrides_protection(source, run_ref):
    creation, update = run_ref("log", "main")["changes"]
    refused = run_ref("restore", "main", "--change", str(creation["id"]), check=False)
    assert "no earlier value" in json.dumps(refused)
    restored = run_ref("restore", "main", "--change", str(update["id"]))
    assert restored["new_value"] == source.resolve_revision("main~")


def test_pattern_that_can_match_no_ref_is_refused(cluster, repository, source):
    url = cluster.nodes[0].url
    patterns = ["release/", "/release/*", "^release/.*$", "release/* ", r"release\*", "v{1,2}"]
    for pattern in patterns:
        for arguments in (
            ["admin", "--url", url, "ref", "protect", repository, pattern],
            ["admin", "--url", url, "rule", "set", repository, "push", pattern, "ada"],
            ["watch", "--url", cluster.get_url(repository), "--from=0", "-n1", "main", pattern],
        ):
            assert run_weir(*arguments, check=False).returncode == 2, arguments


@pytest.mark.parametrize(
    "pattern, is_matched",
    [("release", True), ("release/[^a-z]", True), ("HEAD", True), ("origin/main", False)],
)
def test_pattern_that_matches_no_ref_yet_is_a_warning(
    cluster, repository, source, pattern, is_matched
):
    for arguments in (["ref", "protect", repository], ["rule", "set", repository, "push"]):
        result = run_weir("admin", "--url", cluster.nodes[0].url, *arguments, pattern)
        assert ("matches no ref" not in result.stderr) == is_matched


def test_log_takes_tags_and_patterns(source, run_ref):
    source.run("push", "origin", "main:refs/tags/v1", "main:refs/tags/topic")

    def list_changed_refs(*arguments):
        return [change["ref"] for change in run_ref("log", *arguments)["changes"]]

    assert list_changed_refs("v1") == ["refs/tags/v1"]
    assert list_changed_refs("HEAD") == ["refs/heads/main"] * 2
    assert list_changed_refs("release/*") == ["refs/heads/release/1"] * 2
    assert list_changed_refs("topic", "-n2") == ["refs/heads/topic", "refs/tags/topic"]


def test_empty_value_is_not_an_absent_option(source, run_ref):
    refs = source.get_output("ls-remote", "origin")
    error = run_ref("restore", "main", "--change", "", check=False)["error"]
    assert error["message"].startswith("--change: the value is empty")
    assert source.get_output("ls-remote", "origin") == refs
