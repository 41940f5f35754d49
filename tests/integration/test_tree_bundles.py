"""The trees of shallow fetches and of profiles: complete, shared, and as large as the change."""

import contextlib

import pytest
from support.programs import run_weir
from support.releases import needs_release, run_release_weir, use_release
from support.workspaces import Origin, count_lazy_fetches

ENCODED_COUNT = "weir_native_trees_encoded_total"
PLAN_COUNT = "weir_native_tree_plans_total"
LOADED_BYTES = "weir_bundle_loaded_bytes_total"
AREA_COUNT = 6
MODULE_COUNT = 60
TREE_COUNT = AREA_COUNT * MODULE_COUNT * 2


def list_modules():
    return [f"a{area}/m{module}" for area in range(AREA_COUNT) for module in range(MODULE_COUNT)]


def make_edits(version, modules=None, file_count=1):
    return {
        f"{module}/src/file-{index}.cpp": f"{module} {index} {version}"
        for module in modules or list_modules()
        for index in range(file_count)
    }


@pytest.fixture
def lone_cluster(start_cluster):
    return start_cluster(voters=1)


@pytest.fixture
def wide(git, lone_cluster, tmp_path):
    """An origin with two commits of about 720 trees."""
    origin = Origin(git, tmp_path, lone_cluster.get_url(lone_cluster.create_repository()))
    profiles = {".weir/profiles/small": "a1/m1\na2/m2\n", ".weir/profiles/large": "a1\na3/m3\n"}
    origin.commit(profiles | make_edits(0, file_count=20))
    origin.commit({"README": "1"})
    return origin


def commit_after_gap(origin, files):
    """Returns a commit that is too far from the earlier ones for a shallow sync to connect them."""
    commit = origin.source.resolve_revision("main")
    stream = "".join(
        f"commit refs/heads/main\ncommitter T <t@example.com> {index + 1} +0000\ndata 0\n"
        + (f"from {commit}\n" if index == 0 else "")
        for index in range(300)
    )
    origin.source.run("fast-import", "--quiet", stdin=stream)
    return origin.commit(files)


def sync(workspace, commit, *options):
    """Returns the transfer's statistics."""
    return workspace.get_json("sync", "--force", "--clean", commit, *options)["transfer"]


def check_all_trees(workspace):
    options = ["--objects", "--filter=blob:none", "--missing=print"]
    assert "?" not in workspace.get_output("rev-list", "HEAD", *options)
    workspace.check_integrity()
    for pack in workspace.path.glob(".git/objects/pack/*.idx"):
        index = workspace.run("show-index", stdin=pack.read_bytes()).stdout
        ids = [line.split()[1] for line in index.splitlines()]
        assert len(ids) == len(set(ids))


def test_shallow_clones_and_syncs_encode_only_trees_that_no_earlier_one_had(wide, lone_cluster):
    def count_encoded(action):
        initial_count = lone_cluster.nodes[0].get_metric(ENCODED_COUNT)
        result = action()
        return result, lone_cluster.nodes[0].get_metric(ENCODED_COUNT) - initial_count

    def clone(name):
        return wide.clone("--depth", "1", "--profile", "small", name=name)

    first, count = count_encoded(lambda: clone("first"))
    assert count >= TREE_COUNT
    second, count = count_encoded(lambda: clone("second"))
    assert count == 0
    wide.commit(make_edits(1, ["a0/m0"]))
    third, count = count_encoded(lambda: clone("third"))
    assert count == 4

    target = commit_after_gap(wide, make_edits(2))
    transfer, count = count_encoded(lambda: sync(first, target))
    assert count >= TREE_COUNT and transfer["received_bytes"] < 120 * TREE_COUNT
    assert count_encoded(lambda: sync(second, target))[1] == 0
    assert count_encoded(lambda: sync(third, target))[1] == 0
    for workspace in (first, second, third):
        wide.check_workspace(workspace, target, ["a1/m1", "a2/m2"])
        check_all_trees(workspace)


@pytest.mark.parametrize(
    ("options", "padding_size", "is_compressed"),
    [(["--depth=1"], 0, False), (["--depth=1"], 200, True), ([], 0, True)],
)
def test_a_shallow_clone_stores_trees_uncompressed_unless_that_doubles_their_size(
    git, lone_cluster, tmp_path, options, padding_size, is_compressed
):
    origin = Origin(git, tmp_path, lone_cluster.get_url(lone_cluster.create_repository()))
    files = make_edits(0, file_count=20)
    origin.commit({path + "x" * padding_size: content for path, content in files.items()})
    target = origin.commit({"README": "1"})
    workspace = origin.clone(*options)

    query = "--batch-check=%(objectsize) %(objectsize:disk)"
    sizes = workspace.run("cat-file", query, stdin="HEAD:a0/m0/src").stdout
    content_bytes, stored_bytes = map(int, sizes.split())
    assert (stored_bytes < content_bytes) == is_compressed
    origin.check_workspace(workspace, target)
    check_all_trees(workspace)


@pytest.mark.parametrize("module_count", [0, 1, 150])
def test_agent_that_returns_to_a_branch_gets_only_changed_trees(wide, lone_cluster, module_count):
    fork = wide.source.resolve_revision("main")
    target = commit_after_gap(wide, make_edits(1))
    workspace = wide.clone("--depth", "1", "--profile", "small", "--revision", target)
    if module_count > 0:
        target = commit_after_gap(wide, {"README": "2"})
    # The releases are then nearer to the target in the order of the history index.
    for version in range(4):
        release = wide.commit(make_edits(f"release {version}"), f"release{version}", fork)
        sync(workspace, release)
    if module_count > 0:
        target = wide.commit(make_edits(2, list_modules()[-module_count:]))
    initial_count = lone_cluster.nodes[0].get_metric(ENCODED_COUNT)

    assert sync(workspace, target)["received_bytes"] < 4_000 + 100 * module_count
    assert lone_cluster.nodes[0].get_metric(ENCODED_COUNT) - initial_count < 10 + 2 * module_count
    wide.check_workspace(workspace, target, ["a1/m1", "a2/m2"])
    check_all_trees(workspace)


def test_equal_swapped_and_moved_directories_arrive_once(wide):
    copies = {f"copy{index}/{name}/file": "same" for index in range(3) for name in "ab"}
    wide.commit(copies | {"left/file": "1", "right/file": "2"})
    workspace = wide.clone("--depth", "1", "--profile", "small")
    check_all_trees(workspace)

    moved = make_edits(0, [module for module in list_modules() if module[:2] == "a5"], 20)
    files = make_edits(1, [module for module in list_modules() if module[:2] != "a5"])
    files |= {"a5": None} | {f"new/deep/{path}": content for path, content in moved.items()}
    files |= dict.fromkeys(copies, "changed") | {"left/file": "2", "right/file": "1"}
    target = commit_after_gap(wide, files | {"new/deep/a5/m0/added": "1"})
    assert sync(workspace, target)["received_bytes"] < 100 * TREE_COUNT
    wide.check_workspace(workspace, target, ["a1/m1", "a2/m2"])
    check_all_trees(workspace)


@pytest.mark.parametrize("options", [["--depth=1"], [], ["--depth=1", "--virtual"]], ids=" ".join)
@pytest.mark.usefixtures("daemon")
def test_a_treeless_workspace_gets_the_trees_of_its_profile_as_deltas(wide, options):
    workspace = wide.clone(*options, "--filter", "tree:0", "--profile", "large")
    directories = ["a1", "a3/m3"]
    objects = workspace.get_output("cat-file", "--batch-all-objects", "--batch-check")
    assert objects.count("tree") < 200

    target = wide.commit(make_edits(1))
    transfer = sync(workspace, target, "--profile", "large")
    assert transfer["requests"] <= 6 and transfer["received_bytes"] < 30_000
    assert count_lazy_fetches(workspace, "status")[0] == 0
    wide.check_workspace(workspace, target, directories)

    # The base lacks the added directory, and the commit also changes the profile.
    target = wide.commit(make_edits(2) | {".weir/profiles/large": "a1\na4\n"})
    sync(workspace, target)
    wide.check_workspace(workspace, target, ["a1", "a4"])
    workspace.run_weir("sync", target, "--full")
    wide.check_workspace(workspace, target)
    workspace.check_integrity()


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=" ".join)
@pytest.mark.usefixtures("daemon")
def test_a_treeless_workspace_fetches_the_trees_that_git_or_a_sync_misses(wide, options):
    workspace = wide.clone("--depth", "1", "--filter", "tree:0", "--profile", "small", *options)
    workspace.commit_files({"a1/m1/src/file-0.cpp": "local"})
    target = wide.commit(make_edits(1))
    sync(workspace, target)
    wide.check_workspace(workspace, target, ["a1/m1", "a2/m2"])

    # A staged file outside the profile is carried to the next commit.
    blob = workspace.run("hash-object", "-w", "--stdin", stdin="staged").stdout.strip()
    workspace.run("update-index", "--add", "--cacheinfo", f"100644,{blob},a4/m4/src/staged")
    workspace.run_weir("sync", wide.commit(make_edits(2)))
    assert workspace.get_output("diff", "--cached", "--name-only") == "a4/m4/src/staged"

    workspace.run("config", "--worktree", "index.sparse", "false")
    target = wide.commit(make_edits(3))
    sync(workspace, target)
    expected_paths = wide.source.get_output("ls-tree", "-r", "--name-only", target)
    assert workspace.get_output("ls-files") == expected_paths
    wide.check_workspace(workspace, target, ["a1/m1", "a2/m2"])


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=" ".join)
@pytest.mark.usefixtures("daemon")
def test_a_profile_directory_with_an_equal_copy_outside_it_is_complete(wide, options):
    target = wide.commit({f"{path}/deep/er/file": "same" for path in ["a0copy", "a1/m1/copy"]})
    workspace = wide.clone("--depth", "1", "--filter", "tree:0", "--profile", "small", *options)
    wide.check_workspace(workspace, target, ["a1/m1", "a2/m2"])


def test_git_gets_all_trees_at_once_when_it_expands_the_sparse_index(wide):
    workspace = wide.clone("--depth", "1", "--filter", "tree:0", "--profile", "small")
    fetch_count, paths = count_lazy_fetches(workspace, "ls-files")
    assert fetch_count <= 16
    assert paths.strip() == wide.source.get_output("ls-tree", "-r", "--name-only", "main")


def test_an_empty_subtree_and_a_zero_padded_mode_arrive_unchanged(wide):
    workspace = wide.clone("--depth", "1", "--profile", "small")
    parent = commit_after_gap(wide, make_edits(1))

    def write_tree(content):
        command = ["hash-object", "-w", "--literally", "-ttree", "--stdin"]
        return bytes.fromhex(wide.source.run(*command, stdin=content).stdout.strip())

    def get_id(path):
        return bytes.fromhex(wide.source.resolve_revision(f"{parent}:{path}"))

    padded = write_tree(b"040000 src\0" + get_id("a0/m0/src") + b"40000 z\0" + write_tree(b""))
    area = wide.source.get_output("ls-tree", f"{parent}:a0")
    area = wide.source.run("mktree", stdin=area.replace(get_id("a0/m0").hex(), padded.hex()))
    root = wide.source.get_output("ls-tree", parent)
    root = root.replace(get_id("a0").hex(), area.stdout.strip())
    root = wide.source.run("mktree", stdin=root).stdout.strip()
    target = wide.source.get_output("commit-tree", "-mOdd", "-p", parent, root)
    wide.push(f"{target}:refs/heads/main")

    assert sync(workspace, target)["received_bytes"] < 120 * TREE_COUNT
    assert padded.hex() in workspace.list_objects()
    assert workspace.get_output("ls-tree", "-rt", "HEAD") == wide.source.get_output(
        "ls-tree", "-rt", target
    )


def test_equal_shallow_clones_and_syncs_share_one_plan(wide, lone_cluster):
    workspaces = [wide.clone("--depth", "1", "--profile", "small", name=name) for name in "abc"]
    assert lone_cluster.nodes[0].get_metric(PLAN_COUNT) == 2  # A snapshot and an interval.

    target = commit_after_gap(wide, make_edits(1))
    sync(workspaces[0], target)
    plan_count = lone_cluster.nodes[0].get_metric(PLAN_COUNT)
    for workspace in workspaces[1:]:
        sync(workspace, target)
        wide.check_workspace(workspace, target, ["a1/m1", "a2/m2"])
        check_all_trees(workspace)
    assert lone_cluster.nodes[0].get_metric(PLAN_COUNT) == plan_count


@pytest.mark.parametrize("options", [[], ["--filter=tree:0"]], ids=" ".join)
def test_distant_bases_share_pieces_and_store_no_intermediate_tree(wide, lone_cluster, options):
    node, workspaces = lone_cluster.nodes[0], []
    for version in range(1, 4):
        wide.commit(make_edits(version, list_modules()[:: version + 1]))
        workspaces.append(wide.clone("--depth=1", "--profile=large", *options, name=f"w{version}"))
    intermediate = commit_after_gap(wide, make_edits("intermediate"))
    target = commit_after_gap(wide, make_edits("final"))

    sync(workspaces[0], target)
    built_bytes = node.get_metric(LOADED_BYTES)
    for workspace in workspaces[1:]:
        sync(workspace, target)
    assert node.get_metric(LOADED_BYTES) - built_bytes < 5_000  # One short interval.
    for workspace in workspaces:
        wide.check_workspace(workspace, target, ["a1", "a3/m3"])
        assert wide.source.resolve_revision(f"{intermediate}:a1") not in workspace.list_objects()


def test_shallow_git_shares_the_comparison_of_trees(git, wide, lone_cluster, tmp_path):
    options = ["--depth=1", "--filter=blob:none"]
    clones = [git.clone(wide.url, tmp_path / name, *options, "--no-checkout") for name in "ab"]
    target = wide.commit(make_edits(1))
    listing = ["rev-list", "--objects", "--no-object-names", "--filter=blob:none", "-1", target]
    encoded_counts = [lone_cluster.nodes[0].get_metric(ENCODED_COUNT)]
    for clone in clones:
        clone.run("fetch", *options, "origin", "main")
        encoded_counts.append(lone_cluster.nodes[0].get_metric(ENCODED_COUNT))
        assert set(wide.source.get_output(*listing).split()) <= clone.list_objects()
        clone.run("fsck")
    assert encoded_counts[0] + TREE_COUNT <= encoded_counts[1] == encoded_counts[2]


def test_a_workspace_of_the_root_files_gets_only_the_trees_beside_them(wide, tmp_path):
    (tmp_path / "selection").write_text("%root-files\n")
    options = ["--depth=1", "--filter=tree:0", "--sparse-file", tmp_path / "selection"]
    workspace = wide.clone(*options)
    sync(workspace, wide.commit(make_edits(1) | {"README": "2"}))
    assert (workspace.path / "README").read_text() == "2"
    objects = workspace.get_output("cat-file", "--batch-all-objects", "--batch-check")
    assert objects.count("tree") <= 2 * (AREA_COUNT + 2)


def test_the_trees_of_single_commits_arrive_as_edits_of_their_parents(wide):
    workspace = wide.clone("--profile=small", "--depth=1")
    fork = wide.source.resolve_revision("main")
    for version in range(20):
        wide.commit(make_edits(version % 15, list_modules()[::90]))
    side = wide.commit(make_edits("side", ["a5/m5"]), "side", fork)
    tree = wide.source.get_output("merge-tree", "--write-tree", "main", side)
    merge = wide.source.get_output("commit-tree", tree, "-p", "main", "-p", side, "-mMerge")
    wide.source.run("update-ref", "refs/heads/main", merge)
    target = wide.commit({"a5/m5/src/file-1.cpp": "last"})

    # The trees of these commits have over 150 KB.
    assert sync(workspace, target)["received_bytes"] < 20_000
    wide.check_workspace(workspace, target, ["a1/m1", "a2/m2"])
    assert workspace.get_output("rev-list", "--count", f"{fork}..HEAD") == "23"
    check_all_trees(workspace)


@needs_release
@pytest.mark.parametrize("old_side", ["client", "node"])
def test_trees_arrive_between_releases(git, start_cluster, tmp_path, old_side):
    with use_release() if old_side == "node" else contextlib.nullcontext():
        cluster = start_cluster(voters=1)
    run = run_release_weir if old_side == "client" else run_weir
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    origin.commit({".weir/profiles/small": "a1/m1\n"} | make_edits(0))
    filters = ["blob:none", "tree:0"]
    paths = [tmp_path / "all", tmp_path / "cone"]
    for path, spec in zip(paths, filters):
        run("clone", origin.url, path, "--depth=1", "--profile=small", f"--filter={spec}")
    target = commit_after_gap(origin, make_edits(1))
    for path in paths:
        run("sync", target, cwd=path)
        assert (path / "a1/m1/src/file-0.cpp").read_text() == "a1/m1 0 1"
    listing = ["cat-file", "--batch-all-objects", "--batch-check"]
    all_count, cone_count = (git.open(path).get_output(*listing).count("tree") for path in paths)
    assert all_count > 2 * TREE_COUNT and cone_count < 200
