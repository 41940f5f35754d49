"""Compares the bytes and the time of one shallow agent's moves with their direct differences.

Every side makes the same clones and syncs in turn: from empty machines, from old bases, and along
the pushes of `fleet traffic`. The agent is alone, so it pays for every bundle that it needs.
"""

import argparse
import contextlib
import os
import random
import statistics
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, NamedTuple, Optional

from commands.fleet.direct_bytes import create_direct_pack
from commands.fleet.traffic_history import JOB_WEIGHTS, Push, TrafficHistory, draw_kind
from harness.context import Context, parse_count
from harness.git_peer import GitPeer, prepare_repository
from harness.programs import Programs, check_equal, read_children_cpu_seconds
from harness.results import PEER_SIDE, Metrics, compute_percentile
from harness.servers import Server, WeirCluster

PUSHES_PER_JOB = 46  # Those of `fleet traffic` during an agent's mean pause.
RECENT_CHANGE_COUNT = 10
RECENT_TARGET_COUNT = 300


class Move(NamedTuple):
    case: str
    target: str


@dataclass
class Side:
    name: str
    server: Server
    weir: Optional[Path]  # None for Git.

    def move_workspace(self, programs: Programs, workspace: Path, commit: str) -> None:
        url = self.server.get_url()
        if self.weir and workspace.exists():
            programs.run(self.weir, "-C", workspace, "sync", "--force", "--clean", commit)
        elif self.weir:
            programs.run(self.weir, "clone", url, workspace, "--depth=1", f"--revision={commit}")
        else:
            if not workspace.exists():
                programs.run(programs.git, "init", "--template=", workspace)
            # Git offers only refs as haves. This is the agent's whole tree, so it has no filter.
            programs.run_git(workspace, "fetch", "--depth=1", url, f"+{commit}:refs/job")
            programs.run_git(workspace, "checkout", "--force", commit)
            programs.run_git(workspace, "clean", "-ffd")

    def measure_move(self, programs: Programs, workspace: Path, commit: str) -> Metrics:
        def read_counters() -> dict[str, float]:
            return {
                "bytes": self.server.read_sent_bytes(),
                "server_cpu_seconds": self.server.read_cpu_seconds(),
                "client_cpu_seconds": read_children_cpu_seconds(),
            }

        start_counters, start_time = read_counters(), time.monotonic()
        self.move_workspace(programs, workspace, commit)
        sample = {"seconds": time.monotonic() - start_time}
        self.server.wait_for_accounting()
        sample |= {name: value - start_counters[name] for name, value in read_counters().items()}
        check_working_tree(programs, workspace, commit)
        return sample


def check_working_tree(programs: Programs, workspace: Path, commit: str) -> None:
    """Uses a new index, which has no file times, so that Git hashes every file."""
    check_equal("HEAD", programs.run_git(workspace, "rev-parse", "HEAD").decode().strip(), commit)
    index = workspace.with_suffix(".index")
    programs.run_git(workspace, "read-tree", "HEAD", GIT_INDEX_FILE=str(index))
    status = programs.run_git(workspace, "status", "--porcelain", GIT_INDEX_FILE=str(index))
    check_equal("status", status, b"")
    index.unlink()


def draw_jobs(generator: random.Random, pushes: list[Push], job_count: int) -> list[Move]:
    """Each job sees PUSHES_PER_JOB more of `pushes`, and chooses as in `fleet traffic`."""
    jobs = []
    for index in range(job_count):
        kind = draw_kind(generator, JOB_WEIGHTS)
        seen = pushes[: len(pushes) - (job_count - index - 1) * PUSHES_PER_JOB]
        tips = {push.branch: push.commit for push in seen if push.branch.startswith(kind)}
        if tips:
            jobs.append(Move(kind, generator.choice(list(tips.values())[-RECENT_CHANGE_COUNT:])))
    return jobs


def plan_agents(context: Context, source: Path) -> list[list[Move]]:
    """Adds the pushes to `source`. Returns each agent's moves, of which the first is its clone."""
    options, programs = context.options, context.programs
    generator = random.Random(options.seed)
    command = ["rev-list", "--first-parent", f"-{RECENT_TARGET_COUNT + 2 * max(options.ages)}"]
    commits = programs.run_git(source, *command, "HEAD").decode().split()
    agents = []
    for age in options.ages * options.agents:
        target_index = generator.randrange(min(RECENT_TARGET_COUNT, len(commits) // 2))
        base_index = min(target_index + generator.randint(age // 2, 2 * age), len(commits) - 1)
        base, target = commits[base_index], commits[target_index]
        agents.append([Move("empty", base), Move(f"age {age}", target)])
    if options.branch:
        tips = programs.run_git(source, "rev-parse", "HEAD", *options.branch).decode().split()
        switches = [Move("branch", tip) for tip in generator.sample(tips[1:], len(tips) - 1)]
        agents.append([Move("empty", tips[0]), *switches])
    history = TrafficHistory(programs, source, options.seed)
    pushes = history.create_pushes(commits[: max(options.ages)], options.jobs * PUSHES_PER_JOB)
    tips_by_branch = {push.branch: push.commit for push in pushes}
    updates = [f"update refs/heads/traffic/{name} {tip}\n" for name, tip in tips_by_branch.items()]
    programs.run_git(source, "update-ref", "--stdin", stdin="".join(updates).encode())
    return [*agents, [Move("empty", commits[0]), *draw_jobs(generator, pushes, options.jobs)]]


@contextlib.contextmanager
def start_side(context: Context, name: str, source: Path) -> Iterator[Side]:
    options, programs = context.options, context.programs
    with context.make_server_directory() as directory:
        if name == PEER_SIDE:
            prepare_repository(programs.git, source, directory / "packed")
            with GitPeer(directory / "peer", programs.git, directory / "packed") as peer:
                yield Side(name, peer, None)
            return
        binaries = (options.old_bin if name == "old" else options.bin).resolve()
        os.environ["WEIR_BIN_DIR"] = str(binaries)
        with WeirCluster(directory, voters=1) as cluster:
            programs.run_git(source, "push", cluster.get_url(), "HEAD:refs/heads/main")
            programs.run_git(source, "push", cluster.get_url(), "refs/heads/*:refs/heads/source/*")
            cluster.wait_until_idle()
            yield Side(name, cluster, binaries / "weir")


def summarize_samples(samples: list[Metrics]) -> Metrics:
    metrics = {"count": float(len(samples))}
    for name in ("bytes_over_direct", "bytes", "seconds"):
        for percent in (50, 99):
            values = [sample[name] for sample in samples]
            metrics[f"{name}_p{percent}"] = compute_percentile(values, percent)
    for name in ("server_cpu_seconds", "client_cpu_seconds"):
        metrics[name] = statistics.mean(sample[name] for sample in samples)
    return metrics


def measure_agent(
    context: Context, sides: list[Side], source: Path, moves: list[Move]
) -> Iterator[tuple[str, str, Metrics]]:
    """Yields the case, the side and the sample of each move."""
    with contextlib.ExitStack() as stack:
        hosts = [stack.enter_context(context.make_host()) for _ in sides]
        base = None
        for case, target in moves:
            if target == base:
                continue
            direct_bytes = len(create_direct_pack(context.programs, source, base, target))
            for side, (directory, programs) in zip(sides, hosts):
                sample = side.measure_move(programs, directory / "workspace", target)
                ratio = sample["bytes"] / direct_bytes
                yield case, side.name, {**sample, "bytes_over_direct": ratio}
            base = target


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("source", type=Path, help="a bare SHA-1 repository, which is only read")
    parser.add_argument("--old-bin", type=Path, help="another build of the servers and the client")
    parser.add_argument("--no-peer", action="store_true", help="leaves out Git's server")
    parser.add_argument("--ages", type=parse_count, nargs="+", default=[100, 1000], help="commits")
    parser.add_argument("--agents", type=parse_count, default=5, help="for each age")
    parser.add_argument("--branch", action="append", default=[], help="of the source, to switch to")
    parser.add_argument("--jobs", type=parse_count, default=30, help="along the added pushes")
    parser.add_argument("--seed", type=int, default=1)


def run_benchmark(context: Context) -> None:
    options, programs = context.options, context.programs
    names = [PEER_SIDE] * (not options.no_peer) + ["old"] * bool(options.old_bin) + ["weir"]
    with context.make_server_directory() as source, contextlib.ExitStack() as stack:
        command = ["clone", "--bare", "--single-branch", "--no-tags", options.source.resolve(), "."]
        programs.run_git(source, *command)
        for branch in options.branch:
            programs.run_git(source, "fetch", "--no-tags", "origin", f"{branch}:{branch}")
        agents = plan_agents(context, source)
        sides = [stack.enter_context(start_side(context, name, source)) for name in names]
        samples = defaultdict(list)
        for moves in agents:
            for case, side, sample in measure_agent(context, sides, source, moves):
                samples[case, side].append(sample)
    for (case, side), case_samples in sorted(samples.items()):
        context.results.add_sample(case, side, summarize_samples(case_samples))
