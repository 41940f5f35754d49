"""Times the checkout storm with real clients on separate machines.

`plan` writes a directory that every machine needs a copy of. Then every machine runs `prepare`, and
then `storm` or `clone`, with its own --machine number: the servers come first, then the observer,
and the rest are agents. The machines talk to each other only through the repository. `report`
reads their outputs.
`advance` leads from one storm to the next, with another merge and without new clones.
`traffic` replaces the storm by pushes that never stop, and jobs at different commits.
`watch` simulates the developers, on one more machine.
`local` does all of that on this machine, and `one-agent` compares one agent there with the floor.
"""

import argparse
import dataclasses
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from commands.fleet.agent_machine import AgentMachine
from commands.fleet.developers import DeveloperMachine
from commands.fleet.faults import FAULTS
from commands.fleet.floor import FloorAgentMachine, FloorServerMachine
from commands.fleet.machine import TIMEOUT_SECONDS, Machine
from commands.fleet.observer import ObserverMachine
from commands.fleet.plan import Plan, Scenario, create_plan
from commands.fleet.report import add_run_results, read_runs, summarize_run
from commands.fleet.server import ServerMachine
from commands.fleet.time_tables import format_time_tables
from commands.fleet.traffic import TrafficAgentMachine, TrafficServerMachine
from harness.context import Context, parse_count
from harness.programs import BenchmarkError

AGENT_CORE_COUNT = 2
ONE_AGENT_METRICS = ("failures", "tree_p50", "process_", "sync_")


def list_machine_types(step: str, scenario: Scenario) -> list[type[Machine]]:
    """Returns the types of a server, of the observer and of an agent machine."""
    if step == "watch":
        return [DeveloperMachine] * 3
    if scenario.side == "floor":
        if step in ("traffic", "clone"):
            raise BenchmarkError(f"the side floor has no step {step}")
        return [FloorServerMachine, Machine, FloorAgentMachine]
    if step == "traffic":
        if not scenario.agent_machines:
            raise BenchmarkError("the step traffic needs --agent-machines")
        return [TrafficServerMachine, Machine, TrafficAgentMachine]
    return [ServerMachine, ObserverMachine, AgentMachine]


def run_step(context: Context, step: str, machine_index: int, side: str, label: str) -> None:
    options = context.options
    plan = Plan.load(options.plan, options.merge)
    values = {field.name: getattr(options, field.name) for field in dataclasses.fields(Scenario)}
    scenario = dataclasses.replace(Scenario(**values), side=side)
    directory = (options.work_dir / f"machine-{machine_index}").resolve()
    directory = directory / "floor" if side == "floor" else directory
    role_index = max(0, min(machine_index - len(plan.servers) + 1, 2))
    machine_type = list_machine_types(step, scenario)[role_index]
    machine = machine_type(plan, scenario, machine_index, directory, context.programs.git)
    record = getattr(machine, f"run_{step}")()
    if record:
        options.output.mkdir(parents=True, exist_ok=True)
        name = options.name or side
        record |= {"label": label, "step": step, "side": name, "target": plan.target}
        record |= {"machine": machine_index, "is_floor": side == "floor"}
        path = options.output / f"{label}-{name}-{step}-{machine_index}.json"
        path.write_text(json.dumps(record))


def run_locally(context: Context) -> None:
    options = context.options
    machines = range(len(Plan.load(options.plan).servers) + 2)

    def run_everywhere(step: str, side: str, label: str) -> None:
        with ThreadPoolExecutor(len(machines)) as pool:
            list(pool.map(lambda index: run_step(context, step, index, side, label), machines))

    for index, side in enumerate([options.side, options.against] * options.runs):
        try:
            run_everywhere("prepare", side, f"{index:02}")
            run_everywhere(options.local_step, side, f"{index:02}")
        finally:
            run_everywhere("stop", side, "")


def compare_one_agent(context: Context) -> None:
    """Reports only what does not depend on this machine's other work."""
    options = context.options
    options.work_dir.mkdir(parents=True, exist_ok=True)
    with context.make_work_directory() as directory:
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-AGENT_CORE_COUNT:]))
        options.agent_cores = options.agent_cores or cores
        options.work_dir, options.plan = directory, directory / "plan"
        options.output = directory / "output"
        options.against, options.agent_machines, options.topic_seconds = "floor", 1, 1
        options.load_seconds = TIMEOUT_SECONDS
        create_plan(context)
        run_locally(context)
        context.results.reference_side = "floor"
        for (_, _, side), records in read_runs(options.output).items():
            metrics = summarize_run(records)
            names = [name for name in metrics if name.startswith(ONE_AGENT_METRICS)]
            context.results.add_sample("one agent", side, {name: metrics[name] for name in names})


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steps = ["plan", "prepare", "storm", "advance", "clone", "watch", "stop", "serve"]
    steps += ["traffic", "report", "local", "one-agent"]
    parser.add_argument("step", choices=steps)
    parser.add_argument("--plan", type=Path, help="the directory that `plan` creates")
    parser.add_argument("--output", type=Path, default=Path("."), help="the machines' records")
    parser.add_argument("--direct-source", type=Path, help="of `report`: has the jobs' commits")
    group = parser.add_argument_group("options of `plan`")
    group.add_argument("--servers", nargs="+", default=["127.0.0.1:7443"], help="4 ports each")
    group.add_argument("--edges", type=int, default=0, help="how many of the last are edges")
    group.add_argument("--generator", default="--preset full --seed 5201", help="for `generate`")
    group.add_argument("--source", help="a repository that every server and the observer can clone")
    group.add_argument("--merges", type=int, default=1, help="one for each storm")
    group.add_argument("--bases", type=int, default=300, help="commits before each merge")
    group.add_argument("--large", action="store_true", help="for a repository like `studio`")
    group = parser.add_argument_group("options of the steps on each machine")
    group.add_argument("--machine", type=int, default=0)
    group.add_argument("--merge", type=int, default=0, help="which of the plan's --merges, from 0")
    group.add_argument("--agent-machines", type=int, default=0, help="to wait for; 0 uses timers")
    group.add_argument("--label", default="0", help="names the run; runs are sorted by it")
    group.add_argument("--name", help="names the side in the report")
    group.add_argument("--side", choices=["weir", "peer", "floor"], default="weir")
    group.add_argument("--against", choices=["peer", "floor"], default="peer", help="of `local`")
    group.add_argument("--local-step", choices=["storm", "clone", "traffic"], default="storm")
    group.add_argument("--push-rate", type=float, default=2.3, help="of `traffic`, each second")
    group.add_argument("--job-pause", type=float, default=20, help="of `traffic`, mean seconds")
    group.add_argument("--at-bases", action="store_true", help="`clone` takes each agent's base")
    group.add_argument("--base-age", type=int, default=0, help="commits since the newest base")
    group.add_argument("--site", metavar="CIDR", help="declares a site whose hosts are peers")
    group.add_argument("--agent-workspaces", action="store_true", help="weir clone --agent")
    group.add_argument("--copy-clones", action="store_true", help="`prepare` clones only once")
    group.add_argument("--agent-cores", help="binds each timed command, and measures its process")
    group.add_argument("--stripes", type=parse_count, default=4, help="of side floor")
    group.add_argument("--floor-option", action="append", default=[], help="for weir-floor sync")
    group.add_argument("--client", choices=["weir", "git"], default="weir", help="of side weir")
    group.add_argument("--topic-seconds", type=float, default=10, help="from the branch's push")
    group.add_argument("--follow", action="store_true", help="agents fetch the branches ahead")
    group.add_argument("--agents", type=int, default=1, help="on each agent machine")
    group.add_argument("--profiles", default="", help="a prefix of names; '' is the whole tree")
    group.add_argument("--virtual-percent", type=int, default=0, help="of the agents")
    group.add_argument("--read-percent", type=int, default=0, help="files that a job then reads")
    group.add_argument("--earlier-job", choices=["same", "other"], help="runs at the base")
    group.add_argument("--no-flush", action="store_true", help="also adds --force to each sync")
    group.add_argument("--depth", type=int, help="of the clones")
    group.add_argument("--filter", help="of the clones that `weir` makes")
    group.add_argument("--force", action="store_true", help="sync as a build agent's script does")
    group.add_argument("--base-step", type=int, default=1, help="commits between the used bases")
    group.add_argument("--timeout", type=float, help="seconds until an agent is stopped")
    group.add_argument("--watchers", type=int, default=9000, help="of the step `watch`")
    group.add_argument("--config", action="append", default=[], metavar="KEY=VALUE")
    group.add_argument("--server-config", action="append", default=[], metavar="TOML_LINE")
    group.add_argument("--load-seconds", type=float, default=15, help="of pushes after the merge")
    group.add_argument("--fault", choices=FAULTS, help="of the daemons that serve other hosts")
    group.add_argument("--fault-percent", type=int, default=5, help="of the agents")
    group.add_argument("--fault-delay", type=float, default=1, help="seconds until a signal")
    group.add_argument("--fault-server", type=int, default=-1, help="a server that pauses too")
    group.add_argument("--seed", type=int, default=1)
    parser.set_defaults(work_dir=Path(os.environ.get("TMPDIR", "/var/tmp")) / "weir-fleet")


def run_benchmark(context: Context) -> None:
    options = context.options
    if options.step == "plan":
        create_plan(context)
    elif options.step == "local":
        run_locally(context)
    elif options.step == "one-agent":
        compare_one_agent(context)
    elif options.step != "report":
        run_step(context, options.step, options.machine, options.side, options.label)
    if options.step in ("report", "local"):
        runs = read_runs(options.output)
        add_run_results(runs, context)
        print(format_time_tables(runs), file=sys.stderr)
