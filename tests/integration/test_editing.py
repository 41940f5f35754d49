"""`weir edit`, `weir submit -m`, `weir revert`, `weir undo`, and a sync beside local commits."""

import random
import time

import pytest
from support.editing import (
    FILES,
    TREE,
    get_error,
    install_hook,
    is_writable,
    list_contents,
    list_last_changes,
    list_locks,
    read,
    read_copies,
    read_server,
    save,
)
from support.fault_points import try_fault_points
from support.programs import find_program, inject_faults, is_sanitized, run_command
from support.users import HERO
from support.waiting import wait_until
from support.workspaces import SPARSE_INDEX_ENVIRONMENT, Workspace, make_executable, make_link

CLONE_KINDS = {
    "full": ([], None),
    "sparse": (["--profile", "art"], SPARSE_INDEX_ENVIRONMENT),
    "shallow": (["--depth", "1", "--filter", "tree:0", "--profile", "art"], None),
    "virtual": (["--virtual"], None),
}


@pytest.fixture
def workspace(origin):
    origin.commit(FILES)
    return origin.clone()


@pytest.fixture(params=CLONE_KINDS)
def any_workspace(request, origin):
    if request.param == "virtual":
        request.getfixturevalue("daemon")
    origin.commit(FILES)
    options, env = CLONE_KINDS[request.param]
    return origin.clone(*options, env=env)


def test_edit_updates_an_outdated_file_beside_local_work(origin, any_workspace):
    workspace = any_workspace
    workspace.commit_files({"art/mine": "committed"})
    save(workspace, {"art/draft": "uncommitted"})
    origin.commit({HERO: "v2"})
    assert workspace.get_json("edit", TREE) == {"locked": [TREE], "has_synced": False}
    assert workspace.get_json("edit", HERO) == {"locked": [HERO], "has_synced": True}
    assert read(workspace, HERO) == "v2" and is_writable(workspace, HERO)
    assert workspace.get_git_status() == ["?? art/draft"]
    assert workspace.get_output("diff", "--name-only", "origin/main", "HEAD") == "art/mine"
    origin.commit({"art/new.psd": "theirs"})
    workspace.run_weir("edit", "art/new.psd")
    assert list_locks(workspace) == [HERO, "art/new.psd", TREE]


def test_edit_refuses_what_cannot_be_edited(origin):
    origin.commit(FILES)
    workspace, other = origin.clone("--profile", "art"), origin.clone(name="other")
    assert "--new" in get_error(workspace, 4, "edit", "art/typo.psd")
    assert "cannot have * or ?" in get_error(workspace, 4, "edit", "--new", "art/*.typo")
    assert "profile add -d audio" in get_error(workspace, 2, "edit", "audio/theme.wav")
    other.run_weir("edit", HERO)
    head = workspace.resolve_revision()
    origin.commit({TREE: "v2"})
    assert "is locked by" in get_error(workspace, 3, "edit", HERO)
    save(workspace, {TREE: "unlocked edit"})
    assert f"{TREE} (local edit)" in get_error(workspace, 3, "edit", TREE)
    assert workspace.resolve_revision() == head and list_locks(workspace) == [HERO]


def test_submit_lands_every_change_and_unlocks(origin, any_workspace):
    workspace = any_workspace
    workspace.run_weir("edit", "art")
    origin.commit({"audio/theme.wav": "v2"})
    save(workspace, {HERO: "v2", TREE: None, "art/a/b/new [1].psd": "new", "art/x.tmp": "ignored"})
    status = workspace.get_json("status", "--no-totals")
    assert status["new_files"] == ["art/a/b/new [1].psd"]
    assert [lock["path"] for lock in status["locks"]] == [HERO, "art/notes.txt", TREE]
    workspace.run_weir("submit", "-m", " Repaint\r\n\r\n# Details\r\n")
    assert list_last_changes(origin) == ["A\tart/a/b/new [1].psd", f"M\t{HERO}", f"D\t{TREE}"]
    assert read_server(origin, "log", "-1", "--format=%B", "main") == "Repaint\n\n# Details"
    assert list_locks(workspace) == ["art/notes.txt"] and not is_writable(workspace, HERO)
    assert workspace.get_git_status() == []
    assert workspace.resolve_revision() == origin.source.resolve_revision("main")
    assert "Nothing to submit" in workspace.run_weir("submit", "-m", "Again").stdout


@pytest.mark.parametrize("has_hook", [False, True])
def test_submit_of_paths_makes_the_tree_that_git_makes(origin, has_hook):
    origin.commit({**FILES, "art/file": "0", "art/directory/file": "0", "art/link": make_link("x")})
    by_git, by_weir = origin.clone(name="git"), origin.clone(name="weir")
    for workspace in (by_git, by_weir):
        save(workspace, {"new": "1", "audio/theme.wav": "left out", "art/notes.txt": "two\r\n"})
        save(workspace, {"art/file": None, "art/file/child": "1", "art/directory/file": None})
        (workspace.path / "art/directory").rmdir()
        save(workspace, {"art/directory": "1", "art/link": "file", "art/line\nfeed": "1"})
        (workspace.path / "art/new-link").symlink_to("hero.psd")
        (workspace.path / TREE).chmod(0o755)
        (workspace.path / "art/large").write_bytes(random.Random(1).randbytes(9 << 20))
    if has_hook:
        install_hook(by_weir, "commit-msg", 'echo Reviewed >>"$1"')
    by_git.run("add", "art")
    by_git.run("commit", "-qm", "Change")
    by_weir.run_weir("-C", "art", "submit", "-m", "Change", ".")
    assert by_weir.resolve_revision("HEAD^{tree}") == by_git.resolve_revision("HEAD^{tree}")
    assert by_weir.get_git_status() == [" M audio/theme.wav", "?? new"]
    assert ("Reviewed" in read_server(origin, "log", "-1", "main")) == has_hook
    by_weir.check_integrity()


@pytest.mark.parametrize("has_hook", [False, True])
def test_submit_of_a_path_leaves_other_staged_files(origin, workspace, has_hook):
    save(workspace, {HERO: "v2", "staged": "1"})
    workspace.run("add", "staged")
    if has_hook:
        install_hook(workspace, "pre-commit", "exit 1")
        assert "a hook refused" in get_error(workspace, 3, "submit", "-m", "Text", HERO)
    workspace.run_weir("submit", "-m", "Text", "--no-verify", HERO)
    assert list_last_changes(origin) == [f"M\t{HERO}"]
    assert workspace.get_git_status() == ["A  staged"]


def test_submit_refuses_bad_paths_and_an_empty_message(origin, workspace):
    save(workspace, {HERO: "v2", "art/x.tmp": "ignored"})
    assert "art/typo" in get_error(workspace, 4, "submit", "-m", "Text", HERO, "art/typo")
    assert "ignores 'art/x.tmp'" in get_error(workspace, 2, "submit", "-m", "Text", "art/x.tmp")
    assert "is empty" in get_error(workspace, 2, "submit", "-m", " ")
    assert "give -m TEXT" in get_error(workspace, 3, "submit", HERO)
    for arguments in ([], ["-m", "Text", TREE]):
        message = get_error(workspace, 3, "submit", *arguments)
        assert "nothing was submitted" in message and HERO in message
    assert read_server(origin, "rev-list", "--count", "main") == "1"
    workspace.run_weir("submit", "-m", "Text", "--keep-locks", "art/*.psd")
    assert list_last_changes(origin) == [f"M\t{HERO}"]


@pytest.mark.parametrize("paths", [[], ["art"]])
def test_submit_names_a_repository_that_it_leaves_out(origin, workspace, paths):
    save(workspace, {"art/new/plain": "1", "art/new/plugin/file": "1"})
    workspace.run("init", "-q", "art/new/plugin")
    warning = workspace.run_weir("submit", "-m", "Text", *paths).stderr
    assert "a .git of its own" in warning and warning.split(":\n")[1].split() == ["art/new/plugin"]
    assert list_last_changes(origin) == ["A\tart/new/plain"]


def test_detached_head_is_refused_with_a_remedy(origin, workspace):
    workspace.run("checkout", "--detach")
    save(workspace, {HERO: "v2"})
    for arguments in (["submit", "-m", "Text"], ["undo", "HEAD"]):
        error = get_error(workspace, 2, *arguments)
        assert "HEAD follows no branch" in error and "'weir sync main'" in error
    assert workspace.get_git_status() == [f" M {HERO}"]


def test_submit_in_an_empty_repository_names_the_first_commit(origin):
    workspace = origin.clone()
    save(workspace, {HERO: "v1"})
    error = get_error(workspace, 2, "submit", "-m", "Text")
    assert "has no commits" in error and "'git commit'" in error
    assert workspace.get_git_status() == [f"?? {HERO}"]


def test_submit_beside_a_locked_new_file_is_no_success(workspace):
    workspace.run_weir("edit", "--new", "art/new.psd")
    save(workspace, {"art/new.psd": "new"})
    assert "art/new.psd" in get_error(workspace, 3, "submit")
    assert "New files:\n  art/new.psd" in workspace.run_weir("status").stdout


def test_refused_submit_leaves_plain_edits(origin, workspace, run_admin):
    run_admin("rule", "set", "max-file-size", "1k")
    head = workspace.resolve_revision()
    save(workspace, {"art/large.psd": "x" * 2000})
    assert "max-file-size" in get_error(workspace, 3, "submit", "-m", "Large")
    assert workspace.resolve_revision() == head
    save(workspace, {"art/large.psd": None, "art/small.psd": "x"})
    workspace.run_weir("submit", "-m", "Small")
    assert list_last_changes(origin) == ["A\tart/small.psd"] and workspace.get_git_status() == []


def test_submit_needs_no_git_identity(origin, workspace, tmp_path):
    workspace.run("remote", "set-url", "origin", origin.url.replace("//", "//ada:unused@"))
    save(workspace, {HERO: "v2"})
    names = [f"GIT_{role}_{key}" for role in ("AUTHOR", "COMMITTER") for key in ("NAME", "EMAIL")]
    unset_options = [f"--unset={name}" for name in names]
    command = ["env", *unset_options, find_program("weir"), "submit", "-m", "Text"]
    run_command(command, workspace.path, env={"GIT_CONFIG_GLOBAL": str(tmp_path / "config")})
    assert read_server(origin, "log", "-1", "--format=%an %ce", "main") == "ada ada"


def test_revert_keeps_every_version_and_the_other_work(origin, any_workspace):
    workspace = any_workspace
    workspace.run_weir("edit", HERO, TREE)
    workspace.commit_files({HERO: "first"})
    workspace.commit_files({HERO: "committed", TREE: "good"})
    save(workspace, {HERO: "staged"})
    workspace.run("add", HERO)
    save(workspace, {HERO: "working"})
    origin.commit({"audio/theme.wav": "v2"})
    workspace.run_weir("fetch")
    assert f"Discarded your edit: {HERO}" in workspace.run_weir("revert", HERO).stdout
    assert read(workspace, HERO) == "v1" and not is_writable(workspace, HERO)
    assert read_copies(workspace) == ["committed", "staged", "working"]
    assert list_locks(workspace) == [TREE] and workspace.get_git_status() == []
    workspace.run_weir("submit")
    assert list_last_changes(origin) == [f"M\t{TREE}"]
    assert read_server(origin, "rev-list", "--count", "main") == "3"

    workspace.run_weir("revert", "--restore", HERO)
    assert read(workspace, HERO) == "working" and is_writable(workspace, HERO)
    save(workspace, {HERO: "later"})
    workspace.run_weir("revert", "--restore", HERO, "--copy", "1")
    assert read(workspace, HERO) == "committed"
    assert read_copies(workspace) == ["committed", "staged", "working", "later"]


def test_revert_of_a_directory_restores_every_kind_of_change(origin):
    commit = origin.commit({**FILES, "art/run": make_executable("0"), "art/link": make_link("x")})
    workspace = origin.clone()
    save(workspace, {TREE: None, "art/notes.txt": "two", "art/new": "new", "art/link": "file"})
    save(workspace, {HERO: None, f"{HERO}/a/b": "child", "art/run": "1", "art/x.tmp": "ignored"})
    files = workspace.get_json("revert", "art")["reverted"]
    changes = {(file["path"], file["change"]) for file in files}
    assert {(TREE, "deletion"), ("art/new", "new file"), ("art/run", "edit")} <= changes
    assert sorted(read_copies(workspace)) == ["1", "child", "file", "new", "two"]
    (workspace.path / "art/x.tmp").unlink()
    origin.check_workspace(workspace, commit)
    assert "art/typo" in get_error(workspace, 4, "revert", "art/typo")
    assert "no such copy" in get_error(workspace, 4, "revert", "--restore", TREE)


def test_revert_refuses_a_file_that_is_being_written(workspace):
    save(workspace, {HERO: "half"})
    with open(workspace.path / HERO, "a"):
        assert "open for writing" in get_error(workspace, 3, "revert", HERO)
    assert read(workspace, HERO) == "half" and read_copies(workspace) == []


def test_sync_names_the_conflict_of_a_commit_and_changes_nothing(origin, any_workspace):
    workspace = any_workspace
    workspace.commit_files({HERO: "mine", TREE: "same", "art/mine": "mine"})
    head = workspace.resolve_revision()
    for number in range(30):
        origin.commit({HERO: f"theirs {number}", TREE: "same"})
    message = get_error(workspace, 3, "sync")
    assert HERO in message and TREE not in message and "weir revert" in message
    assert workspace.resolve_revision() == head and workspace.get_git_status() == []
    workspace.run_weir("revert", HERO)
    assert not workspace.get_json("sync")["matches_remote"]
    assert workspace.get_output("diff", "--name-only", "origin/main", "HEAD") == "art/mine"
    assert workspace.resolve_revision("HEAD^") == origin.source.resolve_revision("main")


def test_sync_does_not_copy_a_commit_that_has_landed_and_was_reverted(origin, workspace):
    workspace.commit_files({HERO: "mine"})
    origin.commit({TREE: "v2"})
    workspace.run("push", "-q", "origin", "HEAD:refs/submit/main")
    read_server(origin, "rev-parse", "main")
    reverted = origin.commit({HERO: "v1"})
    workspace.run_weir("sync")
    origin.check_workspace(workspace, reverted)


def test_sync_rewrites_no_pushed_commit(origin, workspace):
    workspace.commit_files({HERO: "mine"})
    workspace.run("push", "-q", "origin", "HEAD:topic")
    origin.commit({TREE: "v2"})
    assert "cannot fast-forward" in get_error(workspace, 3, "sync")


@pytest.mark.parametrize("has_own_commit", [False, True])
def test_sync_after_a_rewrite_never_restores_the_removed_commit(origin, has_own_commit):
    base = origin.commit(FILES)
    origin.commit({"secret": "1"}, "topic", base)
    workspace = origin.clone("--branch", "topic")
    if has_own_commit:
        workspace.commit_files({"art/mine": "mine"})
    origin.commit({"later": "1"}, "topic", base)
    for _ in range(2):
        message = get_error(workspace, 3, "sync")
        assert "was rewound or rewritten" in message and "merge" not in message
    workspace.run_weir("sync", "--drop-removed")
    expected_paths = "art/mine" if has_own_commit else ""
    assert workspace.get_output("diff", "--name-only", "origin/topic", "HEAD") == expected_paths
    assert not (workspace.path / "secret").exists()


def test_undo_lands_only_the_reversal(origin, any_workspace):
    workspace = any_workspace
    mistake = origin.commit({HERO: "bad", "audio/theme.wav": None, "audio/new": "bad"})
    origin.commit({TREE: "v2"})
    workspace.commit_files({"art/mine": "mine"})
    workspace.run_weir("undo", mistake)
    assert list_last_changes(origin) == [f"M\t{HERO}", "D\taudio/new", "A\taudio/theme.wav"]
    assert (read(workspace, HERO), read(workspace, TREE)) == ("v1", "v2")
    assert workspace.get_output("diff", "--name-only", "origin/main", "HEAD") == "art/mine"
    assert workspace.get_json("undo", mistake)["landed"] is None


def test_undo_refuses_to_override_other_work(origin, workspace):
    first, second = origin.commit({HERO: "v2"}), origin.commit({HERO: "v3"})
    assert "later commits" in get_error(workspace, 3, "undo", first)
    save(workspace, {HERO: "mine"})
    assert "unsubmitted edits" in get_error(workspace, 3, "undo", second)
    workspace.commit_files({HERO: "mine"})
    assert "is not on the server's" in get_error(workspace, 4, "undo", "HEAD")
    workspace.run_weir("revert", HERO)
    other = origin.clone(name="other")
    other.run("remote", "set-url", "origin", origin.url.replace("//", "//bob:unused@"))
    other.run_weir("edit", HERO)
    assert "locked by bob" in get_error(workspace, 3, "undo", second)
    assert read_server(origin, "rev-parse", "main") == second


@pytest.mark.parametrize("fault", ["WEIR_KILL_AT", "WEIR_DISK_FULL_AT"])
def test_interrupted_revert_loses_nothing_and_lands_no_damage(origin, workspace, fault):
    workspace.commit_files({HERO: "committed"})
    save(workspace, {HERO: "working", "art/new": "new file"})

    def check(directory, point):
        copy = Workspace(origin.git, directory)
        assert {b"working", b"new file"} <= list_contents(directory), point
        if not (directory / HERO).exists():
            assert "was interrupted" in get_error(copy, 3, "submit", "-m", "Text")
        copy.run_weir("revert", "art")
        assert {"committed", "working", "new file"} <= set(read_copies(copy)), point
        origin.check_workspace(copy, "main")

    try_fault_points(workspace.path, ["revert", "--keep-locks", "art"], fault, check)


def test_killed_submit_is_finished_by_its_repetition(origin, workspace):
    for point in range(0, 1000, 7):
        read_server(origin, "rev-parse", "main")
        origin.commit({"audio/theme.wav": str(point)})
        workspace.run_weir("edit", HERO)
        save(workspace, {HERO: f"work {point}"})
        arguments = ["submit", "-m", f"Work {point}", HERO]
        result = workspace.run_weir(*arguments, env=inject_faults(WEIR_KILL_AT=point), check=False)
        assert read(workspace, HERO) == f"work {point}"
        workspace.run_weir(*arguments)
        subjects = read_server(origin, "log", "-2", "--format=%s", "main")
        assert subjects == f"Work {point}\nChange" and list_locks(workspace) == []
        assert workspace.get_git_status() == []
        if result.returncode == 0:
            break
    assert point > 0


@pytest.mark.skipif(is_sanitized(), reason="the leak checker fails under strace")
def test_unlock_and_submit_of_one_file_examine_no_other(origin, tmp_path):
    origin.commit({HERO: "v1", **{f"actors/{number}.uasset": "1" for number in range(50)}})
    workspace = origin.clone()
    workspace.run_weir("edit", HERO, "actors")
    lock_time = time.time()
    wait_until(lambda: time.time() > lock_time + 1.1, "a second in which no file is racy")
    workspace.run("status")
    save(workspace, {HERO: "v2"})
    trace = ["strace", "-f", "-e", "trace=%%stat", "-o", tmp_path / "trace", find_program("weir")]
    for arguments in (["submit", "-m", "Text", HERO], ["edit", HERO], ["unlock", HERO]):
        run_command([*trace, *arguments], workspace.path)
        assert ".uasset" not in (tmp_path / "trace").read_text(), arguments


@pytest.mark.skipif(is_sanitized(), reason="the leak checker fails under strace")
def test_revert_reads_a_tree_as_often_for_many_files_as_for_one(origin, workspace, tmp_path):
    paths = [f"actors/{number}.uasset" for number in range(20)]
    workspace.commit_files(dict.fromkeys(paths, "1"))
    tree_file_name = workspace.resolve_revision("HEAD:actors")[2:]
    workspace.run("update-ref", "refs/remotes/origin/main", "HEAD")

    def count_tree_reads(reverted_paths):
        for path in reverted_paths:
            (workspace.path / path).unlink()
        trace = ["strace", "-f", "-e", "trace=openat", "-o", tmp_path / "trace"]
        run_command([*trace, find_program("weir"), "revert", *reverted_paths], workspace.path)
        return (tmp_path / "trace").read_text().count(tree_file_name)

    assert 0 < count_tree_reads(paths) <= count_tree_reads(paths[:1])
