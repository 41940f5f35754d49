"""Single files and archives over HTTP, from a voter and from an edge."""

import base64
import contextlib
import io
import random
import stat
import tarfile
import urllib.request
import zipfile
from urllib.parse import quote

import pytest
from support import Cluster
from support.browsing import BrowsedProject
from support.workspaces import make_executable, make_link, make_submodule

MEBIBYTE = 1 << 20
LARGE_CONTENT = random.Random(1).randbytes(40 * MEBIBYTE)
FILES = {
    ".gitattributes": "* text=auto eol=crlf\n*.sh eol=lf\n*.c ident\nsecret/ export-ignore\n"
    "*.rc working-tree-encoding=UTF-16LE\n",
    ".weir/profiles/art": "art/maps\n%include tools\n",
    ".weir/profiles/tools": "tools\n",
    "README": "line 1\nline 2\n",
    "art/empty": "",
    "art/hero.PNG": b"\x89PNG\0",
    "art/maps/world.bin": LARGE_CONTENT,
    "art/maps/\u00fcber 100%.txt": "name\n",
    "art/sounds/" + "long-name-" * 20: b"\0\n",
    "ignored/.gitattributes": "* export-ignore\n",
    "lib": make_submodule("1" * 40),
    "secret/key": "key\n",
    "src/.gitattributes": "*.txt -text\n",
    "src/app.rc": "resource\n",
    "src/main.c": "/* $Id$ */\n",
    "src/notes.txt": "unconverted\n",
    "src/page.html": "<script>alert(1)</script>",
    "src-link": make_link("src/main.c"),
    "tools/build.sh": make_executable("#!/bin/sh\n"),
}


@pytest.fixture(scope="module")
def voter_and_edge(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("downloads"), voters=1, edges=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def project(git, voter_and_edge, tmp_path_factory):
    project = BrowsedProject(git, voter_and_edge, tmp_path_factory.mktemp("project"))
    project.origin.commit(FILES)
    return project


@pytest.fixture
def empty_project(git, voter_and_edge, tmp_path):
    return BrowsedProject(git, voter_and_edge, tmp_path)


def read_tar(content):
    """Returns the kind and content of each member, in order."""
    with tarfile.open(fileobj=io.BytesIO(content)) as archive:
        return [
            (
                (member.name, bool(member.mode & stat.S_IXUSR), archive.extractfile(member).read())
                if member.isfile()
                else (member.name, "link" if member.issym() else "directory", member.linkname)
            )
            for member in archive
        ]


def run_git_archive(project, *arguments):
    return read_tar(project.origin.source.run("archive", *arguments, binary=True).stdout)


def read_zip(content):
    members = []
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        for member in archive.infolist():
            mode, data = member.external_attr >> 16, archive.read(member)
            if member.is_dir():
                members.append((member.filename.rstrip("/"), "directory", ""))
            elif stat.S_ISLNK(mode):
                members.append((member.filename, "link", data.decode()))
            else:
                members.append((member.filename, bool(mode & stat.S_IXUSR), data))
    return members


@pytest.mark.parametrize("node_index", [0, 1])
def test_raw_returns_the_stored_bytes_and_never_as_script(project, node_index):
    expected_types = {
        "README": "text/plain; charset=utf-8",
        "art/empty": "text/plain; charset=utf-8",
        "art/hero.PNG": "image/png",
        "art/maps/world.bin": "application/octet-stream",
        "art/maps/\u00fcber 100%.txt": "text/plain; charset=utf-8",
        "src/page.html": "text/plain; charset=utf-8",
    }
    for path, content_type in expected_types.items():
        response = project.get(f"raw/main/{quote(path)}", node_index)
        content = FILES[path] if isinstance(FILES[path], bytes) else FILES[path].encode()
        assert (response.status, response.headers["Content-Type"]) == (200, content_type)
        assert response.body == content
        assert response.headers["Content-Security-Policy"].startswith("sandbox;")
        assert response.headers["X-Content-Type-Options"] == "nosniff"
        assert response.headers["Cache-Control"] == "private, no-cache"


@pytest.mark.parametrize("node_index", [0, 1])
def test_raw_serves_ranges_of_a_chunked_file(project, node_index):
    path, size = "raw/HEAD/art/maps/world.bin", len(LARGE_CONTENT)
    for first, last in [(0, 0), (5_000_001, 5_300_000), (3, size - 2), (size - 1, size - 1)]:
        response = project.get(path, node_index, Range=f"bytes={first}-{last}")
        assert response.status == 206
        assert response.headers["Content-Range"] == f"bytes {first}-{last}/{size}"
        assert response.body == LARGE_CONTENT[first:][: last - first + 1]
    response = project.get(path, node_index, Range=f"bytes={size}-")
    assert (response.status, response.headers["Content-Range"]) == (416, f"bytes */{size}")


def test_validators_follow_the_latest_push_on_an_edge(empty_project):
    project = empty_project
    first_commit = project.origin.commit({"file": "version 1"})
    tag = project.get("raw/main/file", 1).headers["ETag"]
    assert tag == f'"{project.origin.source.resolve_revision("main:file")}"'
    unchanged = project.get("raw/main/file", 1, If_None_Match=tag)
    assert (unchanged.status, unchanged.headers["ETag"]) == (304, tag)
    assert "Content-Type" not in unchanged.headers and "Content-Length" not in unchanged.headers
    assert project.get("raw/main/file", 1, If_Range=tag, Range="bytes=-1").text == "1"
    project.origin.commit({"file": "version 2"})
    assert project.get("raw/main/file", 1, If_None_Match=tag).text == "version 2"
    assert project.get("raw/main/file", 1, If_Range=tag, Range="bytes=-1").text == "version 2"
    by_id = project.get(f"raw/{first_commit}/file", 1)
    assert by_id.text == "version 1" and by_id.headers["Cache-Control"] == "private, no-cache"


def test_revision_may_contain_slashes_and_a_full_name_is_unambiguous(empty_project):
    project = empty_project
    project.origin.commit({"file": "branch"}, "release/2.0")
    other = project.origin.commit({"file": "tag"})
    for name in ("release", "refs"):
        project.origin.source.run("tag", "-m", "Tag", name, other)
    assert project.get("raw/release/2.0/file").text == "branch"
    project.origin.source.run("push", "-q", "--tags", project.origin.url)
    assert project.get("raw/release/file").text == "tag"
    assert project.get("raw/refs/heads/release/2.0/file").text == "branch"
    assert read_tar(project.get("archive/release/2.0.tar.gz").body) == [("file", False, b"branch")]


def test_tag_of_a_blob_is_refused_as_a_revision(empty_project):
    project = empty_project
    project.origin.commit({"file": "1"})
    project.origin.source.run("tag", "-m", "Tag", "inner", "main:file")
    project.origin.source.run("tag", "-m", "Tag", "outer", "inner")
    project.origin.source.run("push", "-q", "--tags", project.origin.url)
    for path in ("raw/inner/file", "archive/outer.zip", "browse/v1/changes/main?base=outer"):
        response = project.get(path)
        assert response.status == 404 and "is a blob or a tag of one" in response.text


def test_repeated_parameter_is_refused(project):
    response = project.get("archive/main.zip?path=art&path=README")
    assert response.status == 400 and b"'path' is repeated" in response.body


def test_absent_content_is_named(project):
    causes = {
        "raw/absent/README": "does not start with a branch",
        "raw/": "does not start with a branch",
        f"raw/{'2' * 40}/README": "2" * 40,
        f"raw/{project.origin.source.resolve_revision('main:README')}": "is a blob",
        "raw/main/absent": "has no path 'absent'",
        "raw/main/art/../README": "has no path",
        "raw/main/art": "is a directory",
        "raw/main/lib": "is a submodule",
        "archive/main.tar": "does not end in",
        "archive/main/art.zip": "is not a branch",
        "archive/main.zip?path=absent": "has no path",
        "archive/main.zip?profile=atr": "there is no profile 'atr'",
    }
    for path, cause in causes.items():
        response = project.get(path)
        assert response.status == 404 and cause in response.text, (path, response.text)


@pytest.mark.parametrize("extension, read_archive", [("tar.gz", read_tar), ("zip", read_zip)])
@pytest.mark.parametrize(
    "query, pathspecs, node_index",
    [
        ("", [], 1),
        ("?path=src/", ["src"], 0),
        ("?path=art/hero.PNG", ["art/hero.PNG"], 0),
        ("?profile=art", [":(glob)*", ":(glob)art/*", "art/maps", "tools"], 0),
    ],
)
def test_archive_equals_that_of_git(project, extension, read_archive, query, pathspecs, node_index):
    response = project.get(f"archive/main.{extension}{query}", node_index)
    assert response.status == 200, response.text
    commit = project.origin.source.resolve_revision("main")
    assert f'filename="{project.name}-{commit[:12]}.{extension}"' in str(response.headers)
    members = read_archive(response.body)
    expected = run_git_archive(project, "main", *pathspecs)
    assert [member[:2] for member in members] == [member[:2] for member in expected]
    assert members == expected


def test_archive_of_many_files_equals_that_of_git(empty_project):
    files = {f"{index % 7}/{index % 3}/{index}": str(index) for index in range(1300)}
    empty_project.origin.commit(files)
    members = read_tar(empty_project.get("archive/main.tar.gz", 1).body)
    assert members == run_git_archive(empty_project, "main")


def test_archive_refuses_what_it_cannot_convert_before_its_first_byte(empty_project):
    project = empty_project
    attributes = "version export-subst\n*.log text eol=crlf\n"
    files = {".gitattributes": attributes, "a": LARGE_CONTENT, "version": "$Format:%H$"}
    project.origin.commit(files)
    response = project.get("archive/main.zip")
    tree = project.origin.source.resolve_revision("main^{tree}")
    assert response.status == 400 and "export-subst" in response.text and tree in response.text
    assert read_zip(project.get(f"archive/{tree}.zip").body) == run_git_archive(project, tree)

    project.origin.commit({"version": None, "z.log": "line\n" * (13 * MEBIBYTE)})
    response = project.get("archive/main.zip")
    assert response.status == 413 and "'z.log' has" in response.text


def test_stalled_downloads_take_no_slot_of_a_page(start_cluster, git, tmp_path):
    settings = [f"admission.{name}.max_admitted=2" for name in ("browse", "download")]
    project = BrowsedProject(git, start_cluster(voters=1, settings=settings), tmp_path)
    project.origin.commit({"large": LARGE_CONTENT, "small": "text"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.ExitStack() as stack:
        for identity, path in ((b"ada", "raw/main/large"), (b"bob", "archive/main.zip")):
            headers = {"Authorization": b"Basic " + base64.b64encode(identity + b":")}
            url = f"{project.cluster.get_url(project.name)}/{path}"
            stack.enter_context(opener.open(urllib.request.Request(url, headers=headers)))
        node = project.cluster.nodes[0]
        assert node.get_metric("weir_admitted_requests", **{"class": "download"}) == 2
        assert project.get("browse/v1/tree/main").status == 200
        assert project.get("raw/main/small").text == "text"
        assert project.get("raw/main/large", Range="bytes=0-9").body == LARGE_CONTENT[:10]
