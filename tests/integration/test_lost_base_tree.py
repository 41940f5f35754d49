"""A sync does not need the server's copy of a tree that the workspace has."""

import pytest
from support.damage import damage_entry
from support.metering_proxy import ScriptedProxy
from support.packs import ZERO_ID, GitObject, encode_pack, make_commit, make_tree, send_push
from support.programs import run_weir

FILE_COUNT = 200  # Fewer blobs are requested without a plan.


def push_version(url, version, parent_id=None):
    """Returns the commit and the tree of the directory `src`."""
    blobs = {f"f{index}": GitObject("blob", b"%d" % index * version) for index in range(FILE_COUNT)}
    blobs |= {f"same{index}": GitObject("blob", b"same") for index in range(FILE_COUNT)}
    subtree = make_tree(blobs)
    root = make_tree({"src": subtree})
    commit = make_commit(root, parent_id)
    distinct_blobs = {blob.id: blob for blob in blobs.values()}
    pack = encode_pack([commit, root, subtree, *distinct_blobs.values()])
    report = send_push(url, [(parent_id or ZERO_ID, commit.id, "refs/heads/main")], pack)
    assert report == ["unpack ok", "ok refs/heads/main"]
    return commit, subtree


@pytest.mark.parametrize(
    "endpoint, options",
    [
        ("bundle", []),
        ("history", ["--filter", "tree:0"]),
        ("bundle", ["--filter", "tree:0"]),
    ],
)
def test_base_tree_is_lost_after_the_plan(start_cluster, tmp_path, endpoint, options):
    cluster = start_cluster(voters=1)
    voter, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    commit, base_tree = push_version(url, 4)
    [segment] = voter.list_segment_files()
    path = tmp_path / "workspace"
    env = {"GIT_CONFIG_COUNT": "1", "GIT_CONFIG_KEY_0": "weir.retryTimeout"}
    env |= {"GIT_CONFIG_VALUE_0": "8s", "XDG_CACHE_HOME": str(tmp_path / "cache")}
    run_weir("clone", url, path, *options, env=env)
    push_version(url, 5, commit.id)
    pending_damage = [base_tree]

    def answer(request, forward):
        response = forward()
        if endpoint in request.path and request.path.endswith("plan") and pending_damage:
            voter.stop()
            damage_entry(segment, pending_damage.pop())
            voter.start()
        return response

    with ScriptedProxy(cluster, answer) as proxy:
        run_weir("-C", path, "sync", env=env | {"http_proxy": proxy.url})
    assert not pending_damage
    assert (path / "src/f7").read_text() == "77777"
