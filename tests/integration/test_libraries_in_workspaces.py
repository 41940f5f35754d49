"""Git libraries, which cannot fetch lazily, read and commit in a whole-tree workspace.

Each function returns HEAD's content of `path` and the changed paths, then commits the file "new".
"""

import pytest
from support.programs import PROJECT_ROOT, run_command
from support.workspaces import SPARSE_INDEX_ENVIRONMENT, make_executable, make_link

PREFIX = PROJECT_ROOT / "build" / "git-clients"

pytestmark = pytest.mark.skipif(not PREFIX.exists(), reason="run scripts/install-git-clients")

LIBGIT2_SCRIPT = """
import sys, pygit2
repository = pygit2.Repository(".")
print(repository.revparse_single("HEAD:" + sys.argv[1]).data.decode(), *repository.status(), sep="")
repository.index.add("new")
repository.index.write()
author = pygit2.Signature("T", "t@example.com")
tree = repository.index.write_tree()
repository.create_commit("HEAD", author, author, "Add", tree, [repository.head.target])
"""


def use_libgit2(directory, path):
    return run_command([PREFIX / "bin/python", "-c", LIBGIT2_SCRIPT, path], cwd=directory).stdout


def run_jgit(directory, *arguments):
    environment = {"JAVA_HOME": str(PREFIX / "lib/jvm"), "XDG_CONFIG_HOME": f"{directory}.home"}
    return run_command([PREFIX / "bin/jgit", *arguments], cwd=directory, env=environment).stdout


def use_jgit(directory, path):
    output = run_jgit(directory, "show", f"HEAD:{path}")
    output += run_jgit(directory, "status", "--porcelain").removeprefix("?? ")
    run_jgit(directory, "add", "new")
    run_jgit(directory, "commit", "-m", "Add")
    return output


def use_go_git(directory, path):
    return run_command([PREFIX / "bin/go-git-committer", path], cwd=directory).stdout


def use_isomorphic_git(directory, path):
    script = PROJECT_ROOT / "tests/support/clients/isomorphic_git_committer.cjs"
    environment = {"NODE_PATH": str(PREFIX / "node_modules")}
    return run_command([PREFIX / "bin/node", script, path], cwd=directory, env=environment).stdout


@pytest.mark.parametrize("options", [[], ["--depth", "1"]], ids=["full", "shallow"])
@pytest.mark.parametrize("use_library", [use_libgit2, use_jgit, use_go_git, use_isomorphic_git])
def test_a_library_reads_and_commits(origin, use_library, options):
    def commit_version(version):
        files = {f"src/{index % 7}/{index}": f"{index}\n" * 300 + version for index in range(200)}
        return origin.commit(files)

    origin.commit({"tool": make_executable("#!/bin/sh\n"), "link": make_link("tool")})
    commit_version("first\n")
    workspace = origin.clone(*options)
    # The sync receives deltas, and the fetch moves loose refs into packed-refs.
    parent = commit_version("second\n")
    workspace.run_weir("sync")
    origin.push("main:refs/heads/topic", "main:refs/tags/v1")
    workspace.run_weir("fetch")
    (workspace.path / "new").write_text("new\n")

    assert use_library(workspace.path, "src/1/8") == "8\n" * 300 + "second\nnew\n"
    assert workspace.get_output("diff", "--name-status", parent, "HEAD") == "A\tnew"
    assert workspace.get_git_status() == []
    workspace.run_weir("push")
    workspace.run_weir("sync", parent)
    origin.check_workspace(workspace, parent)
    workspace.check_integrity()


def test_jgit_refuses_a_workspace_only_while_it_has_a_profile(origin):
    base = origin.commit({"in/file": "1", "out/file": "2"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"))
    (workspace.path / "in/file").write_text("3")
    with pytest.raises(AssertionError, match="JGit would commit the deletion"):
        run_jgit(workspace.path, "commit", "-a", "-m", "Edit")
    # An earlier release has set only the key for libgit2.
    workspace.run("config", "--unset", "core.trustFolderStat")
    workspace.run_weir("status")
    assert workspace.get_output("config", "core.trustFolderStat").startswith("JGit")
    workspace.run_weir("sync", "--full")
    run_jgit(workspace.path, "commit", "-a", "-m", "Edit")
    assert workspace.get_output("diff", "--name-status", base, "HEAD") == "M\tin/file"


def check_isomorphic_git_refuses(directory):
    (directory / "new").write_text("new\n")
    with pytest.raises(AssertionError, match="Unsupported dircache version: 4"):
        use_isomorphic_git(directory, "in/file")


@pytest.mark.parametrize("kind", ["full-index", "sparse-index"])
def test_isomorphic_git_refuses_a_clone_with_a_profile(origin, kind):
    origin.commit({"in/file": "1", "out/file": "2"})
    env = SPARSE_INDEX_ENVIRONMENT if kind == "sparse-index" else None
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"), env=env)
    workspace.commit_files({"in/file": "3"})
    head = origin.commit({"out/file": "4"})
    workspace.run_weir("sync", "--force", "main")
    check_isomorphic_git_refuses(workspace.path)
    assert workspace.resolve_revision() == head and workspace.get_git_status() == ["?? new"]


@pytest.mark.parametrize("options", [["--agent"], ["--agent", "--no-sparse-index"]], ids=" ".join)
def test_isomorphic_git_refuses_an_agent_with_a_profile(origin, options):
    origin.commit({"in/file": "1", "out/file": "2"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"), *options)
    workspace.run("cat-file", "-p", "HEAD:in/file")  # The library cannot fetch.
    check_isomorphic_git_refuses(workspace.path)


def test_isomorphic_git_refuses_a_workspace_that_got_its_profile_later(origin):
    origin.commit({"in/file": "1", "out/file": "2"})
    workspace = origin.clone()
    workspace.run_weir("sync", "--sparse-file", origin.write_sparse_file("in"))
    check_isomorphic_git_refuses(workspace.path)
    assert workspace.get_output("config", "index.version") == "4"


def test_a_sync_converts_the_index_of_an_earlier_release(origin):
    origin.commit({"in/file": "1", "out/file": "2"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"))
    for key in ("index.version", "core.trustFolderStat"):
        workspace.run("config", "--unset", key)
    workspace.run("update-index", "--index-version", "3")
    origin.commit({"out/file": "3"})
    workspace.run_weir("sync")
    check_isomorphic_git_refuses(workspace.path)
    assert workspace.get_output("config", "index.version") == "4"
