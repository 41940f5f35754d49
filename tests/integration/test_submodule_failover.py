"""A submodule on the workspace's cluster fails over from a node that is down or never answers."""

import pytest
from support.programs import run_weir
from support.secure_cluster import SecureCluster
from support.workspaces import Origin, Workspace, make_submodule


def test_submodule_leaves_a_silent_node(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=3)
    (tmp_path / "library").mkdir()
    library = Origin(git, tmp_path / "library", cluster.get_url(cluster.create_repository()))
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository(), node_index=1))
    modules = f'[submodule "lib"]\npath = lib\nurl = {library.url}\n'
    origin.commit({".gitmodules": modules, "lib": make_submodule(library.commit({"file": "1"}))})
    workspace = origin.clone("--recurse-submodules")
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    cluster.nodes[0].pause()
    try:
        workspace.run_weir("sync", "--recurse-submodules")
    finally:
        cluster.nodes[0].resume()
    assert (workspace.path / "lib/file").read_text() == "2"


@pytest.mark.parametrize("url_form", ["user", "rewritten_prefix", "rewritten_url"])
def test_submodule_with_another_form_of_url_leaves_a_dead_node(
    git, start_cluster, tmp_path, url_form
):
    cluster = start_cluster(voters=3)
    (tmp_path / "library").mkdir()
    library = Origin(git, tmp_path / "library", cluster.get_url(cluster.create_repository()))
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository(), node_index=1))
    node_url, name = library.url.rsplit("/", 1)
    url, rule = {
        "user": (library.url.replace("//", "//alice@"), ""),
        "rewritten_prefix": (f"former:{name}", f'[url "{node_url}/"]\ninsteadOf = former:\n'),
        "rewritten_url": ("former:lib", f'[url "{library.url}"]\ninsteadOf = former:lib\n'),
    }[url_form]
    # The clone of a submodule shows that the system's configuration still applies.
    (tmp_path / "template").mkdir()
    (tmp_path / "template/marker").touch()
    (tmp_path / "gitconfig").write_text(f"{rule}[init]\ntemplateDir = {tmp_path / 'template'}\n")
    env = {"GIT_CONFIG_SYSTEM": str(tmp_path / "gitconfig"), "GIT_CONFIG_NOSYSTEM": "0"}
    modules = f'[submodule "lib"]\npath = lib\nurl = {url}\n'
    origin.commit({".gitmodules": modules, "lib": make_submodule(library.commit({"file": "1"}))})
    workspace = origin.clone("--recurse-submodules", env=env)
    gitlink = make_submodule(library.commit({"file": "2"}))
    modules += f'[submodule "new"]\npath = new\nurl = {url}\n'
    origin.commit({".gitmodules": modules, "lib": gitlink, "new": gitlink})
    cluster.nodes[0].kill()
    workspace.run_weir("sync", "--recurse-submodules", env=env)
    for path in (workspace.path / "lib", workspace.path / "new"):
        assert (path / "file").read_text() == "2"
        assert Workspace(git, path).get_output("config", "remote.origin.url") == url
    assert (workspace.path / ".git/modules/new/marker").exists()


def test_submodule_leaves_a_node_that_is_silent_before_the_tls_handshake(
    git, start_cluster, tmp_path
):
    secure = SecureCluster(start_cluster(voters=3, has_authentication=True))
    env = secure.make_environment(secure.admin_token)
    library = git.init(tmp_path / "library")
    commit = library.commit_files({"file": "1"})
    library.run("push", "-q", secure.get_url("other", secure.admin_token), "main", env=env)
    source = git.init(tmp_path / "source")
    url = secure.cluster.get_url("other")
    source.commit_files({".gitmodules": f'[submodule "lib"]\npath = lib\nurl = {url}\n'})
    source.run("update-index", "--add", "--cacheinfo", f"160000,{commit},lib")
    source.run("commit", "-m", "Add a submodule")
    source.run("push", "-q", secure.get_url("game", secure.admin_token), "main", env=env)
    path = tmp_path / "workspace"
    run_weir("clone", secure.cluster.get_url("game", 1), path, env=env)
    secure.cluster.nodes[0].pause()
    try:
        run_weir("-C", path, "sync", "--recurse-submodules", env=env)
    finally:
        secure.cluster.nodes[0].resume()
    assert (path / "lib/file").read_text() == "1"
