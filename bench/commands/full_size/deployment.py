"""What all machines agree on before the first step, and how they reach the two clusters."""

import dataclasses
import json
import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from commands.fleet.machine import Machine
from commands.fleet.plan import Plan, Scenario
from harness.context import Context
from support.programs import find_program

TIER = "tier"
PEER = "peer"
PORTS_PER_VOTER = 3


@dataclass(frozen=True)
class Deployment:
    voters: list[str]
    stores: list[str]
    cache_size: str
    generator: str
    large_file_bytes: int

    @staticmethod
    def load(directory: Path) -> "Deployment":
        return Deployment(**json.loads((directory / "deployment.json").read_text()))

    def list_servers(self, side: str) -> list[str]:
        return [add_to_port(voter, PORTS_PER_VOTER * (side == PEER)) for voter in self.voters]


def add_to_port(address: str, offset: int) -> str:
    host, port = address.split(":")
    return f"{host}:{int(port) + offset}"


def create_deployment(context: Context) -> None:
    options = context.options
    values = {field.name: getattr(options, field.name) for field in dataclasses.fields(Deployment)}
    options.plan.mkdir(parents=True)
    (options.plan / "deployment.json").write_text(json.dumps(values))
    (options.plan / "secret-key").write_text(secrets.token_hex(20))
    for side in (TIER, PEER):
        (options.plan / side).mkdir()
        command = [find_program("weir-server"), "init", "--dir", options.plan / side / "nodes"]
        for index, server in enumerate(Deployment(**values).list_servers(side)):
            command += ["--voter", f"server{index}={server}"]
        context.programs.run(*command)


def make_machine_arguments(context: Context, side: str, kind: str, **changes: Any) -> list[Any]:
    """Returns the arguments of a Machine of `fleet`. Its plan names no commits yet."""
    options = context.options
    servers = Deployment.load(options.plan).list_servers(side)
    plan = Plan((options.plan / side).resolve(), servers, [], None, "", [], {})
    scenario = Scenario(
        side="weir",
        agents=options.agents,
        profiles="team-",
        virtual_percent=0,
        read_percent=0,
        earlier_job=None,
        depth=None,
        config=[],
        server_config=[],
        fault=None,
        fault_percent=0,
        fault_delay=0,
        fault_server=-1,
        load_seconds=0,
        seed=options.seed,
    )
    directory = (options.work_dir / f"{kind}-{options.machine}").resolve()
    scenario = dataclasses.replace(scenario, **changes)
    return [plan, scenario, options.machine, directory, context.programs.git]


def call_admin(machine: Machine, *arguments: str) -> Any:
    programs, url = machine.make_programs(), f"https://{machine.plan.servers[0]}"
    return json.loads(programs.run(programs.weir, "--json", "admin", "--url", url, *arguments))


def is_fully_stored(machine: Machine) -> bool:
    """Whether every voter is ready, and no segment is missing or waits for an upload."""
    return all(
        node["state"] == "ready" and not node["missing_bytes"] and not node["pending_upload_bytes"]
        for node in call_admin(machine, "status")["nodes"]
    )
