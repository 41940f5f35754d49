"""A small run of each benchmark against a Weir cluster, and of the comparison with the peer."""

import json

import pytest

from support.programs import PROJECT_ROOT, find_program, run_command


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bench") / "source.git"
    run_command([find_program("weir-bench"), "generate", directory])
    return directory


def run_benchmark(cluster, repository, *arguments):
    command = [PROJECT_ROOT / "bench" / "run", "load", *arguments, "--repo", repository]
    command += ["--cluster", cluster.directory / "cluster.json"]
    result = json.loads(run_command(command).stdout)
    assert (result["case"], result["failure_count"]) == (arguments[0], 0)
    return result


@pytest.mark.parametrize("client", ["light", "light-git"])
@pytest.mark.parametrize("object_format, profiles", [("sha1", "team-"), ("sha256", "")])
def test_storm_verifies_every_agent(cluster, tmp_path, client, object_format, profiles):
    source = tmp_path / "source.git"
    run_command([find_program("weir-bench"), "generate", source, "--object-format", object_format])
    options = ["--source", source, "--client", client, "--clients=4", "--profiles", profiles]

    result = run_benchmark(cluster, f"{client}-{object_format}", "storm", "--idle=0s", *options)

    assert result["checkout.count"] == 4
    assert result["per_checkout.server_cpu_seconds"] > 0
    assert result["per_checkout.bytes"] > 10_000
    assert result["per_checkout.requests"] >= 3


@pytest.mark.parametrize(
    "options", ["--client=light", "--client=light-git", "--filter=tree:0", "--clone"]
)
def test_storm_has_shallow_agents(cluster, repository, source, options):
    arguments = ["--source", source, "--clients=4", "--idle=0s", "--shallow", options]
    assert run_benchmark(cluster, repository, "storm", *arguments)["checkout.count"] == 4


def test_large_push_measures_both_clients(source):
    command = [PROJECT_ROOT / "bench" / "run", "large-push", "--source", source]
    output = run_command([*command, "--git=git", "--runs=1"]).stdout
    samples = [json.loads(line) for line in output.splitlines()]
    assert [sample["case"] for sample in samples] == ["git push", "weir push"]
    assert all(sample["stored_bytes"] > 0 for sample in samples)


def test_moves_compares_each_kind_with_its_direct_difference(source):
    command = [PROJECT_ROOT / "bench" / "run", "moves", source, "--git=git", "--no-peer"]
    output = run_command([*command, "--ages=20", "--agents=1", "--jobs=1"]).stdout
    samples = {sample["case"]: sample for sample in map(json.loads, output.splitlines())}
    assert len(samples) == 3 and samples["empty"]["count"] == 2
    assert 0.5 < samples["age 20"]["bytes_over_direct_p50"] < 5


def test_push_counts_the_commits_that_the_cluster_holds(cluster, repository, source, git, tmp_path):
    options = ["--source", source, "--clients=4", "--duration=300ms"]
    result = run_benchmark(cluster, repository, "push", *options)

    mirror = git.clone(cluster.get_url(repository), tmp_path / "mirror.git", "--mirror")
    expected_count = result["push.count"] + result["push_to_visible.count"]
    pushed_count = mirror.get_output("rev-list", "--count", "--branches=load/*", "^main")
    assert int(pushed_count) == expected_count


def test_poll_creates_the_refs_and_polls_on_every_connection(cluster, repository):
    options = ["--connections=30", "--refs=2500", "--interval=200ms", "--duration=400ms"]
    result = run_benchmark(cluster, repository, "poll", *options)

    assert (result["ref_count"], result["poll.count"]) == (2500, 60)


def test_request_cost_runs_every_operation():
    command = [PROJECT_ROOT / "bench" / "run", "request-cost", "--git=git", "--divisor=10"]
    command += ["--dimensions=watchers", "--repetitions=1", "--pushes=2", "--runs=1"]
    # It starts three clusters and runs about 180 commands in sequence.
    output = run_command(command, timeout_seconds=900).stdout
    cases = {json.loads(line)["case"] for line in output.splitlines()}
    assert {"submit, watchers", "restart, watchers", "pushes beside 1200 watchers"} <= cases


def test_compare_runs_both_sides_over_tls(source, tmp_path):
    command = [PROJECT_ROOT / "bench" / "run", "compare", "storm", "--source", source, "--git=git"]
    command += ["--server-dir", tmp_path, "--runs=1", "--tls"]
    result = run_command([*command, "--clients=2", "--idle=0s"])

    samples = [json.loads(line) for line in result.stdout.splitlines()]
    assert [(sample["side"], sample["checkout.count"]) for sample in samples] == [
        ("weir", 2),
        ("peer", 2),
    ]
    assert "| checkout.p99_seconds |" in result.stderr
