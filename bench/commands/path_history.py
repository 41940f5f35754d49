"""Times `weir log` and `weir blame` in a shallow workspace, beside Git in the full repository.

`--source` is a bare repository with one pack. The paths are files that sampled commits of HEAD
change, so busy ones are more likely, and their directories. An answer that differs from Git's
counts in `differences`. One that only ends where Git follows a copy counts in `ends_at_copy`.
"""

import argparse
import json
import random
import re
import time
from pathlib import Path
from typing import Any, Callable

from commands.long_history import import_pack
from harness.context import Context
from harness.servers import WeirCluster


class Comparison:
    def __init__(self, context: Context, workspace: Path) -> None:
        self.context = context
        self.workspace = workspace

    def run_git(self, *arguments: str) -> str:
        command = ["--literal-pathspecs", "-c", "core.quotePath=false", *arguments]
        output = self.context.programs.run_git(self.context.options.source, *command)
        return output.decode(errors="replace")

    def run_weir(self, *arguments: str) -> list[Any]:
        output = self.context.programs.run_weir(self.workspace, "--json", *arguments)
        return [json.loads(line) for line in output.splitlines()]

    def compare_answers(
        self, case: str, path: str, get_actual: Callable[[], list], get_expected: Callable[[], list]
    ) -> None:
        start = time.monotonic()
        actual = get_actual()
        middle = time.monotonic()
        expected = get_expected()
        metrics = {"seconds": middle - start, "git_seconds": time.monotonic() - middle}
        ends_at_copy = actual != expected and actual + ["copy"] == expected[: len(actual) + 1]
        differs = actual != [item for item in expected if item != "copy"] and not ends_at_copy
        metrics |= {"items": len(actual), "differences": differs, "ends_at_copy": ends_at_copy}
        self.context.results.add_sample(case, "weir", metrics)
        if differs:
            print(f"{case} of {path} differs from Git's", flush=True)

    def compare_log(self, case: str, path: str, follows: bool) -> None:
        def get_actual() -> list[str]:
            options = [] if follows else ["--no-follow"]
            return [item["id"] for item in self.run_weir("log", "-n100", *options, "--", path)]

        def get_expected() -> list[str]:
            options = ["--follow", "--name-status"] if follows else []
            output = self.run_git("log", "-n100", "--format=%H", *options, "--", path)
            items = re.findall(r"(?m)^(?:[0-9a-f]{40}$|C(?=\d+\t))", output)
            return ["copy" if item == "C" else item for item in items]

        self.compare_answers(case, path, get_actual, get_expected)

    def compare_blame(self, path: str) -> None:
        def get_actual() -> list[tuple[str, int]]:
            ranges = self.run_weir("blame", "--", path)[0]["ranges"]
            return [
                (item["commit"], item["original_start"] + offset)
                for item in ranges
                for offset in range(item["count"])
            ]

        def get_expected() -> list[tuple[str, int]]:
            output = self.run_git("blame", "--porcelain", "HEAD", "--", path)
            return [(c, int(line)) for c, line in re.findall(r"(?m)^([0-9a-f]{40}) (\d+) ", output)]

        if "\0" not in self.run_git("cat-file", "blob", f"HEAD:{path}")[:8000]:
            self.compare_answers("blame", path, get_actual, get_expected)

    def sample_files(self, file_count: int) -> list[str]:
        generator = random.Random(1)
        commits = self.run_git("rev-list", "--no-merges", "HEAD").split()
        present = set(self.run_git("ls-tree", "-rz", "--name-only", "HEAD").split("\0")[:-1])
        files: dict[str, None] = {}
        for commit in generator.sample(commits, len(commits)):
            changed = self.run_git("diff-tree", "-r", "-z", "--name-only", commit).split("\0")
            if paths := sorted(present.intersection(changed)):
                files[generator.choice(paths)] = None
            if len(files) == file_count:
                break
        return list(files)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--source", type=Path, required=True, help="such as the preset deep")
    parser.add_argument("--files", type=int, default=20, help="how many paths to sample")


def run_benchmark(context: Context) -> None:
    with context.make_server_directory() as directory, context.make_work_directory() as work:
        with WeirCluster(directory / "cluster", voters=1) as server:
            import_pack(context, "weir", server)
            [index] = server.cluster.voters[0].data_dir.glob("repositories/*/path-index")
            metrics = {"file_bytes": index.stat().st_size, "cpu_seconds": server.read_cpu_seconds()}
            context.results.add_sample("index", "weir", metrics)
            context.programs.run_weir(work, "clone", "--depth=1", server.get_url(), "workspace")
            comparison = Comparison(context, work / "workspace")
            files = comparison.sample_files(context.options.files)
            for path in files:
                comparison.compare_log("file", path, follows=True)
                comparison.compare_log("file, no-follow", path, follows=False)
                comparison.compare_blame(path)
            for path in sorted({str(Path(file).parent) for file in files} - {"."}):
                comparison.compare_log("directory", path, follows=False)
