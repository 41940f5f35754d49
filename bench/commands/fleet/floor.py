"""The side `floor`: the same agents, bases and files, updated by weir-floor (bench/floor/)."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Optional

from commands.fleet.agent import Agent
from commands.fleet.agent_machine import AgentMachine, run_on_agents
from commands.fleet.machine import Machine, Record, SourceMachine
from commands.fleet.plan import Plan
from commands.fleet.rendezvous import Address, Exchange, join_exchanges, serve_exchanges
from commands.fleet.usage import UsageSampler
from harness.engine import run_engine
from harness.programs import BenchmarkError, Programs
from support.programs import find_program

EMPTY_TREE = "4b825dc642cb6eb9a060e54bf8d69288fbee4904"
RENDEZVOUS_PORT_OFFSET = 3  # A node of Weir has the ports before it.
EXIT_TIMEOUT_SECONDS = 5


def get_rendezvous_address(plan: Plan) -> Address:
    host, port = plan.servers[0].split(":")
    return host, int(port) + RENDEZVOUS_PORT_OFFSET


def assign_parents(agents: list[str], servers: list[str], stripe_count: int) -> list[list[str]]:
    """Returns each agent's parent for each stripe. Agent i relays only the stripe
    i % stripe_count, to at most stripe_count children, so it sends at most one copy."""
    parents: list[list[str]] = [[] for _ in agents]
    for stripe in range(stripe_count):
        relay_slots = [relay for relay in agents[stripe::stripe_count] for _ in range(stripe_count)]
        root_count = max(len(servers), len(agents) - len(relay_slots))
        slots = [servers[index % len(servers)] for index in range(root_count)] + relay_slots
        relays_first = sorted(range(len(agents)), key=lambda index: index % stripe_count != stripe)
        for index, parent in zip(relays_first, slots):
            parents[index].append(parent)
    return parents


def start_floor(
    programs: Programs, plan: Plan, listener: socket.socket, directory: Path, *arguments: Any
) -> subprocess.Popen:
    command = [find_program("weir-floor"), "--tls", plan.directory, "--listener", listener.fileno()]
    return subprocess.Popen(
        list(map(str, programs.wrap_command(*command, *arguments))),
        cwd=directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        pass_fds=[listener.fileno()],
    )


def build_streams(machine: SourceMachine, bases: list[str]) -> Path:
    """The stripes assume `bases[0]`. Returns the directory of the streams."""
    directory = machine.directory / "streams"
    options = ["--source", machine.source, "--output", directory]
    options += ["--target", machine.plan.target, "--stripes", str(machine.scenario.stripes)]
    shutil.rmtree(directory, ignore_errors=True)
    run_engine("floor-streams", *options, "--bases", *bases)
    return directory


class FloorServerMachine(SourceMachine):
    def run_prepare(self) -> None:
        self.create_source()
        self.run_advance()

    def run_advance(self) -> None:
        """The streams are built ahead, since a server could do that when the branch is pushed."""
        build_streams(self, self.plan.bases)

    def run_stop(self) -> None:
        shutil.rmtree(self.directory / "streams", ignore_errors=True)

    def run_storm(self) -> Record:
        address = get_rendezvous_address(self.plan)
        with contextlib.ExitStack() as stack:
            if self.index == 0:
                machine_count = len(self.plan.servers) + max(1, self.scenario.agent_machines)
                pool = stack.enter_context(ThreadPoolExecutor())
                pool.submit(serve_exchanges, address, machine_count)
            host, exchange = stack.enter_context(join_exchanges(address))
            listener = stack.enter_context(socket.create_server((host, 0), backlog=4096))
            streams = self.directory / "streams"
            server = start_floor(Programs(self.git), self.plan, listener, streams, "serve")
            stack.callback(stack.enter_context(server).kill)
            exchange({"server": "%s:%d" % listener.getsockname(), "agents": []})
            exchange(None)  # The agents start.
            with UsageSampler() as sampler:
                exchange(None)  # They have synced.
        usage, timeline = sampler.get_total(), sampler.get_timeline()
        return {"is_pusher": False, "server_usage": usage, "timeline": timeline}


class FloorAgent(Agent):
    def __init__(self, machine: Machine, index: int) -> None:
        super().__init__(machine, index)
        if self.profile or self.is_virtual:
            raise BenchmarkError("the side floor has neither --profiles nor --virtual-percent")
        self.source = machine.directory / "source.git"
        self.listener: Optional[socket.socket] = None
        self.process: Optional[subprocess.Popen] = None
        self.sync_options: list[Any] = []

    def read_head(self) -> str:
        return (self.home / "commit").read_text()

    def check_out_base(self, old_commit: str) -> None:
        """Writes the files that differ from `old_commit`, from this machine's repository."""

        def run_git(*arguments: str, stdin: bytes = b"") -> bytes:
            command = ["--git-dir", self.source, "--work-tree=.", *arguments]
            variables = {"GIT_INDEX_FILE": str(self.home / "index")}
            return self.programs.run_git(self.workspace, *command, stdin=stdin, **variables)

        listing = ["diff-tree", "-r", "-z", "--name-only", old_commit, self.base]
        for path in run_git(*listing, "--diff-filter=D").split(b"\0")[:-1]:
            (self.workspace / os.fsdecode(path)).unlink()
        run_git("read-tree", self.base)
        run_git("checkout-index", "-fz", "--stdin", stdin=run_git(*listing, "--diff-filter=d"))
        (self.home / "commit").write_text(self.base)

    def sync(self, revision: str) -> None:
        """Returns when the files are on disk. The process may still be serving its children."""
        assert self.listener
        arguments = ["sync", "--base", self.base, *self.sync_options]
        with self.listener:
            self.process = start_floor(
                self.programs, self.plan, self.listener, self.workspace, *arguments
            )
        assert self.process.stdout
        line = self.process.stdout.readline()
        if not line.startswith(b"{"):
            raise BenchmarkError(f"weir-floor failed in {self.workspace}: {line!r}")
        self.report = json.loads(line)
        (self.home / "commit").write_text(revision)

    def finish_sync(self) -> Record:
        if self.process:
            with contextlib.suppress(subprocess.TimeoutExpired):  # A child has failed.
                self.process.communicate(timeout=EXIT_TIMEOUT_SECONDS)
            self.process.terminate()
        self.listener = self.process = None
        return super().finish_sync()


class FloorAgentMachine(AgentMachine, SourceMachine):
    exchange: Exchange

    def create_floor_agents(self) -> list[FloorAgent]:
        return [FloorAgent(self, index) for index in range(self.scenario.agents)]

    def run_stop(self) -> None:
        for name in ("agents", "streams"):
            shutil.rmtree(self.directory / name, ignore_errors=True)

    def run_prepare(self) -> None:
        self.run_stop()
        self.create_source()
        first, *others = self.create_floor_agents()
        first.workspace.mkdir(parents=True)
        first.check_out_base(EMPTY_TREE)
        run_on_agents(lambda agent: agent.copy_directory(first.home, agent.home), others)
        self.run_advance()

    def run_advance(self) -> None:
        def advance_agent(agent: FloorAgent) -> None:
            agent.check_out_base(agent.read_head())
            # A forced sync leaves every inode in the kernel's cache too.
            agent.programs.run("find", agent.workspace, "-empty")

        run_on_agents(advance_agent, self.create_floor_agents())
        self.flush_file_system()

    def wait_for_other_agents(self, stage: str, deadline: float) -> None:
        self.exchange(None)

    def build_followed_streams(self, agents: list[FloorAgent]) -> Path:
        """A follower has its bytes before the merge, flushed and in the page cache."""
        bases = dict.fromkeys([self.plan.bases[0], *(agent.base for agent in agents)])
        directory = build_streams(self, list(bases))
        self.flush_file_system()
        return directory

    def run_storm(self) -> Record:
        agents, stripe_count = self.create_floor_agents(), self.scenario.stripes
        streams = self.build_followed_streams(agents) if self.scenario.follow else None
        with join_exchanges(get_rendezvous_address(self.plan)) as (host, self.exchange):
            own_addresses = []
            for agent in agents:
                agent.listener = socket.create_server((host, 0))
                own_addresses.append("%s:%d" % agent.listener.getsockname())
            machines = self.exchange({"agents": own_addresses})
            servers = [machine["server"] for machine in machines if "server" in machine]
            # Neighbours in this order are on different machines.
            columns = zip(*(machine["agents"] for machine in machines if machine["agents"]))
            addresses = [address for column in columns for address in column]
            parents = assign_parents(addresses, servers, stripe_count)
            for agent, address in zip(agents, own_addresses):
                rank = addresses.index(address)
                child_count = 0 if streams else sum(address in row for row in parents)
                agent.sync_options = ["--server", servers[rank % len(servers)]]
                agent.sync_options += ["--relayed-stripe", rank % stripe_count]
                agent.sync_options += ["--children", child_count, "--parents", *parents[rank]]
                agent.sync_options += ["--streams", streams] if streams else []
                agent.sync_options += self.scenario.floor_option
            self.exchange(None)
            return self.measure_agents(agents, lambda agent: agent.sync(self.plan.target))
