"""The procedures of docs/operators/migration.md, with its own commands, under pushes and reads."""

import random
import re
import shutil

import pytest
from support import run_command, run_weir
from support.background_load import run_background_load
from support.programs import PROJECT_ROOT

pytestmark = pytest.mark.skipif(shutil.which("git-lfs") is None, reason="needs git-lfs")

VERSIONS = [b"line\r\n" + random.Random(seed).randbytes(1000) for seed in range(2)]


class Migration:
    """An old server with two versions of an LFS file, and a cluster that is entered by its edge."""

    def __init__(self, git, cluster, path):
        self.path = path
        self.url = cluster.get_url("game", -1)
        self.old_url = git.init(path / "old" / "game.git", bare=True).path.as_uri()
        self.env = {"GIT_CONFIG_GLOBAL": str(path / "config"), "WEIR_URL": cluster.edges[0].url}
        manual = (PROJECT_ROOT / "docs/operators/migration.md").read_text()
        self.scripts = re.findall(r"```sh\n(.*?)```", manual, re.DOTALL)
        author = git.init(path / "author")
        author.run("remote", "add", "origin", self.old_url)
        author.run("lfs", "install", env=self.env)
        author.run("lfs", "track", "--lockable", "*.psd", env=self.env)
        for content in VERSIONS:
            (author.path / "art.psd").unlink(missing_ok=True)
            (author.path / "art.psd").write_bytes(content)
            author.run("add", ".", env=self.env)
            author.run("commit", "-m", "Paint", env=self.env)
        author.run("push", "--set-upstream", "origin", "main", env=self.env)

    def run_script(self, script, directory="."):
        script = re.sub(r"https://old.example.com/\S+", self.old_url, script)
        script = re.sub(r"https://weir.example.com:7443/\S+", self.url, script)
        script = script.replace("scripts/", f"{PROJECT_ROOT}/scripts/")
        run_command(["bash", "-e", "-c", script], cwd=self.path / directory, env=self.env)

    def import_repository(self, mirror_script):
        clone_command, import_commands = self.scripts[0].split("\n", 1)
        self.run_script(clone_command)
        self.run_script(mirror_script, "game.git")
        self.run_script(import_commands)


@pytest.fixture
def migration(git, start_cluster, tmp_path):
    cluster = start_cluster(edges=1)
    with run_background_load(git, cluster.get_url(cluster.create_repository()), tmp_path):
        yield Migration(git, cluster, tmp_path)


def test_convert(migration, git, tmp_path):
    migration.import_repository(migration.scripts[2])
    shutil.rmtree(tmp_path / "old")
    migration.run_script(migration.scripts[3])

    clone = git.clone(migration.url, tmp_path / "clone")
    assert (clone.path / "art.psd").read_bytes() == VERSIONS[1]
    assert clone.run("show", "main~2:art.psd", binary=True).stdout == VERSIONS[0]
    assert (clone.path / ".gitattributes").read_text().split() == ["*.psd", "-text", "lockable"]


def test_keep_the_lfs_server(migration, tmp_path):
    migration.run_script(migration.scripts[4], "author")
    migration.import_repository("git config core.hooksPath /dev/null")

    run_weir("clone", migration.url, tmp_path / "workspace", env=migration.env)
    assert (tmp_path / "workspace" / "art.psd").read_bytes() == VERSIONS[1]


def test_last_step_brings_what_the_old_server_got_during_the_import(migration, git, tmp_path):
    author = git.open(tmp_path / "author")
    for branch in ("rebased", "gone"):
        author.run("push", "origin", f"main:refs/heads/{branch}", env=migration.env)
    migration.import_repository("git config core.hooksPath /dev/null")
    author.run("commit", "--allow-empty", "--amend", "-m", "During the import", env=migration.env)
    author.run("push", "origin", "+main", "+main~1:rebased", ":gone", env=migration.env)

    migration.run_script(migration.scripts[1])

    assert git.list_remote_refs(migration.url) == git.list_remote_refs(migration.old_url)
    protections = run_weir("admin", "ref", "protections", "game", env=migration.env).stdout
    assert "HEAD" in protections


LFS_ATTRIBUTES = "filter=lfs diff=lfs merge=lfs -text"
TEXT_RULE = "* text=auto eol=crlf"


@pytest.mark.parametrize(
    "root_lines, nested_line, is_committed",
    [
        ([f"*.obj {LFS_ATTRIBUTES}", TEXT_RULE], "", True),
        ([TEXT_RULE, "*.obj filter=lfs diff=lfs merge=lfs-text -text"], "", True),
        (["*.obj filter=lfs text=auto eol=crlf"], "", True),
        ([f"*.obj {LFS_ATTRIBUTES}", "small.obj !filter text", TEXT_RULE], "", True),
        ([f"*.obj {LFS_ATTRIBUTES}"], TEXT_RULE, False),
        ([f"*.obj {LFS_ATTRIBUTES} lockable", "small.obj -lockable"], "", False),
    ],
)
def test_repair_commits_only_attributes_that_keep_the_bytes(
    git, tmp_path, root_lines, nested_line, is_committed
):
    repository = git.init(tmp_path / "game")
    repository.commit_files(
        {
            ".gitattributes": "\n".join([*root_lines, "* !text !filter !merge !diff"]),
            "my art/.gitattributes": nested_line,
            "my art/mesh.obj": "line\n",
            "small.obj": "line\n",
        }
    )
    old_tip = repository.resolve_revision()
    manual = (PROJECT_ROOT / "docs/operators/migration.md").read_text()
    script = re.search(r"&& cd game\n(.*?) && weir submit\n```", manual, re.DOTALL)[1]

    result = run_command(["bash", "-e", "-c", script], cwd=repository.path, check=False)

    assert (repository.resolve_revision() != old_tip) == is_committed
    if is_committed:
        assert repository.get_output("check-attr", "text", "my art/mesh.obj").endswith("unset")
    else:
        assert ".obj" in result.stdout
