"""`weir log` and `weir blame`, against Git's own answers."""

import json
import random
import re

import pytest
from support.browsing import BrowsedProject
from support.cluster import Cluster
from support.waiting import wait_until
from support.workspaces import make_executable, make_link, make_submodule

COMMITS_PER_INDEX_BLOCK = 1024


@pytest.fixture
def project(git, cluster, tmp_path):
    return BrowsedProject(git, cluster, tmp_path)


def read_log(workspace, *arguments):
    output = workspace.run_weir("--json", "log", *arguments).stdout
    return [json.loads(line) for line in output.splitlines()]


def list_log_ids(workspace, *arguments):
    return [item["id"] for item in read_log(workspace, *arguments)]


def list_git_ids(source, *arguments):
    return source.get_output("log", "--format=%H", "main", *arguments).split()


def list_blamed_lines(workspace, path):
    return [
        (item["commit"], item["original_start"] + offset)
        for item in workspace.get_json("blame", path)["ranges"]
        for offset in range(item["count"])
    ]


def list_git_blamed_lines(source, path):
    output = source.get_output("blame", "--porcelain", "main", "--", path)
    return [(commit, int(line)) for commit, line in re.findall(r"(?m)^(\w{40}) (\d+) ", output)]


def edit_lines(generator, lines, label):
    """Blank lines and braces make hunks ambiguous."""
    index = generator.randrange(len(lines) + 1)
    choices = ["\n", "}\n", f"  {label} {generator.random()}\n"]
    added_lines = generator.choices(choices, k=generator.randrange(4))
    end = index + generator.randrange(3)
    return lines[:index] + added_lines + lines[end:]


def change_files(generator, files, number):
    """A file is its mode, a label that no other file has in its lines, and those lines."""
    files = dict(files)
    action = generator.random()
    new_path = f"{generator.choice(['a', 'a/b', 'c', 'é ?#%'])}/f{number}"
    if action < 0.02 or len(files) < 4:
        lines = [f"line {index} of file {number} {generator.random()}\n" for index in range(60)]
        return files | {new_path: ("100644", number, lines)}
    path = generator.choice(sorted(files))
    mode, label, lines = files.pop(path)
    if action < 0.03:
        return files
    if action < 0.07:
        path = new_path
    if 0.07 <= action < 0.1:
        mode = "100755" if mode == "100644" else "100644"
    elif action >= 0.05:
        lines = edit_lines(generator, lines, label)
    return files | {path: (mode, label, lines)}


def merge_files(generator, sides):
    """Takes each file from any side, so a merge also discards and mixes changes."""
    by_label = {}
    for side in sides:
        for path, file in side.items():
            by_label.setdefault(file[1], []).append((path, file))
    merged = {}
    for versions in by_label.values():
        path, (mode, label, lines) = generator.choice(versions)
        if generator.random() < 0.2:
            lines = lines[:30] + versions[-1][1][2][30:]
        merged[path] = (mode, label, lines)
    return merged


def import_random_history(source, seed, commit_count):
    """Three branches that merge each other, with equal and skewed times. Returns all paths."""
    generator = random.Random(seed)
    tips = [(None, {})] * 3
    stream, paths = [], set()
    for number in range(1, commit_count + 1):
        index = 0 if number == commit_count else generator.randrange(len(tips))
        parents = [tips[index]]
        if generator.random() < 0.1:
            parents += [tip for tip in tips if tip is not tips[index] and generator.random() < 0.6]
        parents = [parent for parent in parents if parent[0]]
        if len(parents) > 1:
            files = merge_files(generator, [parent[1] for parent in parents])
        else:
            files = change_files(generator, parents[0][1] if parents else {}, number)
        commit_time = 1700000000 + number // 2 - generator.choice([0] * 9 + [20])
        stream.append(f"reset refs/heads/main\ncommit refs/heads/main\nmark :{number}\n")
        stream.append(f"committer T <t@example.com> {commit_time} +0000\ndata 0\n")
        for position, parent in enumerate(parents):
            stream.append(f"{'merge' if position else 'from'} :{parent[0]}\n")
        old_files = parents[0][1] if parents else {}
        stream += [f"D {path}\n" for path in old_files.keys() - files.keys()]
        for path, (mode, _, lines) in files.items():
            if old_files.get(path) != files[path]:
                text = "".join(lines)
                stream.append(f"M {mode} inline {path}\ndata {len(text)}\n{text}\n")
        tips[index] = (number, files)
        paths |= files.keys()
    source.run("fast-import", "--quiet", "--force", stdin="".join(stream).encode())
    return sorted(paths)


@pytest.mark.parametrize("seed", [1, 2])
def test_answers_equal_those_of_git_on_an_edge_with_its_index(git, tmp_path, seed):
    with Cluster(tmp_path / "cluster", voters=1, edges=1) as cluster:
        project = BrowsedProject(git, cluster, tmp_path)
        source = project.origin.source
        all_paths = import_random_history(source, seed, COMMITS_PER_INDEX_BLOCK + 200)
        project.origin.push("main")
        project.origin.url = cluster.get_url(project.name, 1)
        workspace = project.origin.clone("--depth", "1")
        data_dir = cluster.nodes[1].data_dir
        wait_until(
            lambda: any(p.stat().st_size > 20_000 for p in data_dir.glob("repo*/*/path-index")),
            "the edge has a block of its path index",
        )

        assert list_log_ids(workspace) == list_git_ids(source)
        for path in ["a", "a/b", "é ?#%", *all_paths[::4]]:
            if expected := list_git_ids(source, "--", f":(literal){path}"):
                assert list_log_ids(workspace, "--no-follow", path) == expected, path
        rename_count = 0
        files = source.get_output("ls-tree", "-rz", "--name-only", "main").split("\0")[:-1]
        for path in files[::2]:
            log = read_log(workspace, path)
            expected = list_git_ids(source, "--follow", "--", f":(literal){path}")
            assert [item["id"] for item in log] == expected, path
            assert list_blamed_lines(workspace, path) == list_git_blamed_lines(source, path), path
            rename_count += sum(item["change"] == "renamed" for item in log)
        assert rename_count > 0


def test_log_names_each_kind_of_change_and_stores_nothing(project):
    text = "".join(f"line {index}\n" for index in range(20))
    steps = [
        {"art/old": text, "src/main": "x"},
        {"art/old": make_executable(text)},
        {"art/old": None, "art/new": text + "more\n"},
        {"art/new": None},
        {"art/new": make_link("target")},
        {"art/new": make_submodule("1" * 40)},
        {"art/new": None},
    ]
    commits = [project.origin.commit(step) for step in steps]
    workspace = project.origin.clone("--depth", "1")
    objects = workspace.list_objects()

    log = read_log(workspace, "art/new")

    assert [item["id"] for item in log] == commits[::-1]
    changes = ["deleted", "modified", "added", "deleted", "renamed", "modified", "added"]
    assert [item["change"] for item in log] == changes
    assert [item["path"] for item in log] == ["art/new"] * 5 + ["art/old"] * 2
    assert list_log_ids(workspace, "-n", "2", "-r", commits[3], "art/new") == commits[3:1:-1]
    lines = workspace.run_weir("log", "art/new").stdout.splitlines()
    assert lines[4].startswith(f"{commits[2]} 2023-11-14 T ")
    assert lines[4].endswith(" Change (renamed from art/old)")
    blame = workspace.run_weir("blame", "-r", commits[2], "art/new").stdout.splitlines()
    assert [line[:12] for line in blame] == [commits[0][:12]] * 20 + [commits[2][:12]]
    assert blame[-1].endswith(" 21) more")
    assert workspace.list_objects() == objects


def test_log_follows_copies_as_git_does(project):
    lines = [f"line {index}\n" for index in range(40)]
    text, half = "".join(lines), "".join(lines[:25])
    for step in [
        {"far/away/first": text, "near/part": half, "link": make_link("target")},
        {"far/away/first": text + "more\n"},
        {"near/similar": text + "other\n", "near/link": make_link("target")},
        {"near/equal": text + "more\n", "far/away/first": "rewritten\n"},
        {"near/part": None, "moved": "".join(lines[:35])},
        {"other/equal": text + "more\n", "unrelated": "unrelated\n"},
    ]:
        project.origin.commit(step)
    workspace, source = project.origin.clone(), project.origin.source
    for path in workspace.get_output("ls-files").split():
        assert list_log_ids(workspace, path) == list_git_ids(source, "--follow", "--", path), path
        assert list_blamed_lines(workspace, path) == list_git_blamed_lines(source, path), path
    assert "(copied from far/away/first)" in workspace.run_weir("log", "near/equal").stdout
    assert "(renamed from near/part)" in workspace.run_weir("log", "moved").stdout


def test_shallow_workspace_accepts_the_ids_and_tags_that_it_shows(project):
    for content in ("old", "new"):
        project.origin.commit({"file": content})
    workspace = project.origin.clone("--depth", "1")
    workspace.run("tag", "-a", "-m", "Local", "local")
    oldest_id = workspace.run_weir("log", "-r", "local", "file").stdout.splitlines()[-1].split()[0]
    assert workspace.run_weir("cat", f"{oldest_id}:file").stdout == "old"


def test_local_commits_are_left_out_with_a_warning(project):
    commit = project.origin.commit({"file": "one\n"})
    other = project.origin.commit({"file": "two\n"}, branch="release/1", parent=commit)
    workspace = project.origin.clone("--depth", "1")
    workspace.commit_files({"file": "local\n"})

    result = workspace.run_weir("log", "file")

    assert [line[:12] for line in result.stdout.splitlines()] == [commit[:12]]
    assert "leaves out 1 local commit" in result.stderr
    assert list_log_ids(workspace, "-r", "release/1", "file") == [other, commit]


def test_tag_does_not_hide_a_branch_of_the_server_below_its_name(project):
    tagged = project.origin.commit({"1/file": "one\n", "file": "one\n"})
    other = project.origin.commit({"file": "two\n"}, branch="release/1", parent=tagged)
    workspace = project.origin.clone("--depth", "1")
    workspace.run("push", "origin", "HEAD:refs/tags/release")
    assert list_log_ids(workspace, "-r", "release/1", "file") == [other, tagged]
    assert workspace.run_weir("blame", "-r", "release/1", "file").stdout.endswith("1) two\n")


def test_log_of_an_empty_repository_names_the_cause(project):
    assert "has no commits" in project.origin.clone().run_weir("log", check=False).stderr


def test_a_page_continues_on_another_node(project):
    commits = [project.origin.commit({"file": str(index)}) for index in range(4)]
    ids, cursor = [], ""
    for node_index in (0, 0, 1, 2):
        page = project.get(f"browse/v1/history/main/file?limit=1&cursor={cursor}", node_index)
        ids += [item["id"] for item in page.parse_json()["items"]]
        cursor = page.parse_json()["next_cursor"]
    assert (ids, cursor) == (commits[::-1], None)
    for query in ("cursor=78", "follow=maybe"):
        assert project.get(f"browse/v1/history/main/file?{query}").status == 400


def test_bad_paths_are_refused_by_name_and_text_stays_text(project):
    files = {"binary": b"a\0b", "large": "x\n" * (3 << 20), "directory/file": "\x1b[2J\r\nlast"}
    project.origin.commit(files)
    workspace = project.origin.clone()
    for arguments, message in [
        (["log", "absent"], "has the path 'absent'"),
        (["log", "-r", "absent"], "'absent' is not a branch"),
        (["log", "-r", "main/directory"], "'main/directory' is not a branch"),
        (["blame", "-r", "main/directory", "file"], "'main/directory' is not a branch"),
        (["blame", "absent"], "has no path 'absent'"),
        (["blame", "directory"], "'directory' is not a file"),
        (["blame", "binary"], "is a binary file"),
        (["blame", "large"], "the limit of a blame is 4"),
    ]:
        result = workspace.run_weir(*arguments, check=False)
        assert result.returncode != 0 and re.search(message, result.stderr), result.stderr
    lines = workspace.run_weir("blame", "directory/file").stdout.splitlines()
    assert "\x1b" not in lines[0] and lines[0].endswith("[2J") and lines[1].endswith("2) last")
