"""scripts/import-repository."""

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

    steps = [commit for commit in chain if f"{commit} -> refs/import/progress" in result.stderr]
    assert steps == chain[5::2]
    assert git.list_remote_refs(url) == history.refs
    git.clone(url, tmp_path / "clone", "--mirror").run("fsck", "--full")
