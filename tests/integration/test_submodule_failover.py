"""A submodule on the workspace's cluster fails over from a node that never answers."""

from support.workspaces import Origin, make_submodule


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
