"""The malformed objects of old histories: only an administrator can import them."""

import pytest
from support import Cluster, run_weir
from support.packs import (
    ZERO_ID,
    GitObject,
    encode_pack,
    make_commit,
    make_tree,
    send_push,
)
from support.secure_cluster import SecureCluster

MAIN = "refs/heads/main"
IDENTITY = "A <a@example.com> 1000000000 +0000"
BLOBS = [GitObject("blob", b"%d" % number) for number in range(3)]


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("secure"), voters=1, has_authentication=True) as cluster:
        yield SecureCluster(cluster)


def make_raw_tree(*names):
    entries = (
        f"100644 {name}\0".encode() + bytes.fromhex(blob.id) for name, blob in zip(names, BLOBS)
    )
    return GitObject("tree", b"".join(entries))


def make_history(names=("a",), headers=f"author {IDENTITY}\ncommitter {IDENTITY}\n\n"):
    tree = make_raw_tree(*names)
    return [GitObject("commit", f"tree {tree.id}\n{headers}".encode()), tree, *BLOBS]


HISTORIES = {
    "unsorted": make_history(["z", "a"]),
    "duplicate": make_history(["b", "b"]),
    "dot-git": make_history([".git"]),
    "full-path": make_history(["a/b"]),
    "no-email": make_history(headers=f"author A 1000000000 +0000\ncommitter {IDENTITY}\n\n"),
    "no-date": make_history(headers=f"author A <a@example.com>\ncommitter {IDENTITY}\n\n"),
    "two-authors": make_history(headers=f"author {IDENTITY}\n" * 2 + f"committer {IDENTITY}\n\n"),
    "no-line-feed": make_history(headers=f"author {IDENTITY}\ncommitter {IDENTITY}"),
}


@pytest.mark.parametrize("case", HISTORIES)
def test_only_an_administrator_can_push_what_stock_git_accepts(secure, git, tmp_path, case):
    source = git.init(tmp_path / "source")
    for item in reversed(HISTORIES[case]):
        (tmp_path / "object").write_bytes(item.content)
        source.run("hash-object", "-w", "--literally", "-t", item.type, tmp_path / "object")
    tip = HISTORIES[case][0].id
    refspec = f"{tip}:refs/heads/{case}"
    source.run("push", git.init(tmp_path / "stock.git", bare=True).path, refspec)

    environment = {"GIT_SSL_CAINFO": secure.ca_file}
    writer_url = secure.get_url("game", secure.create_token("--write", "game"))
    refused = source.run("push", writer_url, refspec, env=environment, check=False)
    assert refused.returncode != 0
    assert "only an administrator may push it" in refused.stderr

    admin_url = secure.get_url("game", secure.create_token("--admin", "game"))
    assert "warning: invalid " in source.run("push", admin_url, refspec, env=environment).stderr

    child = source.get_output("commit-tree", "-p", tip, "-m", "Go on", f"{tip}^{{tree}}")
    source.run("push", writer_url, f"{child}:refs/heads/{case}", env=environment)
    clone = git.init(tmp_path / "clone", bare=True)
    clone.run("fetch", writer_url, case, env=environment)
    assert clone.resolve_revision("FETCH_HEAD^") == tip


def test_an_administrator_cannot_push_what_no_client_can_parse(cluster, repository):
    tree = make_raw_tree("z", "a", "")
    objects = [make_commit(tree), tree, *BLOBS]
    report = send_push(
        cluster.get_url(repository), [(ZERO_ID, objects[0].id, MAIN)], encode_pack(objects)
    )
    assert "empty name" in report[0]


def test_an_administrator_cannot_push_a_commit_that_ends_after_its_links(cluster, repository):
    objects = make_history(headers="")
    report = send_push(
        cluster.get_url(repository), [(ZERO_ID, objects[0].id, MAIN)], encode_pack(objects)
    )
    assert "ends after its links" in report[0]


def test_history_with_unsorted_trees_is_served_whole(cluster, git, repository, tmp_path):
    url = cluster.get_url(repository)
    follower = git.init(tmp_path / "follower", bare=True)
    tip = None
    for names in (["m"], ["z", "a", "m"], ["a", "a", "z"], ["z", "m", "a"], ["a", "m", "z"]):
        directory = make_raw_tree(*names)
        root = make_tree({"directory": directory})
        commit = make_commit(root, tip)
        pack = encode_pack([commit, root, directory, *BLOBS])
        assert send_push(url, [(tip or ZERO_ID, commit.id, MAIN)], pack)[1] == f"ok {MAIN}"
        tip = commit.id
        follower.run("fetch", url, "main:main")
    assert git.clone(url, tmp_path / "clone").list_objects() == follower.list_objects()
    run_weir("clone", url, tmp_path / "workspace")
    assert (tmp_path / "workspace/directory/z").read_bytes() == b"2"
