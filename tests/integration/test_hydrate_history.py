"""`weir hydrate --history`, which follows renames."""

import pytest
from support.workspaces import count_lazy_fetches


def make_text(name, line_count):
    return "".join(f"line {number} of {name}\n" for number in range(line_count))


@pytest.mark.parametrize("uses_profile", [False, True])
def test_blame_fetches_nothing_after_renames(origin, uses_profile):
    unrelated = origin.commit({"old/first": make_text("a", 98), "old/unrelated": "version 1"})
    origin.commit({"old/first": make_text("a", 99), "old/unrelated": "version 2"})
    origin.commit({"old/first": None, "old/second": make_text("a", 99)})
    origin.commit({"old/second": make_text("a", 100)})
    origin.commit({"old/second": None, "old/unrelated": None, "src/third": make_text("a", 110)})
    origin.commit({"src/third": make_text("a", 111)})
    options = ["--sparse-file", origin.write_sparse_file("src")] if uses_profile else []
    workspace = origin.clone(*options)
    workspace.run_weir("hydrate", "--history", *([] if uses_profile else ["src"]))
    fetch_count, output = count_lazy_fetches(workspace, "blame", "src/third")
    assert fetch_count == 0 and "old/first" in output and "old/second" in output
    blob = origin.source.resolve_revision(f"{unrelated}:old/unrelated")
    assert f"?{blob}" in workspace.get_output("rev-list", "--objects", "--missing=print", "HEAD")
