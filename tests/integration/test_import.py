"""scripts/import-repository."""

import re

from support import run_command
from support.programs import PROJECT_ROOT
from support.random_history import generate_history

SCRIPT = PROJECT_ROOT / "scripts" / "import-repository"


def test_an_interrupted_import_continues_and_ends_with_the_refs_of_the_source(
    git, cluster, repository, tmp_path
):
    history = generate_history(git.init(tmp_path / "source", bare=True), seed=2)
    source, url = history.repository, cluster.get_url(repository)
    chain = source.get_output("rev-list", "--first-parent", "--reverse", "main").split()
    assert len(chain) >= 8
    source.run("push", "-q", url, f"{chain[3]}:refs/import/progress")

    result = run_command([SCRIPT, source.path, url, "2"])

    steps = re.findall(r"(\w{40}) -> refs/import/step-", result.stderr)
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
