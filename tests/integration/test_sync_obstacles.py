"""What a sync keeps of the repositories, directories and staged changes that are in its way."""

import pytest
from support.workspaces import (
    SPARSE_INDEX_ENVIRONMENT,
    Origin,
    Workspace,
    make_link,
    make_submodule,
)

pytestmark = pytest.mark.usefixtures("daemon")


@pytest.fixture(params=[(), ("--virtual",)], ids=["real", "virtual"])
def kind(request):
    return request.param


@pytest.fixture(params=[{}, SPARSE_INDEX_ENVIRONMENT], ids=["default_index", "sparse_index"])
def index_environment(request):
    return request.param


def create_nested_repository(git, path):
    path.mkdir(parents=True)
    repository = Workspace(git, path)
    repository.run("init", "-q")
    return repository.commit_files({"file": "mine"})


def list_kept_copies(workspace, commit):
    git_directory = workspace.path / workspace.get_output("rev-parse", "--absolute-git-dir")
    return list(git_directory.glob(f"weir-replaced-submodules/*/objects/*/{commit[2:]}"))


@pytest.mark.parametrize("cleans", [False, True])
def test_only_a_clean_deletes_a_nested_repository(git, origin, kind, cleans):
    origin.commit({"file": "1"})
    workspace = origin.clone(*kind)
    commits = [create_nested_repository(git, workspace.path / "staged")]
    workspace.run("add", "staged")
    workspace.run("commit", "-qm", "Add a gitlink")
    workspace.run_weir("sync", "HEAD")
    commits.append(create_nested_repository(git, workspace.path / "tools/inner/clone"))
    origin.commit({"tools": "a file"})
    workspace.run_weir("sync", "--force", *["--clean"] * cleans, "main")
    assert (workspace.path / "tools").read_text() == "a file"
    for path, commit in zip(["staged", "tools"], commits):
        is_in_place = (workspace.path / path / ".git").exists()
        assert bool(is_in_place or list_kept_copies(workspace, commit)) != cleans, path


@pytest.mark.parametrize("path", ["tools", "tools/inner/mirror.git"])
def test_a_forced_sync_keeps_a_bare_repository(git, origin, kind, tmp_path, path):
    origin.commit({"file": "1"})
    workspace = origin.clone(*kind)
    commit = create_nested_repository(git, tmp_path / "unpushed")
    workspace.run("clone", "-q", "--bare", str(tmp_path / "unpushed"), path)
    origin.commit({"tools": "a file"})
    workspace.run_weir("sync", "--force")
    assert (workspace.path / "tools").read_text() == "a file"
    assert len(list_kept_copies(workspace, commit)) == 1


def test_a_forced_sync_keeps_a_repository_beyond_path_max(git, origin, tmp_path):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    commit = create_nested_repository(git, tmp_path / "tools")
    for _ in range(22):
        (tmp_path / "parent").mkdir()
        (tmp_path / "tools").rename(tmp_path / "parent" / ("d" * 200))
        (tmp_path / "parent").rename(tmp_path / "tools")
    (tmp_path / "tools").rename(workspace.path / "tools")
    origin.commit({"tools": "a file"})
    workspace.run_weir("sync", "--force")
    assert (workspace.path / "tools").read_text() == "a file"
    assert len(list_kept_copies(workspace, commit)) == 1


def test_a_forced_sync_updates_a_submodule_outside_the_profile(origin, library, kind):
    modules = f'[submodule "lib"]\npath = external/lib\nurl = {library.url}\n'
    gitlink = make_submodule(library.source.resolve_revision("main"))
    origin.commit({".gitmodules": modules, "lib": None, "external/lib": gitlink, "code/a": "1"})
    workspace = origin.clone("--recurse-submodules", *kind)
    submodule_path = workspace.path / "external/lib"
    (submodule_path / "notes").write_text("mine")
    workspace.run_weir("sync", "--sparse-file", origin.write_sparse_file("code"))
    origin.commit({"external/lib": make_submodule(library.commit({"file": "2"}))})
    for _ in range(2):
        workspace.run_weir("sync", "--force")
        assert (submodule_path / "notes").read_text() == "mine"
        assert (submodule_path / "file").read_text() == "2"
    workspace.run_weir("sync", "--force", "--clean")
    assert not submodule_path.exists()


def test_a_forced_sync_resets_the_mode_of_a_submodules_directory(origin, library, kind):
    workspace = origin.clone("--recurse-submodules", *kind)
    expected_mode = (workspace.path / "lib").stat().st_mode
    (workspace.path / "lib").chmod(0)
    workspace.run_weir("sync", "--force")
    assert (workspace.path / "lib").stat().st_mode == expected_mode


def test_a_forced_sync_removes_a_directory_at_a_file_outside_the_profile(
    origin, kind, index_environment
):
    origin.commit({"code/a": "1", "tools/sdk": make_link("sdk-2")})
    profile = origin.write_sparse_file("code")
    workspace = origin.clone("--sparse-file", profile, *kind, env=index_environment)
    (workspace.path / "tools/sdk").mkdir(parents=True)
    (workspace.path / "tools/sdk/output.o").write_text("stale")
    workspace.run_weir("sync", "--force", "--clean")
    assert not (workspace.path / "tools/sdk").exists()
    assert workspace.get_git_status() == []


def test_a_directory_at_a_new_file_outside_the_profile_blocks_a_sync(origin, index_environment):
    origin.commit({"code/a": "1"})
    workspace = origin.clone(
        "--sparse-file", origin.write_sparse_file("code"), env=index_environment
    )
    (workspace.path / "tools/sdk/empty").mkdir(parents=True)
    (workspace.path / "tools/sdk/notes").write_text("mine")
    origin.commit({"tools/sdk": "a file"})
    result = workspace.run_weir("sync", check=False)
    assert result.returncode == 3 and "tools/sdk/notes" in result.stderr
    (workspace.path / "tools/sdk/notes").unlink()
    workspace.run_weir("sync")
    assert workspace.get_git_status() == []


def test_an_undone_sync_keeps_a_staged_change_outside_the_profile(origin, index_environment):
    origin.commit({".gitattributes": "*.psd filter=asset\n", "code/a": "1", "tools/a": "1"})
    workspace = origin.clone(
        "--sparse-file", origin.write_sparse_file("code"), env=index_environment
    )
    origin.commit({"tools/a": "2", "docs/new": "1"})
    workspace.run("fetch", "-q")
    workspace.run("read-tree", "-m", "-u", "HEAD", "origin/main")
    expected_tree = workspace.get_output("write-tree")
    assert expected_tree != workspace.resolve_revision("HEAD^{tree}")
    origin.commit({"code/hero.psd": "1"})
    workspace.run("config", "filter.asset.smudge", "false")
    workspace.run("config", "filter.asset.required", "true")
    assert "was undone" in workspace.run_weir("sync", check=False).stderr
    assert workspace.get_output("write-tree") == expected_tree


def test_a_completed_checkout_keeps_a_staged_directory_at_a_new_file(origin):
    origin.commit({".gitattributes": "*.psd filter=asset\n"})
    workspace = origin.clone()
    commit = origin.commit({"docs": "a file", "hero.psd": "1"})
    # The driver's parent is Git, whose parent is the sync.
    workspace.run("config", "filter.asset.smudge", "kill -9 $(ps -o ppid= -p $PPID)")
    assert workspace.run_weir("sync", check=False).returncode == -9
    workspace.run("config", "--unset", "filter.asset.smudge")
    (workspace.path / ".git/index.lock").unlink()
    (workspace.path / "docs").unlink()
    (workspace.path / "docs").mkdir()
    (workspace.path / "docs/index").write_text("mine")
    workspace.run("add", "docs")
    old_commit = workspace.resolve_revision()
    workspace.run_weir("status")
    assert workspace.resolve_revision() == commit
    assert workspace.resolve_revision("ORIG_HEAD") == old_commit
    assert workspace.get_output("ls-files", "docs") == "docs/index"
    workspace.run("commit", "-qm", "Mine")


def test_a_sync_follows_a_new_relative_url_of_a_submodule(git, cluster, origin, library, tmp_path):
    def format_modules(url):
        return f'[submodule "lib"]\npath = lib\nurl = ../{url.rsplit("/", 1)[1]}\n'

    origin.commit({".gitmodules": format_modules(library.url)})
    workspace = origin.clone("--recurse-submodules")
    (tmp_path / "successor").mkdir()
    successor = Origin(git, tmp_path / "successor", cluster.get_url(cluster.create_repository()))
    gitlink = make_submodule(successor.commit({"file": "successor"}))
    origin.commit({".gitmodules": format_modules(successor.url), "lib": gitlink})
    workspace.run_weir("sync", "--recurse-submodules")
    assert workspace.get_output("config", "submodule.lib.url") == successor.url
