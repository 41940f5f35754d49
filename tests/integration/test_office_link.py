"""Each byte crosses the link of an office once."""

import base64
import os
import shutil
import threading
import time

import pytest
from support import wait_until
from support.network.studio import Studio, generate_files, run_in_parallel

MEGABYTE = 1_000_000
OFFICE = {"voter1": "main", "edge1": "office"}
FILL_METRIC = "weir_edge_cache_filled_bytes_total"
KEPT_METRIC = "weir_edge_cache_kept_bytes_total"


@pytest.fixture
def start_studio(start_site_cluster, tmp_path):
    return lambda sites, **options: Studio(start_site_cluster(sites, **options), tmp_path)


def slow_down_link(studio, megabits_per_second=100):
    studio.network.set_round_trip("office", 0.08)
    studio.network.set_rate("office", megabits_per_second)


def sync_workspaces(studio, workspaces, *arguments):
    run_in_parallel(
        lambda path: studio.run("office", "weir", "-C", path, "sync", *arguments), workspaces
    )


def check_files(workspace, files):
    assert all((workspace / name).read_bytes() == content for name, content in files.items())


def test_clients_wait_for_their_edge_while_it_restarts(start_studio):
    studio = start_studio(OFFICE)
    edge = studio.cluster.nodes["edge1"]
    workspaces = [studio.clone(edge, f"user{index}") for index in range(8)]
    slow_down_link(studio)
    files = generate_files("merge", 500, 7000) | generate_files("art", 1, 10 * MEGABYTE)
    studio.push_files(files)
    edge.stop()

    def sync_during_restart():
        restart = threading.Timer(3, edge.start)
        restart.start()
        sync_workspaces(studio, workspaces)
        restart.join()

    assert studio.count_incoming_bytes("office", sync_during_restart) < 1.5 * 13.5 * MEGABYTE
    check_files(workspaces[0], files)


def test_clients_leave_an_edge_that_stays_down(start_studio):
    studio = start_studio(OFFICE)
    edge = studio.cluster.nodes["edge1"]
    workspace = studio.clone(edge, "user")
    studio.run("office", "git", "-C", workspace, "config", "weir.retryTimeout", "6s")
    files = generate_files("art", 1, 9 * MEGABYTE)
    studio.push_files(files)
    edge.kill()

    sync_workspaces(studio, [workspace])

    check_files(workspace, files)


def test_a_client_uses_the_edge_of_its_site_whatever_its_url(start_studio):
    studio = start_studio(OFFICE)
    files = generate_files("art", 1, 9 * MEGABYTE) | generate_files("code", 200, 5000)
    studio.push_files(files)
    url = studio.cluster.voters[0].get_repository_url("game")

    def clone_four_times():
        for index in range(4):
            studio.run("office", "weir", "clone", url, studio.directory / f"user{index}")

    assert studio.count_incoming_bytes("office", clone_four_times) < 1.2 * 10 * MEGABYTE


def test_a_slow_fill_is_not_hedged_across_the_link(start_studio):
    studio = start_studio({"voter1": "main", "voter2": "main", "voter3": "main", **OFFICE})
    workspaces = [studio.clone(studio.cluster.nodes["edge1"], f"user{n}") for n in range(6)]
    for index in range(3):
        studio.push_files({"level.bin": os.urandom(9 * MEGABYTE)}, branch=f"art{index}")
    slow_down_link(studio, megabits_per_second=25)

    def sync_branches():
        run_in_parallel(
            lambda n: sync_workspaces(studio, [workspaces[n]], f"origin/art{n % 3}"), range(6)
        )

    assert studio.count_incoming_bytes("office", sync_branches) < 1.2 * 27 * MEGABYTE


@pytest.mark.parametrize("program", ["git", "weir"])
def test_the_main_site_does_not_fill_through_an_office(start_studio, program):
    studio = start_studio({**OFFICE, "edge2": "farm", "edge3": "office"})
    studio.push_files(generate_files("art", 1, 20 * MEGABYTE) | generate_files("code", 900, 7000))

    def clone_at_the_farm():
        studio.clone(studio.cluster.nodes["edge2"], "agent", program=program)

    assert studio.count_incoming_bytes("office", clone_at_the_farm) < MEGABYTE


def test_the_edges_of_an_office_fill_from_each_other(start_studio):
    studio = start_studio({**OFFICE, "edge2": "office", "edge3": "other"})
    studio.push_files(generate_files("art", 1, 20 * MEGABYTE))

    def clone_from_each_edge():
        for name in ("edge1", "edge2"):
            studio.clone(studio.cluster.nodes[name], name, program="git")

    assert studio.count_incoming_bytes("office", clone_from_each_edge) < 1.2 * 20 * MEGABYTE
    assert studio.cluster.nodes["edge3"].get_metric(FILL_METRIC) == 0


def test_the_bases_of_a_thin_pack_are_filled_together(start_studio):
    studio = start_studio(OFFICE, settings=["log.level = 'debug'"])
    edge, voter = studio.cluster.nodes["edge1"], studio.cluster.voters[0]
    studio.push_files(generate_files("merge", 500, 7000))
    path = studio.directory / "user"
    studio.run("office", "git", "clone", "-q", voter.get_repository_url("game"), path)
    studio.push_files(generate_files("merge", 500, 7000))

    studio.run("office", "git", "-C", path, "pull", "-q", edge.get_repository_url("game"), "main")

    assert 0 < voter.log.read_text().count("/ranges' by") < 25


def test_the_blobs_of_a_history_slice_are_filled_together(start_studio):
    studio = start_studio(OFFICE, settings=["log.level = 'debug'"])
    edge, voter = studio.cluster.nodes["edge1"], studio.cluster.voters[0]
    # The filter selects every other blob of the segment.
    files = {f"file{index:03}": os.urandom(3000 if index % 2 else 1000) for index in range(600)}
    studio.push_files(files)

    check_files(studio.clone(edge, "user", "--filter=blob:limit=2k"), files)

    assert voter.log.read_text().count("/ranges' by") < 25


def test_a_pack_beyond_the_first_prefetch_is_filled_together(start_studio):
    # The first prefetch takes a quarter of the cache, which is 16 of the pack's 40 MB.
    studio = start_studio(OFFICE, settings=["log.level = 'debug'", "cache.edge_disk = '64MiB'"])
    edge, voter = studio.cluster.nodes["edge1"], studio.cluster.voters[0]
    files = {f"file{index:04}": os.urandom(40_000) for index in range(2000)}
    studio.push_files(files)
    # The tip has every other blob of the first segment.
    replaced_files = dict.fromkeys(list(files)[::2], b"replaced")
    studio.push_files(replaced_files)

    check_files(studio.clone(edge, "user", "--depth=1", program="git"), files | replaced_files)

    assert voter.log.read_text().count("/ranges' by") < 200


def test_an_edge_that_loads_history_shares_what_it_reads_through(start_studio):
    studio = start_studio(OFFICE)
    edge = studio.cluster.nodes["edge1"]
    workspaces = [studio.clone(edge, f"user{index}") for index in range(6)]
    edge.kill()
    shutil.rmtree(edge.data_dir)
    commit_id = "main"
    for _ in range(60):  # Commits with long messages stand for a long history.
        message = base64.encodebytes(os.urandom(750_000))
        arguments = ["commit-tree", "-p", commit_id, "main^{tree}"]
        commit_id = studio.source.get_output(*arguments, stdin=message)
    studio.push_refspec(f"{commit_id}:refs/archive/history")
    files = generate_files("merge", 100, 7000) | generate_files("art", 1, 9 * MEGABYTE)
    studio.push_files(files)
    slow_down_link(studio, megabits_per_second=50)
    edge.start()
    voter = studio.cluster.voters[0]
    start_bytes = voter.get_metric("weir_repository_sent_bytes_total")

    sync_workspaces(studio, workspaces)

    assert edge.get_metric("weir_edge_read_through_requests_total") > 0
    sent_bytes = voter.get_metric("weir_repository_sent_bytes_total") - start_bytes
    assert sent_bytes < 1.2 * 9.7 * MEGABYTE
    check_files(workspaces[0], files)


def generate_blobs(index):
    """Three such segments are merged."""
    return generate_files(f"code{index}", 700, 7000)


def generate_chunks(index):
    """Eight such segments are merged."""
    return {f"level{index}": os.urandom(MEGABYTE) + bytes([index]) * (4 * MEGABYTE)}


@pytest.mark.parametrize(
    "generate, merge_count, push_bytes",
    [(generate_blobs, 3, 4.9 * MEGABYTE), (generate_chunks, 8, MEGABYTE)],
    ids=["blobs", "chunks"],
)
def test_an_edge_keeps_its_cache_across_a_merge(start_studio, generate, merge_count, push_bytes):
    studio = start_studio(OFFICE)
    edge = studio.cluster.nodes["edge1"]
    for index in range(1, merge_count):
        studio.push_files(generate(index))
    studio.clone(edge, "first", program="git")
    studio.push_files(generate(0))
    wait_until(
        lambda: edge.get_metric(KEPT_METRIC, source="merge") > (merge_count - 1) * push_bytes,
        "the edge has moved the cached files of the merged segments",
    )
    start_bytes = edge.get_metric(FILL_METRIC)

    studio.clone(edge, "second", program="git")

    assert edge.get_metric(FILL_METRIC) - start_bytes < 1.5 * push_bytes


@pytest.mark.parametrize("program", ["git", "weir"])
def test_an_edge_keeps_what_is_pushed_through_it(start_studio, program):
    studio = start_studio(OFFICE)
    edge = studio.cluster.nodes["edge1"]
    author, colleague = studio.clone(edge, "author", program=program), studio.clone(edge, "other")
    # A larger upload has so many segments that they are merged during the sync.
    files = generate_files("art", 1, 10 * MEGABYTE) | generate_files("code", 300, 7000)
    studio.source.git.open(author).commit_files(files)
    studio.run("office", program, "-C", author, "push")
    wait_until(
        lambda: edge.get_metric(KEPT_METRIC, source="push") > 12.1 * MEGABYTE, "the push is kept"
    )

    sync_bytes = studio.count_incoming_bytes("office", lambda: sync_workspaces(studio, [colleague]))

    assert sync_bytes < MEGABYTE
    check_files(colleague, files)


def test_an_edge_finds_what_was_pushed_through_another_of_its_site(start_studio):
    studio = start_studio({**OFFICE, "edge2": "office"})
    first, second = studio.cluster.nodes["edge1"], studio.cluster.nodes["edge2"]
    author = studio.clone(first, "author", program="git")
    studio.source.git.open(author).commit_files(generate_files("art", 1, 20 * MEGABYTE))
    studio.run("office", "git", "-C", author, "push")
    wait_until(lambda: first.get_metric(KEPT_METRIC) > 20 * MEGABYTE, "the push is kept")

    def clone_from_second_edge():
        studio.clone(second, "colleague", program="git")

    assert studio.count_incoming_bytes("office", clone_from_second_edge) < MEGABYTE


def test_a_sync_behind_a_preloading_edge_is_local(start_studio):
    studio = start_studio(OFFICE)
    edge = studio.cluster.nodes["edge1"]
    studio.push_files({".weir/profiles/art": "art\n"} | generate_files("art", 200, 7000))
    edge.stop()
    preload = "{repository = 'game', name = 'main', profiles = ['art']}"
    edge.config.write_text(f"preload.branches = [{preload}]\n{edge.config.read_text()}")
    edge.start()
    wait_until(lambda: edge.get_metric("weir_edge_preloaded_tips_total") == 1, "the first preload")
    workspace = studio.clone(edge, "user", "--profile", "art")
    for _ in range(3):
        files = generate_files("art", 200, 7000)
        studio.push_files(files | generate_files("sound", 1, 5 * MEGABYTE))
    files["art/level"] = os.urandom(9 * MEGABYTE)
    studio.push_files(files)
    wait_until(
        lambda: edge.get_metric("weir_edge_preloaded_bytes_total") > 14.6 * MEGABYTE,
        "the edge has preloaded each commit",
    )

    sync_bytes = studio.count_incoming_bytes("office", lambda: sync_workspaces(studio, [workspace]))

    assert sync_bytes < MEGABYTE
    check_files(workspace, files)
    assert edge.get_metric(FILL_METRIC) < 16 * MEGABYTE, "it loads nothing outside the profile"


def test_a_preload_keeps_to_its_rate(start_studio):
    studio = start_studio(OFFICE)
    edge = studio.cluster.nodes["edge1"]
    studio.push_files(generate_files("art", 40, 100_000))
    edge.stop()
    preload = "{bytes_per_second = '1MiB', branches = [{repository = 'game', name = 'main'}]}"
    edge.config.write_text(f"preload = {preload}\n{edge.config.read_text()}")
    start_time = time.monotonic()

    edge.start()
    wait_until(lambda: edge.get_metric(FILL_METRIC) > 4 * MEGABYTE, "the branch is preloaded")

    assert time.monotonic() - start_time > 3
