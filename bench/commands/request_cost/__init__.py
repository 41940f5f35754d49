"""Runs each operation while one count that should not matter is multiplied by ten.

The base has a tenth of each of the studio's counts, and no watchers. A case is an operation and a
dimension. It has the medians of the larger scene, and their ratios to those of the base, which is
measured in turn. The servers' CPU time includes their idle work, such as heartbeats to watchers.
"""

import argparse
import contextlib
import dataclasses
import functools
import time
from typing import Iterator

from commands.request_cost.operations import OPERATIONS
from commands.request_cost.scene import Scene, Shape
from harness.context import Context, parse_count
from harness.programs import read_children_cpu_seconds
from harness.results import Metrics, compute_medians, compute_percentile
from harness.servers import REPOSITORY_NAME
from harness.watchers import run_watchers

FACTOR = 10
DIMENSIONS = [field.name for field in dataclasses.fields(Shape)]
PUSH_INTERVAL_SECONDS = 0.05
SETTLING_SECONDS = 2


@contextlib.contextmanager
def measure_cost(scene: Scene, samples: list[Metrics]) -> Iterator[None]:
    server_seconds, client_seconds = scene.server.read_cpu_seconds(), read_children_cpu_seconds()
    start_time = time.monotonic()
    yield
    wall_seconds = time.monotonic() - start_time
    samples.append(
        {
            "wall_seconds": wall_seconds,
            "client_cpu_seconds": read_children_cpu_seconds() - client_seconds,
            "server_cpu_seconds": scene.server.read_cpu_seconds() - server_seconds,
        }
    )


@contextlib.contextmanager
def open_scene(context: Context, shape: Shape) -> Iterator[Scene]:
    with (
        context.make_host() as (directory, programs),
        context.make_server_directory() as server_directory,
        Scene(shape, programs, directory) as scene,
    ):
        scene.start(server_directory, len(DIMENSIONS) * (context.options.repetitions + 1))
        yield scene


def compare_scenes(context: Context, dimension: str, scenes: list[Scene], first: int) -> None:
    """The first repetition is not counted. `first` is its number."""
    for name in context.options.operations:
        samples: list[list[Metrics]] = [[] for _ in scenes]
        for number in range(first, first + context.options.repetitions + 1):
            for scene, own_samples in zip(scenes, samples):
                OPERATIONS[name](scene, functools.partial(measure_cost, scene, own_samples), number)
        base, metrics = (compute_medians(own_samples[1:]) for own_samples in samples)
        ratios = {
            key.replace("seconds", "ratio"): value / base[key]
            for key, value in metrics.items()
            if base[key] > 0
        }
        context.results.add_sample(f"{name}, {dimension}", "weir", metrics | ratios)


def measure_push_latency(context: Context, scene: Scene, watcher_count: int) -> Metrics:
    """Every tenth push moves main, and so wakes a quarter of the watchers."""
    urls = [node.get_repository_url(REPOSITORY_NAME) for node in scene.server.cluster.nodes]
    durations = []
    with run_watchers(urls, watcher_count):
        time.sleep(SETTLING_SECONDS)
        cpu_seconds, start_time = scene.server.read_cpu_seconds(), time.monotonic()
        for index in range(context.options.pushes):
            scene.history.write_file("pushed", scene.generator.randbytes(100))
            update = {"main" if index % 10 == 0 else "busy": scene.history.add_commit()}
            push_time = time.monotonic()
            scene.history.push_refs(**update)
            durations.append(time.monotonic() - push_time)
            time.sleep(scene.generator.uniform(0, 2 * PUSH_INTERVAL_SECONDS))
        cpu_seconds = scene.server.read_cpu_seconds() - cpu_seconds
        core_count = cpu_seconds / (time.monotonic() - start_time)
    return {
        "push_p50_seconds": compute_percentile(durations, 50),
        "push_p99_seconds": compute_percentile(durations, 99),
        "server_core_count": core_count,
    }


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dimensions", nargs="*", choices=DIMENSIONS, default=DIMENSIONS)
    parser.add_argument("--operations", nargs="+", choices=OPERATIONS, default=list(OPERATIONS))
    parser.add_argument("--repetitions", type=parse_count, default=7, help="of each operation")
    parser.add_argument("--pushes", type=int, default=500, help="with and without watchers")
    parser.add_argument("--divisor", type=parse_count, default=1, help="of every count")


def run_benchmark(context: Context) -> None:
    options = context.options
    counts = {name: max(getattr(Shape, name) // options.divisor, FACTOR) for name in DIMENSIONS}
    base_counts = {name: count // FACTOR for name, count in counts.items()}
    base_shape = Shape(**base_counts | {"watchers": 0})
    if options.dimensions:
        with open_scene(context, base_shape) as base:
            for index, dimension in enumerate(options.dimensions):
                shape = dataclasses.replace(base_shape, **{dimension: counts[dimension]})
                with open_scene(context, shape) as scene:
                    first = index * (options.repetitions + 1)
                    compare_scenes(context, dimension, [base, scene], first)
    if options.pushes > 0:
        with open_scene(context, base_shape) as scene:
            for count in [0, counts["watchers"]] * options.runs:
                metrics = measure_push_latency(context, scene, count)
                context.results.add_sample(f"pushes beside {count} watchers", "weir", metrics)
