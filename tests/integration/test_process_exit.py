"""No program detaches oneTBB's workers at exit, where glibc can read an unmapped stack."""

import os

from support.packs import GitObject, ZERO_ID, encode_pack, make_commit, make_tree, send_push
from support.programs import find_program, inject_faults, run_command


def test_programs_do_not_detach_tbb_workers(start_cluster, tmp_path):
    log = tmp_path / "detach.log"
    log.touch()
    environment = inject_faults(WEIR_DETACH_LOG=log)
    cluster = start_cluster(voters=1)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    blobs = {f"{number:04}": GitObject("blob", os.urandom(2000)) for number in range(2000)}
    tree = make_tree(blobs)
    commit = make_commit(tree)
    pack = encode_pack([commit, tree, *blobs.values()])
    assert send_push(url, [(ZERO_ID, commit.id, "refs/heads/main")], pack)[0] == "unpack ok"
    node.stop()
    node.start(env=environment)

    weir, workspace = find_program("weir"), tmp_path / "workspace"
    run_command([weir, "clone", url, workspace], env=environment)
    for command in ("verify", "evict"):
        run_command([weir, command], cwd=workspace, env=environment)
    node.stop()
    assert "tbb" not in log.read_text()
