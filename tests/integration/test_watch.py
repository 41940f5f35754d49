"""`weir watch`."""

import json
import signal
import subprocess
import urllib.request

from support import run_weir, wait_until
from support.metering_proxy import MeteringProxy
from support.packs import push_change
from support.programs import find_program, make_environment


def read_events(url, *arguments):
    output = run_weir("--json", "watch", "--url", url, *arguments).stdout
    return [json.loads(line) for line in output.splitlines()]


def test_events_are_filtered_and_resume_on_any_node(alice, cluster, repository, tmp_path):
    commit = alice.clone.resolve_revision()
    alice.push("HEAD:refs/heads/release/console/1", "HEAD:refs/heads/topic")
    alice.push(":release/console/1")
    created, deleted = read_events(cluster.get_url(repository), "--from=0", "-n2", "release/*")
    assert (created["ref"], created["identity"]) == ("refs/heads/release/console/1", "alice")
    assert (created["old"], created["new"], deleted["new"]) == ("0" * 40, commit, "0" * 40)

    arguments = ["--from=0", "-n1", "--position-file", tmp_path / "position"]
    events = [read_events(cluster.get_url(repository, index % 3), *arguments) for index in range(4)]
    assert sum(events, []) == read_events(cluster.get_url(repository), "--from=0", "-n4")
    line = alice.run_weir("watch", "--from", str(created["position"]), "-n1", "topic").stdout
    assert line.split()[1:] == ["refs/heads/topic", "0" * 40, commit, "alice"]
    assert "not from this cluster" in alice.get_weir_error("watch", "--from", str(2**60))


def test_position_file_may_be_utf16(cluster, repository, tmp_path):
    url, position_file = cluster.get_url(repository), tmp_path / "position"
    for branch in "ab":
        push_change(url, f"refs/heads/{branch}", b"content")
    first, second = read_events(url, "--from=0", "-n2")
    position_file.write_text(f"{first['position']}\r\n", encoding="utf-16")
    assert read_events(url, "-n1", "--position-file", position_file) == [second]


def test_position_past_the_retention_period_is_an_error(start_cluster):
    cluster = start_cluster(voters=1, retention="1s")
    name = cluster.create_repository()
    url = cluster.get_url(name)
    for branch in "ab":
        push_change(url, f"refs/heads/{branch}", b"content")
    path = f"repositories/{name}/ref-changes?limit=9"
    wait_until(lambda: not cluster.nodes[0].call_admin("GET", path)["changes"], "the expiry")
    assert "retention period" in run_weir("watch", "--url", url, "--from=1", check=False).stderr


def test_position_of_an_idle_branch_outlives_the_retention_period(start_cluster):
    cluster = start_cluster(voters=1, retention="3s")
    name = cluster.create_repository()
    url = cluster.get_url(name)
    release = push_change(url, "refs/heads/release", b"first")[0]
    position = read_events(url, "--from=0", "-n1", "release")[0]["position"]
    push_change(url, "refs/heads/busy", b"content")
    path = f"repositories/{name}/ref-changes?limit=9"
    wait_until(lambda: not cluster.nodes[0].call_admin("GET", path)["changes"], "the expiry")

    expected = push_change(url, "refs/heads/release", b"second", release.id)[0]

    assert read_events(url, f"--from={position}", "-n1", "release")[0]["new"] == expected.id
    assert "retention period" in get_refusal(url, position)


def start_watcher(url, position_file):
    arguments = [find_program("weir"), "watch", "--url", url, "--position-file", position_file]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    watcher = subprocess.Popen(arguments, env=make_environment(), text=True, **output)
    wait_until(position_file.exists, "the first position")
    return watcher


def get_refusal(url, position):
    result = run_weir("watch", "--url", url, f"--from={position}", "-n1", check=False)
    assert result.returncode == 5
    return result.stderr


def test_position_before_a_restore_is_an_error(start_cluster, tmp_path):
    source, target = start_cluster(voters=1), start_cluster(voters=1)
    name = source.create_repository()
    push_change(source.get_url(name), "refs/heads/saved", b"content")
    run_weir("admin", "--url", source.nodes[0].url, "backup", "create", tmp_path / "backup")
    for number in range(3):
        push_change(source.get_url(name), f"refs/heads/lost-{number}", b"content")
    position = read_events(source.get_url(name), "--from=0", "-n4")[-1]["position"]
    source.nodes[0].call_admin("DELETE", f"repositories/{name}")

    for index, cluster in enumerate([source, target]):
        node, url = cluster.nodes[0], cluster.get_url(name)
        node.call_admin("POST", "repositories", {"name": name})
        with start_watcher(url, tmp_path / f"position-{index}") as watcher:
            try:
                run_weir("admin", "--url", node.url, "backup", "restore", tmp_path / "backup")
                assert watcher.wait(timeout=60) == 5
            finally:
                watcher.kill()
        # The target then allocates more ids than the source did after the backup.
        for number in range(10):
            push_change(url, f"refs/heads/new-{number}", b"content")
        refusal = get_refusal(url, position)
        assert "was created or restored" in refusal
        for start in ("0", refusal.split("watch from position ")[1].split()[0]):
            assert read_events(url, "--from", start, "-n1")[0]["ref"] == "refs/heads/new-0"


def test_position_in_another_repository_of_the_name_is_an_error(start_cluster):
    cluster = start_cluster(voters=1)
    node, name = cluster.nodes[0], cluster.create_repository()
    url, restore_path = cluster.get_url(name), f"deleted-repositories/{name}/restore"
    first_id = node.call_admin("GET", f"repositories/{name}")["id"]
    for branch in "ab":
        push_change(url, f"refs/heads/{branch}", b"content")
    first, second = read_events(url, "--from=0", "-n2")
    node.call_admin("DELETE", f"repositories/{name}")
    node.call_admin("POST", restore_path)
    assert read_events(url, f"--from={first['position']}", "-n1") == [second]

    node.call_admin("DELETE", f"repositories/{name}")
    node.call_admin("POST", "repositories", {"name": name})
    push_change(url, "refs/heads/other", b"content")
    assert "was created or restored" in get_refusal(url, second["position"])
    [other] = read_events(url, "--from=0", "-n1")
    node.call_admin("DELETE", f"repositories/{name}")
    node.call_admin("POST", f"{restore_path}?id={first_id}")
    assert "was created or restored" in get_refusal(url, other["position"])


def test_shutdown_ends_a_watch_response(start_cluster):
    cluster = start_cluster(voters=1)
    node, name = cluster.nodes[0], cluster.create_repository()
    from_position_0 = b"\x08\x00"
    request = urllib.request.Request(f"{cluster.get_url(name)}/weir/v1/watch", from_position_0)
    with urllib.request.urlopen(request) as response:
        node.send_signal(signal.SIGTERM)
        frame_count = 0
        while header := response.read(4):
            response.read(int.from_bytes(header, "big"))
            frame_count += 1
    node.wait_for_exit()
    # A response that runs to its end has a frame for each of at least 5 seconds.
    assert frame_count < 5


def test_watcher_misses_and_repeats_nothing_across_failovers(start_cluster, tmp_path):
    cluster = start_cluster(edges=1)
    name = cluster.create_repository()
    position_file = tmp_path / "position"
    arguments = ["watch", "--url", cluster.get_url(name, 3), "--position-file", position_file]
    with subprocess.Popen(
        [find_program("weir"), *arguments, "-n", "12"],
        stdout=subprocess.PIPE,
        env=make_environment(),
        text=True,
    ) as watcher:
        try:
            wait_until(position_file.exists, "the first position")
            refs = []
            for number in range(12):
                if number == 4:
                    cluster.edges[0].kill()
                elif number == 8:
                    cluster.voters[0].pause()
                push_change(cluster.get_url(name, 1), f"refs/heads/{number}", b"content")
                refs.append(watcher.stdout.readline().split()[1])
            assert watcher.wait() == 0
        finally:
            watcher.kill()
    assert refs == [f"refs/heads/{number}" for number in range(12)]


class FrameCuttingProxy(MeteringProxy):
    """Answers each watch with its first frame and a part of a header, and records its position."""

    def __init__(self, cluster):
        super().__init__(cluster, max_bytes=2**30)
        self.positions = []

    def _forward(self, request):
        if not request.path.endswith("/watch"):
            return super()._forward(request)
        body = request.rfile.read(int(request.headers["Content-Length"]))
        assert body[0] == 0x08 and body[1] < 0x80, "field 1 is the position, in one byte"
        self.positions.append(body[1])
        with urllib.request.urlopen(request.path, body) as response:
            header = response.read(4)
            return 200, header + response.read(int.from_bytes(header, "big")) + b"\0"


def test_cut_watch_is_repeated_from_its_last_position(start_cluster):
    cluster = start_cluster()
    url = cluster.get_url(cluster.create_repository())
    push_change(url, "refs/heads/0", b"content")
    command = [find_program("weir"), "watch", "--url", url, "--from=0", "-n2"]
    with FrameCuttingProxy(cluster) as proxy:
        environment = make_environment({"http_proxy": proxy.url})
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as watcher:
            try:
                first = watcher.stdout.readline().split()
                push_change(url, "refs/heads/1", b"content")
                wait_until(lambda: len(proxy.positions) > 1, "the second request")
                assert proxy.positions[1] >= int(first[0])
                assert watcher.stdout.readline().split()[1] == b"refs/heads/1"
            finally:
                watcher.kill()


def test_head_selects_the_default_branch_at_the_time_of_each_update(cluster, repository):
    url = cluster.get_url(repository)
    tips = {}

    def push_branches(content):
        for branch in ("main", "next"):
            old_id = tips.get(branch, "0" * 40)
            tips[branch] = push_change(url, f"refs/heads/{branch}", content, old_id)[0].id

    push_branches(b"first")
    expected = [("refs/heads/main", tips["main"])]
    for branch in ("next", "main"):
        path = f"repositories/{repository}/default-branch"
        cluster.nodes[0].call_admin("PUT", path, {"default_branch": branch})
        push_branches(branch.encode())
        expected.append((f"refs/heads/{branch}", tips[branch]))

    events = read_events(url, "--from=0", "-n3", "HEAD")

    assert [(event["ref"], event["new"]) for event in events] == expected
