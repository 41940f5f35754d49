"""`weir-bench generate`, checked with stock Git."""

import json
import os
import zlib

import pytest

from support.programs import find_program, run_command


def generate(directory, *options, prefix=()):
    command = [*prefix, find_program("weir-bench"), "generate", directory, *options]
    return json.loads(run_command(command).stdout)


def list_pack_names(directory):
    return sorted(path.name for path in (directory / "objects" / "pack").iterdir())


@pytest.mark.parametrize(
    "options",
    [
        ["--object-format=sha1"],
        ["--object-format=sha256", "--seed=2"],
        ["--commits=4", "--files=200", "--refs=0"],
        ["--preset=deep", "--commits=3000", "--files=200"],
        ["--preset=studio", "--commits=1000", "--files=5000", "--refs=100"],
    ],
    ids=" ".join,
)
def test_repository_is_valid_and_has_no_unreachable_or_repeated_object(git, tmp_path, options):
    result = generate(tmp_path / "r.git", *options)

    repository = git.open(tmp_path / "r.git")
    assert repository.get_output("fsck", "--full", "--strict", "--unreachable") == ""
    # verify-pack fails on a repeated object.
    repository.run("verify-pack", next(repository.path.glob("objects/pack/*.idx")))
    assert int(repository.get_output("rev-list", "--all", "--count")) == result["commit_count"]
    assert len(repository.get_output("for-each-ref").splitlines()) == result["ref_count"]
    listing = repository.get_output("cat-file", "--batch-all-objects", "--batch-check")
    blob_sizes = [int(line.split()[2]) for line in listing.splitlines() if " blob " in line]
    assert len(blob_sizes) == result["blob_count"]
    assert sum(blob_sizes) == result["logical_blob_bytes"]


def test_pack_depends_on_the_seed_and_not_on_the_core_count(tmp_path):
    one_core = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]
    generate(tmp_path / "all-cores.git", "--seed=7")
    generate(tmp_path / "one-core.git", "--seed=7", prefix=one_core)
    generate(tmp_path / "other-seed.git", "--seed=8")

    expected = list_pack_names(tmp_path / "all-cores.git")
    assert list_pack_names(tmp_path / "one-core.git") == expected
    assert list_pack_names(tmp_path / "other-seed.git") != expected


def test_storm_preset_has_the_documented_shape(git, tmp_path):
    generate(tmp_path / "r.git", "--preset=storm", "--commits=1000", "--files=2000")
    repository = git.open(tmp_path / "r.git")

    def compute_compression_ratio(extension):
        listing = repository.get_output("ls-tree", "-r", "HEAD").splitlines()
        ids = [line.split()[2] for line in listing if line.endswith(extension)][:30]
        blobs = [repository.run("cat-file", "blob", id, binary=True).stdout for id in ids]
        return sum(map(len, blobs)) / sum(len(zlib.compress(blob)) for blob in blobs)

    assert len(repository.get_output("diff", "--name-only", "HEAD^", "HEAD").splitlines()) == 800
    assert int(repository.get_output("rev-list", "--merges", "--count", "HEAD")) > 20
    assert repository.get_output("log", "--format=%h", "-M100%", "--diff-filter=R") != ""
    assert 2.5 < compute_compression_ratio(".cpp") < 4
    assert compute_compression_ratio(".png") < 1.01
    for directory in repository.get_output("show", "HEAD:.weir/profiles/team-00").splitlines():
        assert repository.get_output("cat-file", "-t", f"HEAD:{directory}") == "tree"


def test_studio_preset_has_the_documented_shape(git, tmp_path):
    generate(tmp_path / "r.git", "--preset=studio", "--commits=1000", "--files=20000", "--refs=0")
    repository = git.open(tmp_path / "r.git")

    def list_lines(*arguments):
        return repository.get_output(*arguments).splitlines()

    edits = list_lines("log", "--all", "--no-merges", "--format=", "--raw", "--diff-filter=M")
    assert 25 < len(edits) / len(list_lines("rev-list", "--all", "--no-merges")) < 35
    for number in range(1, 9):
        assert len(list_lines("rev-list", f"main..release/{number}")) == 10
    first_directories, last_directories = (
        set(list_lines("ls-tree", "-rd", "--name-only", commit))
        for commit in (repository.get_output("rev-list", "--max-parents=0", "main"), "main")
    )
    assert len(first_directories) == len(last_directories)
    assert first_directories != last_directories


def test_a_history_that_ends_before_the_merge_keeps_its_ids(git, tmp_path):
    options = ["--preset=studio", "--commits=300", "--files=2000", "--refs=10"]
    generate(tmp_path / "whole.git", *options, "--extra-merges=1")
    generate(tmp_path / "part.git", *options, "--before-merge")
    whole, part = git.open(tmp_path / "whole.git"), git.open(tmp_path / "part.git")
    merge = whole.get_output("rev-list", "--first-parent", "--merges", "-2", "main").split()[1]
    assert part.resolve_revision("main") == whole.resolve_revision(f"{merge}~2")
    part.run("fsck", "--unreachable")


@pytest.mark.parametrize("preset", ["full", "art", "art-4gb"])
def test_the_merge_of_a_whole_tree_storm_changes_the_large_file(git, tmp_path, preset):
    options = [f"--preset={preset}", "--commits=50", "--files=200", "--large-file=33MiB"]
    generate(tmp_path / "r.git", *options)
    repository = git.open(tmp_path / "r.git")

    paths = repository.get_output("diff", "--name-only", "HEAD^", "HEAD").splitlines()
    rows = [line.split() for line in repository.get_output("ls-tree", "-rl", "HEAD").splitlines()]
    assert len(paths) == 180
    assert [path in paths for *_, size, path in rows if int(size) == 33 * 2**20] == [True]


def test_size_option_scales_the_art(tmp_path):
    options = ["--preset=standin", "--commits=100", "--files=200", "--size=32MiB"]
    result = generate(tmp_path / "r.git", *options)

    assert result["logical_blob_bytes"] == pytest.approx(32 * 2**20, rel=0.05)
    assert result["stored_blob_bytes"] < result["logical_blob_bytes"]


@pytest.mark.parametrize(
    "name, options, message",
    [
        ("existing", [], "already exists"),
        ("new", ["--commits=1"], "--commits"),
        ("new", ["--object-format=md5"], "md5"),
        ("new", ["--preset=deep", "--size=1GiB"], "preset deep has none"),
        ("new", ["--preset=deep", "--commits=9", "--large-file=1MiB"], "--large-file needs art"),
    ],
)
def test_bad_input_is_named_and_changes_nothing(tmp_path, name, options, message):
    (tmp_path / "existing").mkdir()
    command = [find_program("weir-bench"), "generate", tmp_path / name, *options]
    result = run_command(command, check=False)

    assert result.returncode != 0
    assert message in result.stderr
    assert [path.name for path in tmp_path.rglob("*")] == ["existing"]


def test_a_streamed_repository_equals_the_written_one(git, cluster, tmp_path):
    generate(tmp_path / "r.git")
    generate(f"--url={cluster.nodes[0].url}", "--repo=streamed")

    clone = git.clone(cluster.get_url("streamed"), tmp_path / "clone", "--mirror")
    clone.run("fsck", "--full")
    assert clone.get_output("show-ref") == git.open(tmp_path / "r.git").get_output("show-ref")
