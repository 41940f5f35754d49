"""What `weir sync --clean` costs in a workspace with real files."""

import os


def test_clean_runs_git_clean_only_if_a_path_is_neither_tracked_nor_ignored(origin, tmp_path):
    origin.commit({"a/b/file": "1", ".gitignore": "*.o\nout/\n"})
    workspace = origin.clone()

    def runs_git_clean():
        trace = tmp_path / "trace"
        trace.write_text("")
        workspace.run_weir("sync", "--force", "--clean", env={"GIT_TRACE": str(trace)})
        return "git clean" in trace.read_text()

    (workspace.path / "out").mkdir()
    for path in ("out/program", "a/b/file.o"):
        (workspace.path / path).write_text("output")
    assert not runs_git_clean()
    (workspace.path / "a/b/empty").mkdir()
    assert runs_git_clean()
    assert sorted(os.listdir(workspace.path / "a/b")) == ["file", "file.o"]
