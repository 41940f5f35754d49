"""States in which the editing commands could land, restore or report the wrong version."""

import shutil

import pytest
from support.editing import (
    FILES,
    TREE,
    get_error,
    install_hook,
    list_last_changes,
    list_locks,
    read,
    read_copies,
    read_server,
    save,
)
from support.fault_points import record_calls, try_fault_points
from support.programs import inject_faults
from support.users import HERO
from support.workspaces import SPARSE_INDEX_ENVIRONMENT, Workspace, make_executable, make_link

THEME = "audio/theme.wav"


@pytest.fixture
def workspace(origin):
    origin.commit(FILES)
    return origin.clone()


@pytest.fixture(params=["full-index", "sparse-index", "virtual"])
def art_workspace(request, origin):
    origin.commit(FILES)
    if request.param == "virtual":
        request.getfixturevalue("daemon")
        return origin.clone("--profile", "art", "--virtual")
    env = SPARSE_INDEX_ENVIRONMENT if request.param == "sparse-index" else None
    return origin.clone("--profile", "art", env=env)


def count_server_commits(origin):
    return int(read_server(origin, "rev-list", "--count", "main"))


def test_staged_change_outside_the_profile_is_no_deletion(origin, art_workspace):
    workspace = art_workspace
    origin.commit({THEME: "v2", HERO: "v2"}, "topic", workspace.resolve_revision())
    workspace.run("fetch", "-q", "origin", "topic")
    workspace.run("merge", "--squash", "FETCH_HEAD")
    for arguments in (["submit", "-m", "Text"], ["revert", "."]):
        assert "profile add -d audio" in get_error(workspace, 3, *arguments)
    assert count_server_commits(origin) == 1
    assert workspace.get_git_status() == [f"M  {HERO}", f"M  {THEME}"]
    workspace.run_weir("profile", "add", "-d", "audio")
    workspace.run_weir("submit", "-m", "Text")
    assert list_last_changes(origin) == [f"M\t{HERO}", f"M\t{THEME}"]


@pytest.mark.parametrize("options", [(), ("--profile", "art")])
def test_lost_index_lands_no_deletion(origin, options):
    origin.commit({**FILES, "tracked.tmp": "ignored"})
    workspace = origin.clone(*options)
    (workspace.path / ".git/index").unlink()
    assert "the index is empty" in get_error(workspace, 3, "submit", "-m", "Text")
    if options:
        workspace.run("add", HERO)
        assert "outside the profile" in get_error(workspace, 3, "submit", "-m", "Text")
    assert count_server_commits(origin) == 1


def test_new_file_replaces_none_outside_the_profile(origin, art_workspace):
    workspace = art_workspace
    save(workspace, {THEME: "unrelated", "other/new": "new"})
    assert f"'{THEME}' is outside" in get_error(workspace, 3, "submit", "-m", "Text")
    workspace.run_weir("revert", THEME)
    assert read_copies(workspace) == ["unrelated"] and not (workspace.path / THEME).exists()
    assert workspace.get_git_status() == ["?? other/new"]
    workspace.run_weir("submit", "-m", "Text")
    assert list_last_changes(origin) == ["A\tother/new"]


def test_submit_removes_an_ignored_file_that_was_untracked(origin):
    origin.commit({**FILES, "tracked.tmp": "ignored"})
    workspace = origin.clone()
    workspace.run("rm", "--cached", "tracked.tmp")
    workspace.run_weir("submit", "-m", "Text")
    assert list_last_changes(origin) == ["D\ttracked.tmp"]
    assert read(workspace, "tracked.tmp") == "ignored"


def test_directory_that_replaces_a_file_is_listed_and_submitted(origin, workspace):
    save(workspace, {HERO: None, f"{HERO}/layers/1": "new"})
    assert workspace.get_json("status", "--no-totals")["new_files"] == [f"{HERO}/layers/1"]
    workspace.run_weir("submit", "-m", "Text")
    assert list_last_changes(origin) == [f"D\t{HERO}", f"A\t{HERO}/layers/1"]


def test_brackets_in_a_name_select_no_other_file(origin):
    origin.commit({**FILES, "map[1]/a.psd": "v1", "map1/a.psd": "v1", "shot1.psd": "v1"})
    workspace = origin.clone()
    assert workspace.get_json("edit", "map[1]")["locked"] == ["map[1]/a.psd"]
    workspace.run_weir("edit", "map1")
    listed = workspace.get_json("-C", "map[1]", "locks", "*.psd")["locks"]
    assert [lock["path"] for lock in listed] == ["map[1]/a.psd"]
    workspace.run_weir("-C", "map[1]", "unlock", "*.psd")
    assert list_locks(workspace) == ["map1/a.psd"]
    assert workspace.get_json("edit", "--new", "shot[1].psd")["locked"] == ["shot[1].psd"]

    save(workspace, {"map[1]/a.psd": "v2", "map1/a.psd": "v2", "shot1.psd": "v2"})
    workspace.run_weir("-C", "map[1]", "submit", "-m", "Text", "*.psd")
    assert list_last_changes(origin) == ["M\tmap[1]/a.psd"]
    save(workspace, {"shot[1].psd": "new"})
    workspace.run_weir("revert", "shot[1].psd")
    get_error(workspace, 4, "revert", "shot[1].psd")
    assert read(workspace, "shot1.psd") == "v2"


@pytest.mark.parametrize("is_replayed", [False, True])
def test_revert_does_not_claim_to_discard_a_landed_commit(origin, workspace, is_replayed):
    workspace.commit_files({HERO: "landed"})
    if is_replayed:
        origin.commit({TREE: "v2"})
    workspace.run("push", "-q", "origin", "HEAD:refs/submit/main")
    result = workspace.run_weir("revert", HERO)
    assert "Discarded" not in result.stdout and "has landed" in result.stderr
    assert read(workspace, HERO) == "landed"


def kill_submit_before_push(workspace):
    install_hook(workspace, "pre-push", "kill -KILL $(ps -o ppid= $PPID) $PPID")
    assert workspace.run_weir("submit", "-m", "Text", check=False).returncode < 0
    install_hook(workspace, "pre-push", "true")


@pytest.mark.parametrize("has_landed", [False, True])
def test_refusal_takes_back_the_commit_of_a_killed_submit(origin, workspace, run_admin, has_landed):
    run_admin("rule", "set", "max-file-size", "1k")
    base = workspace.commit_files({"by-git": "1"})
    save(workspace, {"large": "x" * (1 if has_landed else 2000)})
    kill_submit_before_push(workspace)
    if has_landed:
        base = workspace.resolve_revision()
        workspace.run("push", "-q", "origin", "HEAD:refs/submit/main")
        save(workspace, {"large": "x" * 2000})
    assert "max-file-size" in get_error(workspace, 3, "submit", "-m", "Text")
    assert workspace.resolve_revision() == base
    save(workspace, {"large": "small"})
    workspace.run_weir("submit", "-m", "Text")
    assert read_server(origin, "show", "main:large") == "small"


def test_sync_rewrites_no_commit_below_a_pushed_one(origin, workspace):
    workspace.commit_files({HERO: "mine"})
    workspace.run("switch", "-qc", "topic")
    workspace.commit_files({TREE: "mine"})
    workspace.run("push", "-q", "origin", "topic")
    workspace.run("switch", "-q", "main")
    origin.commit({THEME: "v2"})
    assert "cannot fast-forward" in get_error(workspace, 3, "sync")


def test_revert_names_an_obstacle_and_changes_nothing(origin, workspace):
    shutil.rmtree(workspace.path / "audio")
    save(workspace, {"audio": "file", HERO: None, f"{HERO}/x.tmp": "ignored", TREE: None})
    (workspace.path / TREE / "empty").mkdir(parents=True)
    assert "'audio' is in the way" in get_error(workspace, 3, "revert", THEME)
    assert f"'{HERO}/x.tmp' is in the way" in get_error(workspace, 3, "revert", HERO)
    workspace.run_weir("revert", TREE)
    assert read(workspace, TREE) == "v1"
    workspace.run_weir("submit", "-m", "Text", "audio")
    assert list_last_changes(origin) == ["A\taudio", f"D\t{THEME}"]


def test_copy_of_a_committed_version_has_its_type(origin):
    origin.commit({"link": make_link("old"), "run": make_executable("old")})
    workspace = origin.clone()
    (workspace.path / "link").unlink()
    (workspace.path / "link").symlink_to("new")
    (workspace.path / "run").write_text("new")
    workspace.run("commit", "-qam", "Change")
    tree = workspace.resolve_revision("HEAD^{tree}")
    save(workspace, {"link": None, "run": None})
    workspace.run_weir("revert", ".")
    workspace.run_weir("revert", "--restore", ".")
    workspace.run("add", "--all")
    assert workspace.get_output("write-tree") == tree


@pytest.mark.parametrize("fault", ["WEIR_KILL_AT", "WEIR_DISK_FULL_AT"])
@pytest.mark.parametrize("option", ["--keep-locks", "--restore"])
def test_latest_version_is_restored_after_an_interruption(origin, workspace, option, fault):
    workspace.commit_files({HERO: "committed"})
    save(workspace, {HERO: "working"})
    if option == "--restore":
        workspace.run_weir("revert", HERO)

    def check(directory, point):
        copy = Workspace(origin.git, directory)
        for arguments in ([option], ["--restore"]):
            copy.run_weir("revert", *arguments, HERO)
        assert read(copy, HERO) == "working" and "v1" not in read_copies(copy), point
        assert copy.get_git_status() == [f" M {HERO}"], point

    try_fault_points(workspace.path, ["revert", option, HERO], fault, check)


def test_killed_revert_in_a_mount_leaves_no_file_to_submit(origin, daemon):
    origin.commit(FILES)
    workspace = origin.clone("--virtual")
    arguments = ["revert", "--keep-locks", HERO]
    save(workspace, {HERO: "first"})
    workspace.run_weir(*arguments)
    save(workspace, {HERO: "second"})
    call_count = len(record_calls(arguments, workspace.path))
    for point in range(0, call_count, 2):
        save(workspace, {HERO: f"work {point}"})
        workspace.run_weir(*arguments, env=inject_faults(WEIR_KILL_AT=point), check=False)
        workspace.run_weir(*arguments)
        assert workspace.get_git_status() == [], point
        assert read_copies(workspace)[-1] == f"work {point}"


@pytest.mark.parametrize("change", ["moved", "added", "removed", "replaced-file"])
def test_submit_refuses_a_staged_submodule_by_name(origin, library, change):
    base = origin.commit({"file": "1", "other": "1"})
    workspace = origin.clone()
    path = {"added": "new lib", "replaced-file": "other"}.get(change, "lib")
    if change == "removed":
        workspace.run("rm", "-q", path)
    else:
        if change == "replaced-file":
            (workspace.path / path).unlink()
        (workspace.path / path).mkdir(exist_ok=True)
        workspace.run("update-index", "--add", "--cacheinfo", f"160000,{base},{path}")
    (workspace.path / "file").write_text("2")
    status = workspace.get_git_status()

    for paths in [[], [path, "file"]]:
        result = workspace.run_weir("submit", "-m", "Edit", *paths, check=False)
        assert result.returncode == 3 and f"submodules:\n  {path}\n" in result.stderr
        assert workspace.resolve_revision() == base and workspace.get_git_status() == status
    workspace.run_weir("submit", "-m", "Edit", "file")
    assert workspace.get_output("diff", "--name-only", base, "origin/main") == "file"
    assert workspace.get_git_status() == [line for line in status if line != " M file"]
