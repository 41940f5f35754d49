"""The last lines of the logs of nodes, daemons and peer programs, for the report of a failure."""

import subprocess
from pathlib import Path

MAX_LOG_COUNT = 10
MAX_LINE_COUNT = 15
MAX_LINE_LENGTH = 300
SECONDARY_LOG_NAMES = ("dev-cluster.log", "etcd.log")


def find_logs(directory: Path, start_time: float) -> list[Path]:
    """Returns the logs below `directory` that were written after the Unix time `start_time`."""
    # RocksDB's numbered logs are binary. The timeout is for a mount whose process is paused.
    command = ["find", str(directory), "-ignore_readdir_race", "-xdev", "-type", "f"]
    command += ["(", "-name", "*.log", "!", "-name", "[0-9]*", "-o", "-path", "*/weir/*/log", ")"]
    command += ["-size", "+0", "-newermt", f"@{start_time}", "-print0"]
    output = subprocess.run(["timeout", "-sKILL", "20", *command], capture_output=True).stdout
    paths = [Path(name) for name in output.decode(errors="replace").split("\0") if name]
    return sorted(paths, key=lambda path: (path.name in SECONDARY_LOG_NAMES, path))


def format_log_tails(paths: list[Path]) -> str:
    lines = []
    for path in paths[:MAX_LOG_COUNT]:
        command = ["tail", "--lines", str(MAX_LINE_COUNT), str(path)]
        text = subprocess.run(command, capture_output=True).stdout.decode(errors="replace")
        lines += [f"--- {path}", *(line[:MAX_LINE_LENGTH] for line in text.splitlines())]
    return "\n".join(lines + [f"--- not shown: {path}" for path in paths[MAX_LOG_COUNT:]])
