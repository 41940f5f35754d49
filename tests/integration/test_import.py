"""`weir admin import` and scripts/import-repository."""

import json
import random
import re
import resource
import shutil

from support import run_command, run_weir
from support.programs import PROJECT_ROOT, make_environment
from support.random_history import generate_history
from support.secure_cluster import SecureCluster

SCRIPT = PROJECT_ROOT / "scripts" / "import-repository"


def run_import(cluster, source, name, *options, **run_options):
    arguments = ["--url", cluster.nodes[0].url, "--json", "import", *options, source.path, name]
    return run_weir("admin", *arguments, **run_options)


def test_an_interrupted_import_continues_and_ends_with_the_refs_of_the_source(
    git, cluster, repository, tmp_path
):
    history = generate_history(git.init(tmp_path / "source", bare=True), seed=2)
    source, url = history.repository, cluster.get_url(repository)
    chain = source.get_output("rev-list", "--first-parent", "--reverse", "main").split()
    assert len(chain) >= 8
    source.run("push", "-q", url, f"{chain[3]}:refs/import/progress")

    run_command([SCRIPT, source.path, url, "2"])

    changes = run_weir("admin", "--url", cluster.nodes[0].url, "--json", "ref", "log", repository)
    steps = re.findall(r"refs/import/step-(\w{40})", changes.stdout)
    assert steps
    assert not set(steps) & set(source.get_output("rev-list", chain[3]).split())
    assert git.list_remote_refs(url) == history.refs
    git.clone(url, tmp_path / "clone", "--mirror").run("fsck", "--full")


def test_steps_cover_branches_that_head_does_not_reach(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1, settings=["push.max_objects=12"])
    url = cluster.get_url(cluster.create_repository())
    source = git.init(tmp_path / "source")
    root = source.commit_files({"file": "root"})
    for index in range(12):
        source.run("switch", "-q", "-c", f"topic-{index}", root)
        source.commit_files({"file": str(index)})
    source.run("switch", "-q", "main")

    run_command([SCRIPT, source.path, url, "4"])

    assert git.list_remote_refs(url) == git.list_remote_refs(str(source.path))


def test_large_files_go_to_several_voters_and_are_not_sent_again(git, start_cluster, tmp_path):
    cluster = start_cluster(settings=["push.max_objects=60"])
    name = cluster.create_repository()
    source = git.init(tmp_path / "source")
    source.run("config", "core.compression", "0")
    source.commit_files({f"{i}.psd": random.Random(i).randbytes(4 << 20) for i in range(24)})
    for index in range(30):
        source.commit_files({"file": str(index)})

    # The large files arrive, and then the history has too many objects for one push.
    assert run_import(cluster, source, name, check=False).returncode != 0
    assert sum(node.get_metric("weir_pushes_total") > 0 for node in cluster.voters) > 1
    result = json.loads(run_import(cluster, source, name, "--commits-per-step", "10").stdout)

    assert result["changed_refs"] == 1 and result["sent_bytes"] < 1 << 20
    url = cluster.get_url(name)
    assert git.list_remote_refs(url) == git.list_remote_refs(str(source.path))
    git.clone(url, tmp_path / "clone", "--mirror").run("fsck", "--full")


def test_only_a_mirror_import_rewinds_and_deletes_refs(git, cluster, repository, tmp_path):
    source, url = git.init(tmp_path / "source"), cluster.get_url(repository)
    first = source.commit_files({"file": "first"})
    second = source.commit_files({"file": "second"})
    for name in ("refs/heads/rewound", "refs/heads/deleted"):
        source.run("update-ref", name, second)
    source.run("tag", "moved", first)
    run_import(cluster, source, repository)
    expected = git.list_remote_refs(url)
    expected["refs/heads/main"] = source.commit_files({"file": "third"})
    source.run("update-ref", "refs/heads/rewound", first)
    source.run("branch", "-m", "deleted", "deleted/child")
    source.run("tag", "-f", "moved", second)

    result = run_import(cluster, source, repository, check=False)

    assert result.returncode != 0 and "3 refs were not imported" in result.stdout + result.stderr
    assert git.list_remote_refs(url) == expected
    run_import(cluster, source, repository, "--mirror")
    assert git.list_remote_refs(url) == git.list_remote_refs(str(source.path))


def test_a_bare_mirror_is_imported_under_explicit_bare_repositories(
    git, cluster, repository, tmp_path
):
    history = generate_history(git.init(tmp_path / "source", bare=True), seed=3)
    url = cluster.get_url(repository)
    settings = {"GIT_CONFIG_PARAMETERS": "'safe.bareRepository=explicit'"}

    run_command([SCRIPT, history.repository.path, url], env=settings)

    assert git.list_remote_refs(url) == history.refs


def test_the_cpu_time_is_linear_in_the_refs(git, cluster, tmp_path):
    def get_cpu_seconds():
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    def measure_import(tag_count):
        source = git.init(tmp_path / str(tag_count), bare=True)
        commit = "commit refs/heads/main\nmark :{0}\ncommitter t <t@example.invalid> {0} +0000\n"
        commit += "data 0\nreset refs/tags/build/{0}\nfrom :{0}\n"
        stream = "".join(commit.format(index + 1) for index in range(tag_count))
        source.run("fast-import", "--quiet", stdin=stream.encode())
        name, start_seconds = cluster.create_repository(), get_cpu_seconds()
        assert json.loads(run_import(cluster, source, name).stdout)["changed_refs"] == tag_count + 1
        return get_cpu_seconds() - start_seconds

    assert measure_import(4000) < 8 * measure_import(1000)


def test_an_administrator_of_the_repository_imports_with_a_token(git, start_cluster, tmp_path):
    secure = SecureCluster(start_cluster(edges=1, has_authentication=True))
    token = secure.create_token("--admin", "game")
    source = git.init(tmp_path / "source")
    assert "Imported 0 refs" in secure.run_admin("import", source.path, "game", token=token).stdout
    source.commit_files({"aux.txt": "a name that Windows reserves", "large": "x" * (1 << 20)})

    assert "Imported 1 refs" in secure.run_admin("import", source.path, "game", token=token).stdout
    assert secure.run_admin("import", source.path, "other", token=token, check=False).returncode
    result = secure.run_admin("import", tmp_path / "absent", "game", check=False)
    assert result.returncode == 2 and "git clone --mirror" in result.stderr
    result = secure.run_admin("import", tmp_path, "game", check=False)
    assert result.returncode == 2 and "not a git repository" in result.stderr


def test_an_incomplete_source_is_refused_and_deletes_nothing(git, cluster, repository, tmp_path):
    source, url = git.init(tmp_path / "source"), cluster.get_url(repository)
    source.commit_files({"file": "first"})
    source.run("branch", "side")
    tip = source.commit_files({"file": "second"})
    (source.path / ".git/info/grafts").write_text(f"{tip}\n")
    run_import(cluster, source, repository)
    (source.path / ".git/info/grafts").unlink()
    expected = git.list_remote_refs(url)
    damaged = git.clone(source.path, tmp_path / "damaged", "--mirror")
    (damaged.path / "refs/heads/side").write_text("damaged\n")
    submitting = git.clone(source.path, tmp_path / "submitting", "--mirror")
    commit = submitting.get_output("commit-tree", "-p", tip, "-m", "Text", "side^{tree}")
    submitting.run("update-ref", "refs/submit/main", commit)

    for other_source, message in [
        (damaged, "bad ref refs/heads/side"),
        (submitting, "would be a submit"),
        (git.init(tmp_path / "empty"), "has no refs"),
        (git.clone(source.path, tmp_path / "clone"), "refs/remotes/origin/side"),
        (git.clone(f"file://{source.path}", tmp_path / "shallow", "--depth=1"), "is shallow"),
    ]:
        result = run_import(cluster, other_source, repository, "--mirror", check=False)
        assert result.returncode != 0 and message in result.stdout + result.stderr
        assert git.list_remote_refs(url) == expected


def test_a_late_push_of_a_killed_import_is_no_failure(git, cluster, repository, tmp_path):
    source, url = git.init(tmp_path / "source"), cluster.get_url(repository)
    tip, program = source.commit_files({"file": "first"}), shutil.which("git")
    push = f"{program} -C {source.path} push -q {url} main main:refs/import/step-{tip} </dev/null"
    wrapper = tmp_path / "git"
    wrapper.write_text(
        f'#!/bin/sh\ncase "$*" in *pack-objects*) env -u GIT_OBJECT_DIRECTORY {push};; esac\n'
        f'exec {program} "$@"\n'
    )
    wrapper.chmod(0o755)
    env = {"PATH": f"{tmp_path}:{make_environment()['PATH']}"}
    run_import(cluster, source, repository, "--commits-per-step", "1", env=env)
    assert git.list_remote_refs(url) == {"refs/heads/main": tip}
