"""Runs of lazy fetches become batches, within a budget."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.workspaces import count_lazy_fetches

MAX_FETCH_COUNT = 5


def push_commits(origin, changes):
    """Pushes one commit for each dictionary of paths and contents. None deletes a path."""
    stream = b""
    for index, files in enumerate(changes):
        stream += b"commit refs/heads/main\ncommitter T <t@example.com> %d +0000\ndata 0\n" % index
        for path, content in files.items():
            if content is None:
                stream += b"D %s\n" % path.encode()
                continue
            stream += b"M 100644 inline %s\ndata %d\n%s\n" % (path.encode(), len(content), content)
    origin.source.run("fast-import", "--quiet", stdin=stream)
    origin.push("main")


def make_versions(path, count):
    lines = [b"line %d of %s\n" % (index, path.encode()) for index in range(count)]
    for index in range(count):
        lines[index] = b"changed in version %d of %s\n" % (index, path.encode())
        yield {path: b"".join(lines)}


def check_command(origin, workspace, *arguments):
    count, output = count_lazy_fetches(workspace, *arguments)
    assert output == origin.source.run(*arguments).stdout
    assert 1 <= count <= MAX_FETCH_COUNT
    workspace.check_integrity()


@pytest.mark.parametrize("command", [["blame"], ["log", "-p", "--no-decorate", "--full-index"]])
def test_history_of_one_file(origin, command):
    pairs = zip(make_versions("src/file", 500), make_versions("src/other", 500))
    push_commits(origin, [change for pair in pairs for change in pair])
    workspace = origin.clone()
    check_command(origin, workspace, *command, "main", "--", "src/file")
    assert origin.source.resolve_revision("main~9:src/other") not in workspace.list_objects()


def test_log_of_every_file(origin):
    generator = random.Random(1)
    paths = [f"directory{index % 7}/file{index}" for index in range(60)]
    changes = [
        {path: b"%d %s\n" % (index, path.encode()) for path in generator.sample(paths, 3)}
        for index in range(300)
    ]
    push_commits(origin, changes)
    check_command(origin, origin.clone(), "log", "-p", "--no-decorate", "--full-index", "main")


def test_log_of_deletions(origin):
    files = {f"file{index}": b"%d\n" % index for index in range(60)}
    pairs = zip(({path: None} for path in files), make_versions("kept", 60))
    push_commits(origin, [files, *(change for pair in pairs for change in pair)])
    check_command(origin, origin.clone(), "log", "--format=%H", "-S7", "main")


def test_history_of_a_long_text_file(origin):
    generator = random.Random(1)
    words = [b"%x " % generator.getrandbits(40) for _ in range(500)]
    versions = [{"text": b"".join(generator.choices(words, k=90_000))} for _ in range(12)]
    push_commits(origin, versions)
    check_command(origin, origin.clone(), "log", "--format=%H", "-Sabc", "main")


def test_listing_of_a_directory(origin):
    paths = [f"library/{index % 10}/{index}" for index in range(300)]
    push_commits(origin, [{path: path.encode()} for path in paths + ["unrelated/file"]])
    workspace = origin.clone("--sparse-file", origin.write_sparse_file())
    check_command(origin, workspace, "ls-tree", "-r", "-l", "main", "library")
    assert origin.source.resolve_revision("main:unrelated/file") not in workspace.list_objects()


def test_single_miss_fetches_one_blob(origin):
    push_commits(origin, make_versions("file", 20))
    workspace = origin.clone()
    before = workspace.list_objects()
    workspace.run("show", "main~5:file")
    assert workspace.list_objects() - before == {origin.source.resolve_revision("main~5:file")}


def test_art_is_not_prefetched(origin):
    generator = random.Random(1)
    push_commits(origin, [{"texture": generator.randbytes(200_000)} for _ in range(10)])
    workspace = origin.clone()
    before = workspace.list_objects()
    for distance in range(1, 5):
        workspace.run("cat-file", "-s", f"main~{distance}:texture")
    assert len(workspace.list_objects() - before) == 4


def test_prefetch_stays_within_its_limit(origin):
    push_commits(origin, [{"file": b"%04d" % index * 250} for index in range(100)])
    workspace = origin.clone()
    # Each blob costs an eighth of its 1,000 bytes.
    workspace.run("config", "weir.prefetchLimit", "1300")
    before = workspace.list_objects()
    names = "".join(f"main~{distance}:file\n" for distance in (1, 2, 50, 70))
    workspace.run("cat-file", "--batch-check", stdin=names)
    assert len(workspace.list_objects() - before) == 4 + 10


def test_command_that_reads_the_predicted_blobs_gets_batches_past_the_limit(origin):
    push_commits(origin, [{"file": b"%04d" % index * 250} for index in range(400)])
    workspace = origin.clone()
    workspace.run("config", "weir.prefetchLimit", str(50 * 125))
    count, output = count_lazy_fetches(workspace, "log", "-p", "--format=%H", "--full-index")
    assert output == origin.source.run("log", "-p", "--format=%H", "--full-index", "main").stdout
    assert count <= 2 * 400 // 50 + 2


def test_many_unbatched_fetches_cause_one_warning(origin):
    generator = random.Random(1)
    push_commits(origin, [{f"art/{index}": generator.randbytes(140_000) for index in range(60)}])
    workspace = origin.clone("--sparse-file", origin.write_sparse_file())
    assert workspace.run("ls-tree", "-l", "main:art").stderr.count("'weir hydrate'") == 1


def test_pack_count_stays_bounded(origin):
    push_commits(origin, [{f"art/{index}": b"%d" % index for index in range(240)}])
    workspace = origin.clone("--sparse-file", origin.write_sparse_file())
    workspace.run("config", "weir.prefetchLimit", "0")
    assert count_lazy_fetches(workspace, "ls-tree", "-l", "main:art")[0] == 240
    # At most 128 packs are exempt for being recent.
    assert len(list((workspace.path / ".git/objects/pack").glob("*.pack"))) < 128 + 30
    workspace.check_integrity()


def test_concurrent_commands_survive_each_others_pack_merges(origin):
    push_commits(origin, [{f"{index % 4}/{index}": b"%d" % index for index in range(240)}])
    workspace = origin.clone("--sparse-file", origin.write_sparse_file())
    workspace.run("config", "weir.prefetchLimit", "0")
    commands = [["ls-tree", "-l", f"main:{index}"] for index in range(4)]
    with ThreadPoolExecutor(len(commands)) as pool:
        outputs = list(pool.map(lambda command: workspace.get_output(*command), commands))
    assert outputs == [origin.source.get_output(*command) for command in commands]
    workspace.check_integrity()
