"""The fleet benchmark, with all of its machines on this one."""

import json
import shutil
from collections import Counter

import pytest

from commands.fleet.floor import assign_parents
from commands.fleet.traffic_history import TrafficHistory
from commands.fleet.usage import interpolate_usage
from harness.programs import Programs
from support.programs import PROJECT_ROOT, run_command


def make_fleet_command(tmp_path):
    """In a network namespace of its own, fixed ports are free. On a file system of its own, a
    flush does not wait for the writes of other tests."""
    script = 'ip link set lo up && mkdir -p "$0" && mount -t tmpfs tmpfs "$0" && exec "$@"'
    command = ["unshare", "--map-root-user", "--net", "--mount", "sh", "-c", script]
    command += [tmp_path / "work", PROJECT_ROOT / "bench" / "run", "fleet", "--git=git"]
    return [*command, "--work-dir", tmp_path / "work"]


def run_fleet(tmp_path, *options, source="--generator=--preset small", plan_options=()):
    command = [*make_fleet_command(tmp_path), "--plan", tmp_path / "plan"]
    run_command([*command, "plan", "--servers=127.0.0.1:7443", source, *plan_options])

    command += ["local", "--runs=1", "--load-seconds=1", "--topic-seconds=1", *options]
    result = run_command([*command, "--output", tmp_path / "out"])
    return [json.loads(line) for line in result.stdout.splitlines()], result.stderr


def test_fleet_verifies_every_agent_on_both_sides(tmp_path):
    samples, log = run_fleet(tmp_path, "--agents=2", "--profiles=area-", "--read-percent=10")

    outcomes = [(sample["side"], sample["agents"], sample["failures"]) for sample in samples]
    assert outcomes == [("weir", 2, 0), ("peer", 2, 0)], log
    assert all(sample["push_to_tree_p99_seconds"] > 0 for sample in samples)


def test_the_floor_relays_the_merge_to_agents_with_different_bases(tmp_path):
    # The history has renames and deletions, and the large file has several segments.
    source = "--generator=--preset small --large-file 1MiB"
    options = ["--against=floor", "--agents=7", "--stripes=2", "--force", "--copy-clones"]
    options += ["--agent-workspaces", "--site=127.0.0.0/8"]
    samples, log = run_fleet(tmp_path, *options, source=source)

    outcomes = [(sample["side"], sample["agents"], sample["failures"]) for sample in samples]
    assert outcomes == [("weir", 7, 0), ("floor", 7, 0)], log
    rows = [line.strip("| ").split(" | ") for line in log.splitlines()]
    index = next(index for index, row in enumerate(rows) if "Limit" in row)
    weir_time = dict(zip(rows[index], rows[index + 2]))
    assert float(weir_time["Limit"]) == pytest.approx(samples[1]["tree_p99_seconds"], rel=0.01)
    for title in ("`files`", "Disk wait", "Calibration, ms", "Ref read", "Memory, MB"):
        assert any(title in row for row in rows), log


def test_the_floor_of_followers_receives_nothing_after_the_merge(tmp_path):
    samples, log = run_fleet(tmp_path, "--against=floor", "--agents=3", "--follow")

    outcomes = [(sample["side"], sample["agents"], sample["failures"]) for sample in samples]
    assert outcomes == [("weir", 3, 0), ("floor", 3, 0)], log
    assert samples[1]["sync_received_bytes"] == samples[1]["agent_accepted_connections"] == 0


def test_one_agent_is_measured_beside_the_floor(git, tmp_path):
    source = git.init(tmp_path / "source")
    source.commit_files({"shrinks": "a" * 600_000, "grows": "b", "empty": "c", "old/file": "d"})
    source.run("rm", "old/file")
    source.commit_files({"shrinks": "a" * 300_000, "grows": "b" * 600_000, "empty": "", "a/b": ""})

    options = [f"--source={source.path}", "--runs=1"]
    result = run_command([*make_fleet_command(tmp_path), "one-agent", *options])

    samples = [json.loads(line) for line in result.stdout.splitlines()]
    assert [(s["side"], s["failures"]) for s in samples] == [("weir", 0), ("floor", 0)], result
    assert all(sample["process_peak_resident_bytes"] > 1e6 for sample in samples)


@pytest.mark.parametrize("agent_count", [1, 3, 7, 200])
@pytest.mark.parametrize("servers", [["a"], ["a", "b", "c"]])
def test_each_agent_of_the_floor_sends_at_most_one_copy(agent_count, servers):
    parents = assign_parents(list(range(agent_count)), servers, 4)

    for stripe in range(4):
        child_counts = Counter(row[stripe] for row in parents)
        assert sum(child_counts.pop(server, 0) for server in servers) <= 3
        assert all(agent % 4 == stripe and count <= 4 for agent, count in child_counts.items())
        reached = servers
        for _ in range(5):
            reached = servers + [i for i, row in enumerate(parents) if row[stripe] in reached]
        assert len(reached) == len(servers) + agent_count


@pytest.mark.parametrize("seconds, expected_bytes", [(0, 0), (0.5, 5), (2, 30), (9, 50)])
def test_usage_is_interpolated_between_samples(seconds, expected_bytes):
    timeline = {"elapsed_seconds": [0, 1, 3], "sent_bytes": [0, 10, 50]}

    assert interpolate_usage(timeline, seconds)["sent_bytes"] == expected_bytes


def test_fleet_runs_the_script_of_shallow_agents_on_a_large_plan(tmp_path):
    source = "--generator=--preset studio --commits 600 --files 10000 --refs 100"
    options = ["--agents=3", "--profiles=team-", "--depth=1", "--force", "--filter=tree:0"]
    plan_options = ["--large", "--bases=400"]
    samples, log = run_fleet(tmp_path, *options, source=source, plan_options=plan_options)

    assert [(sample["agents"], sample["failures"]) for sample in samples] == [(3, 0)] * 2, log


@pytest.mark.parametrize("profiles", ["", "area-"])
def test_fleet_runs_jobs_at_different_commits_while_pushes_continue(tmp_path, profiles):
    options = ["--local-step=traffic", "--agent-machines=1", "--agents=3", "--depth=1"]
    options += [f"--profiles={profiles}", "--push-rate=10", "--job-pause=0.2", "--base-age=100"]
    samples, log = run_fleet(tmp_path, *options)

    assert [sample["failures"] for sample in samples] == [0, 0], log
    assert all(sample["agents"] >= 3 and sample["tree_p99_seconds"] > 0 for sample in samples)


def test_fleet_clones_each_agent_at_its_own_commit(tmp_path):
    options = ["--local-step=clone", "--at-bases", "--agent-machines=1", "--agents=3", "--depth=1"]
    options += [f"--direct-source={tmp_path}/work/machine-0/source.git"]
    samples, log = run_fleet(tmp_path, *options)

    assert [(sample["agents"], sample["failures"]) for sample in samples] == [(3, 0)] * 2, log
    # Without a site, each of the three gets a whole tree from the node.
    assert 0.8 < samples[0]["over_direct_p50"] < 1.5 < samples[0]["nodes_over_distinct"] < 4.5


def test_the_history_of_traffic_is_repeatable_and_has_every_kind_of_branch(git, tmp_path):
    source = git.init(tmp_path / "source")
    versions = [{"a.txt": f"{number}\n", 'b "c"': f"\0{number:99}"} for number in range(4)]
    bases = [source.commit_files(files) for files in versions][::-1]

    first, second = (
        TrafficHistory(Programs("git"), source.path, seed=1).create_pushes(bases, 60)
        for _ in range(2)
    )

    assert first == second
    assert {push.branch.split("/")[0] for push in first[4:]} == {"trunk", "change", "release"}
    trunk = [push.commit for push in first if push.branch == "trunk"]
    assert source.get_output("rev-list", f"{bases[1]}..{trunk[-1]}").split() == trunk[::-1]
    assert source.get_output("diff", "--name-status", trunk[0], trunk[-1]).count("M\t") == 2


def test_fleet_counts_the_agents_that_it_stops(tmp_path):
    samples, log = run_fleet(tmp_path, "--agents=2", "--timeout=0.001")

    assert [(sample["failures"], sample["timeouts"]) for sample in samples] == [(2, 2)] * 2, log


def test_fleet_reports_what_followers_spend_ahead(tmp_path):
    samples, log = run_fleet(tmp_path, "--agents=2", "--follow")

    assert [sample["failures"] for sample in samples] == [0, 0], log
    assert samples[0]["follower_received_bytes"] > 0 and samples[0]["follower_cpu_seconds"] > 0
    assert "follower_received_bytes" not in samples[1]


@pytest.mark.parametrize("profiles", ["", "caf"])
def test_fleet_takes_a_linear_history_with_quoted_paths_and_conversions(git, tmp_path, profiles):
    source = git.init(tmp_path / "source")
    constant_files = {
        ".gitattributes": "*.bat text eol=crlf\n",
        ".weir/profiles/café": '# A comment\n"caf\\303\\251"\n%include base\n',
        ".weir/profiles/base": "with space  # a comment\n",
    }
    names = ["café/a.bat", 'café/"quoted"', "with space/tab\tname", "other/line\nfeed"]
    for version in range(3):
        source.commit_files({**constant_files, **{name: f"{version}\n" for name in names}})

    samples, log = run_fleet(tmp_path, f"--profiles={profiles}", source=f"--source={source.path}")

    assert [sample["failures"] for sample in samples] == [0, 0], log


@pytest.mark.parametrize(
    "damage, message",
    [
        ("echo >>$(git ls-files ':(glob)*' | head -1)", "wrong content"),
        ("touch extra", "absent or extra paths"),
        ("git checkout -q HEAD^", "wrong HEAD"),
    ],
)
def test_fleet_reports_a_wrong_working_tree(tmp_path, damage, message):
    # The peer's agent runs `git -C WORKSPACE checkout`. Only the timed one follows `git fetch`.
    faulty_git = tmp_path / "faulty-git"
    faulty_git.write_text(
        f'#!/bin/sh\n{shutil.which("git")} "$@" || exit\n'
        f'[ "$3" = checkout ] && cd "$2" && [ -e .git/FETCH_HEAD ] || exit 0\n{damage}\n'
    )
    faulty_git.chmod(0o755)

    samples, log = run_fleet(tmp_path, "--agents=1", "--git", faulty_git)

    assert [sample["failures"] for sample in samples] == [0, 1], log
    assert any(message in path.read_text() for path in (tmp_path / "out").iterdir())
