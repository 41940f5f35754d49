"""The fleet benchmark, with all of its machines on this one."""

import json
import shutil

import pytest

from support.programs import PROJECT_ROOT, run_command


def run_fleet(tmp_path, *options, source="--generator=--preset small", plan_options=()):
    # In a network namespace of its own, fixed ports are free.
    command = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && "$@"', "-"]
    command += [PROJECT_ROOT / "bench" / "run", "fleet", "--git=git", "--plan", tmp_path / "plan"]
    run_command([*command, "plan", "--servers=127.0.0.1:7443", source, *plan_options])

    command += ["local", "--runs=1", "--load-seconds=1", "--topic-seconds=1", *options]
    result = run_command([*command, "--work-dir", tmp_path / "work", "--output", tmp_path / "out"])
    return [json.loads(line) for line in result.stdout.splitlines()], result.stderr


def test_fleet_verifies_every_agent_on_both_sides(tmp_path):
    samples, log = run_fleet(tmp_path, "--agents=2", "--profiles=area-", "--read-percent=10")

    outcomes = [(sample["side"], sample["agents"], sample["failures"]) for sample in samples]
    assert outcomes == [("weir", 2, 0), ("peer", 2, 0)], log
    assert all(sample["push_to_tree_p99_seconds"] > 0 for sample in samples)


def test_fleet_runs_the_script_of_shallow_agents_on_a_large_plan(tmp_path):
    source = "--generator=--preset studio --commits 600 --files 10000 --refs 100"
    options = ["--agents=3", "--profiles=team-", "--depth=1", "--force", "--filter=tree:0"]
    plan_options = ["--large", "--bases=400"]
    samples, log = run_fleet(tmp_path, *options, source=source, plan_options=plan_options)

    assert [(sample["agents"], sample["failures"]) for sample in samples] == [(3, 0)] * 2, log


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
