"""Times a developer's and an artist's commands in a profile of a tree of 2 million files."""

import argparse
import contextlib
import time
from pathlib import Path
from typing import Any

from commands.small_sync import FILES_PER_TEAM, SHAPES, generate_history
from harness.context import Context, parse_count
from harness.programs import BenchmarkError, check_equal, read_children_cpu_seconds
from harness.servers import WeirCluster

AREA_FILE_COUNT = SHAPES["huge"][1] * FILES_PER_TEAM
EDITED_PATH = "area-0/team-20/part-0/file-1.c"
# Git reads a file again if it was written in the same second as the index.
RACY_SECONDS = 1.1


class Session:
    """One workspace, and a colleague who lands a commit whenever it is asked to."""

    def __init__(self, context: Context, url: str, directory: Path) -> None:
        self.context, self.programs = context, context.programs
        self.url, self.source, self.workspace = url, directory / "source.git", directory / "work"
        self.edit_count = 0

    def measure(self, case: str, program: str, *arguments: Any) -> bytes:
        run = self.programs.run_git if program == "git" else self.programs.run_weir
        start_time, start_cpu_seconds = time.monotonic(), read_children_cpu_seconds()
        output = run(self.workspace, *arguments)
        metrics = {
            "wall_seconds": time.monotonic() - start_time,
            "cpu_seconds": read_children_cpu_seconds() - start_cpu_seconds,
        }
        self.context.results.add_sample(f"{program} {case}", "weir", metrics)
        return output

    def edit_file(self) -> None:
        self.edit_count += 1
        (self.workspace / EDITED_PATH).write_text(f"edit {self.edit_count}\n")

    def land_other_commit(self) -> None:
        """It edits ten files of the profile, and adds one."""
        self.edit_count += 1
        self.programs.run_git(self.source, "fetch", self.url, "+main:main")
        stream = "commit refs/heads/main\ncommitter B <b@example.com> 1700000000 +0000\ndata 0\n"
        stream += "from refs/heads/main^0\n"
        names = [f"team-{team}/part-0/file-0.c" for team in range(10)]
        for name in [*names, f"team-0/new-{self.edit_count}.c"]:
            stream += f"M 100644 inline area-0/{name}\ndata <<END\nother {self.edit_count}\nEND\n"
        self.programs.run_git(self.source, "fast-import", stdin=stream.encode())
        self.programs.run_git(self.source, "push", self.url, "main")

    def measure_developer(self) -> None:
        time.sleep(RACY_SECONDS)
        for _ in range(2):
            self.programs.run_git(self.workspace, "status")
        self.measure("status", "git", "status")
        self.edit_file()
        self.measure("stash", "git", "stash")
        self.measure("stash pop", "git", "stash", "pop")
        self.measure("add", "git", "add", EDITED_PATH)
        self.measure("commit", "git", "commit", "-m", "Edit")
        self.measure("switch", "git", "switch", "--detach", "HEAD^")
        self.programs.run_git(self.workspace, "switch", "main")
        self.land_other_commit()
        self.programs.run_weir(self.workspace, "fetch")
        self.measure("rebase", "git", "rebase", "origin/main")
        self.land_other_commit()
        self.measure("sync beside a commit", "weir", "sync")
        output = self.measure("status after a sync", "git", "status", "--porcelain")
        check_equal("status", output, b"")
        self.programs.run_weir(self.workspace, "submit")

    def measure_artist(self) -> None:
        paths_by_case: dict[str, list[str]] = {"submit -m PATH": [EDITED_PATH], "submit -m": []}
        for case, paths in paths_by_case.items():
            self.measure("edit", "weir", "edit", EDITED_PATH)
            self.edit_file()
            self.measure("status", "weir", "status")
            self.land_other_commit()
            self.measure(case, "weir", "submit", "-m", "Edit", *paths)
            landed = self.programs.run_git(self.workspace, "show", f"origin/main:{EDITED_PATH}")
            check_equal("landed content", landed, (self.workspace / EDITED_PATH).read_bytes())
        self.programs.run_weir(self.workspace, "edit", EDITED_PATH)
        self.edit_file()
        self.measure("revert", "weir", "revert", EDITED_PATH)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--files", type=parse_count, default=60_000, help="in the profile")
    parser.add_argument("--locks", type=int, default=0, help="further locks that the user holds")
    parser.add_argument("--clone-option", action="append", default=[])
    parser.set_defaults(runs=5)


def run_benchmark(context: Context) -> None:
    programs, options = context.programs, context.options
    with context.make_server_directory() as path, WeirCluster(path) as server:
        with context.make_work_directory() as directory:
            session = Session(context, server.get_url(), directory)
            programs.import_history(session.source, "".join(generate_history(*SHAPES["huge"], 0)))
            programs.run_git(session.source, "push", session.url, "main")
            areas = range(max(1, options.files // AREA_FILE_COUNT))
            (directory / "profile").write_text("".join(f"area-{area}\n" for area in areas))
            arguments = ["--sparse-file", "profile", *options.clone_option]
            programs.run_weir(directory, "clone", session.url, session.workspace, *arguments)
            if options.locks:
                names = "".join(f"area-0/reserved-{number}\n" for number in range(options.locks))
                lock = ["lock", "--new", "--stdin"]
                programs.run_weir(session.workspace, *lock, stdin=names.encode())
            try:
                for _ in range(options.runs):
                    session.measure_developer()
                    session.measure_artist()
            finally:
                with contextlib.suppress(BenchmarkError):  # A small workspace has no monitor.
                    programs.run_git(session.workspace, "fsmonitor--daemon", "stop")
