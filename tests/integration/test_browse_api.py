"""The JSON pages of trees, commits and changes, against Git's own answers."""

import json
import random
import re

import pytest
from support.browsing import BrowsedProject
from support.workspaces import make_executable, make_link, make_submodule


@pytest.fixture
def project(git, cluster, tmp_path):
    return BrowsedProject(git, cluster, tmp_path)


def read_all_pages(project, path, limit, query=""):
    items, cursor = [], ""
    while cursor is not None:
        response = project.get(f"browse/v1/{path}?limit={limit}&cursor={cursor}{query}", 1)
        assert response.status == 200, response.text
        page = response.parse_json()
        assert len(page["items"]) == limit or page["next_cursor"] is None
        items += page["items"]
        cursor = page["next_cursor"]
    return items


def make_random_files(generator):
    """Names that sort differently as files and as directories."""
    names = ["a", "a-", "a.b", "a0", "b"]
    files = {}
    for _ in range(40):
        path = "/".join(generator.choices(names, k=generator.randint(1, 3)))
        if not any(f"{a}/".startswith(f"{b}/") for p in files for a, b in ((p, path), (path, p))):
            files[path] = str(generator.randrange(3))
    return files


@pytest.mark.parametrize("limit", [1, 3, 1000])
def test_pages_of_changes_and_trees_equal_the_listings_of_git(project, limit):
    generator = random.Random(limit)
    source = project.origin.source
    files, commits = {}, []
    for _ in range(4):
        old_files, files = files, make_random_files(generator)
        files |= {"link": make_link("a"), "module": make_submodule("1" * 40)}
        files["run"] = make_executable("run")
        removals = dict.fromkeys(old_files.keys() - files.keys())
        commits.append(project.origin.commit(removals | files))

    def check_changes(commit, git_arguments, query=""):
        lines = source.get_output("diff-tree", "-r", "--no-commit-id", *git_arguments).splitlines()
        absent = {"mode": "000000", "id": "0" * 40}
        actual = []
        for item in read_all_pages(project, f"changes/{commit}", limit, query):
            old, new = item["old"] or absent, item["new"] or absent
            actual.append(f":{old['mode']} {new['mode']} {old['id']} {new['id']} {item['path']}")
        assert actual == [re.sub(r" \w\t", " ", line) for line in lines] != []

    for commit in commits:
        check_changes(commit, ["--root", commit])
    check_changes(commits[0], ["main", commits[0]], "&base=main")

    directory = next(path for path in sorted(files) if "/" in path).partition("/")[0]
    for path in ("", directory):
        rows = map(str.split, source.get_output("ls-tree", "-l", f"main:{path}").splitlines())
        entries = read_all_pages(project, f"tree/main/{path}", limit)
        assert [[e["mode"], e["id"], str(e["size"] or "-"), e["name"]] for e in entries] == [
            [mode, *rest] for mode, _, *rest in rows
        ]
    types = {entry["name"]: entry["type"] for entry in read_all_pages(project, "tree/main", limit)}
    names = (directory, "link", "module", "run")
    assert [types[name] for name in names] == ["directory", "link", "submodule", "file"]


def test_commits_follow_first_parents(project):
    source = project.origin.source
    commits = [project.origin.commit({"file": str(index)}) for index in range(3)]
    side = project.origin.commit({"side": "1"}, "side", parent=commits[0])
    arguments = ["-m", "Merge \u00e4\n\nBody", "-p", commits[-1], "-p", side, "main^{tree}"]
    merge = source.get_output("commit-tree", *arguments)
    source.run("tag", "-m", "Tag", "v1", merge)
    source.run("push", "-q", project.origin.url, "v1")
    items = read_all_pages(project, "commits/v1", 3)
    assert [item["id"] for item in items] == [merge, *reversed(commits)]
    assert items[0]["parents"] == [commits[-1], side]
    assert items[0]["message"] == "Merge \u00e4\n\nBody\n"
    unix_time = int(source.get_output("log", "-1", "--format=%at", merge))
    author = {"name": "Test Author", "email": "author@example.com", "unix_time": unix_time}
    assert items[0]["author"] == author


@pytest.mark.parametrize(
    ("encoding", "expected_text"), [("ISO-8859-1", "J\u00fcrgen"), ("unknown", "J\ufffdrgen")]
)
def test_commit_is_converted_from_its_encoding(project, encoding, expected_text):
    person = b"committer J\xfcrgen <j@example.com> 1 +0000"
    stream = b"commit refs/heads/main\n%s\nencoding %s\n" % (person, encoding.encode())
    stream += b"data 6\nJ\xfcrgen\nM 644 inline file\ndata 1\nx\n"
    project.origin.source.run("fast-import", "--quiet", stdin=stream)
    project.origin.push("main")
    (commit,) = read_all_pages(project, "commits/main", 1)
    (blamed,) = project.get("browse/v1/blame/main/file").parse_json()["commits"].values()
    texts = [item[role]["name"] for item in (commit, blamed) for role in ("author", "committer")]
    assert {*texts, commit["message"], blamed["summary"]} == {expected_text}


def test_only_a_name_that_is_not_utf8_has_an_encoded_field(project):
    project.origin.commit({"d/\u00e9": "1", "d/\udce9 %": "2"})
    items = read_all_pages(project, "files/main", 9, "&query=d/")
    assert [(item["path"], item.get("encoded_path")) for item in items] == [
        ("d/\u00e9", None),
        ("d/\ufffd %", "d%2F%E9%20%25"),
    ]
    assert project.get(f"raw/main/{items[1]['encoded_path']}").text == "2"


def test_diff_has_the_hunks_of_git(project):
    lines = [f"{index}\n" for index in range(40)]
    common = {"binary": b"\0", "large": "line\n" * 300_000}
    project.origin.commit({"edited": "".join(lines), "removed": "gone\n", **common})
    lines[3], lines[-1] = "changed\r\n", "no newline"
    project.origin.commit({"edited": "".join(lines), "removed": None, "added": "new\nfile\n"})
    for path in ("edited", "removed", "added"):
        patch = project.origin.source.run("diff", "main^", "main", "--", path).stdout
        _, *parts = re.split(r"^@@ -(\d+),?(\d*) \+(\d+),?(\d*) @@\n", patch, flags=re.M)
        hunks = project.get(f"browse/v1/diff/main/{path}").parse_json()["hunks"]
        fields = ("old_start", "old_count", "new_start", "new_count", "text")
        assert [str(hunk[name]) for hunk in hunks for name in fields] == [p or "1" for p in parts]
    for kind in common:
        result = project.get(f"browse/v1/diff/main/{kind}").parse_json()
        assert (result["kind"], result["hunks"]) == (kind, [])


def test_bad_queries_name_their_cause(project):
    project.origin.commit({"file": "1"})
    tree = project.origin.source.resolve_revision("main^{tree}")
    refusals = {
        "tree/main?limit=1001": (400, "expected 1 to 1000"),
        "tree/main?cursor=xyz": (400, "next_cursor"),
        "commits/main?cursor=00": (400, "id"),
        "tree/main/file": (404, "is not a directory"),
        f"commits/{tree}": (404, "is not a commit"),
        "changes/main?base=absent": (404, "'absent' is not a branch"),
        "diff/main/absent": (404, "has a file 'absent'"),
    }
    for path, (status, cause) in refusals.items():
        response = project.get(f"browse/v1/{path}")
        assert response.status == status and cause in response.text, (path, response.text)


@pytest.mark.parametrize("limit", [1, 1000])
def test_search_finds_each_matching_file_once(project, limit):
    files = make_random_files(random.Random(limit)) | {"Art/A.B": "upper case"}
    # These names exceed one block of the index, and those of each subdirectory do not.
    files |= {f"wide/{index % 3}/{index:0200}": "" for index in range(400)}
    # More subdirectories than one parallel batch, and some are equal trees.
    files |= {f"many/{index}/{index % 100}.b": "" for index in range(150)}
    files["wide/1/deep/a.b"] = "in a later block"
    project.origin.commit(files | {"a.b-module": make_submodule("1" * 40)})
    for query in ("b", "a.B", "a0/a", "art/", "039", "wide/1/9", "absent"):
        directory_part, _, name_part = query.lower().rpartition("/")
        expected = [
            path
            for path in files
            if directory_part in path.lower().rpartition("/")[0]
            and name_part in path.lower().rpartition("/")[2]
        ]
        items = read_all_pages(project, "files/main", limit, f"&query={query}")
        assert sorted(item["path"] for item in items) == sorted(expected)


def test_search_of_exponentially_many_files_ends_its_page(project):
    source = project.origin.source
    project.origin.commit({f"{index:0200}": "" for index in range(100)})
    tree = source.resolve_revision("HEAD^{tree}")
    for _ in range(5):
        entries = "".join(f"040000 tree {tree}\t{index}\n" for index in range(10))
        tree = source.get_output("mktree", stdin=entries)
    commit = source.get_output("commit-tree", "-m", "Repeat", tree)
    source.run("push", "-q", project.cluster.get_url(project.name), f"{commit}:refs/heads/many")
    cursors = [""]
    for _ in range(2):
        page = project.get(f"browse/v1/files/many?query=absent&cursor={cursors[-1]}").parse_json()
        assert page["items"] == [] and page["next_cursor"] > cursors[-1]
        cursors.append(page["next_cursor"])


def test_pages_of_refs_profiles_and_locks_have_each_match_once(project):
    paths = ["art/a.psd", "art/B.psd", "b.psd"]
    project.origin.commit(dict.fromkeys([*paths, ".weir/profiles/a", ".weir/profiles/b"], "art\n"))
    refs = ["refs/heads/main", "refs/heads/team/Main", "refs/tags/main-1"]
    refspecs = [f"HEAD:{name}" for name in [*refs, "refs/heads/other", "refs/hidden/main"]]
    project.origin.source.run("push", "-q", project.cluster.get_url(project.name), *refspecs)
    for path in paths:
        body = json.dumps({"path": path}).encode()
        url = f"/{project.name}.git/info/lfs/locks"
        assert project.cluster.nodes[0].send_request("POST", url, body=body).status == 201

    def list_values(path, field, query=""):
        return [item[field] for item in read_all_pages(project, path, 1, query)]

    assert list_values("refs", "name", "&query=main") == refs
    assert list_values("profiles/main", "name") == ["a", "b"]
    assert list_values("locks", "path") == paths
    assert list_values("locks", "path", "&query=b.psd&owner=anonymous") == paths[1:]
    assert list_values("locks", "path", "&owner=anon") == []
    assert project.get("browse/v1/entry/main/b.psd").parse_json()["size"] == 4
