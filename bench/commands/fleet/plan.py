"""What all machines of a fleet agree on before the first run."""

import dataclasses
import functools
import json
import os
import shlex
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Optional

from harness.context import Context
from harness.engine import run_engine
from harness.git_peer import create_certificate
from harness.programs import BenchmarkError, Programs, check_equal
from support.programs import find_program

BRANCH = "storm"
TREE_MODE = "040000"


class ExpectedFile(NamedTuple):
    mode: str
    object_id: str
    path: str


@dataclass(frozen=True)
class Scenario:
    """The options of one run. Its `prepare` and its `storm` get the same ones."""

    side: str
    agents: int
    profiles: str
    virtual_percent: int
    read_percent: int
    earlier_job: Optional[str]
    depth: Optional[int]
    config: list[str]
    server_config: list[str]
    fault: Optional[str]
    fault_percent: int
    fault_delay: float
    fault_server: int
    load_seconds: float
    seed: int
    agent_machines: int = 0
    client: str = "weir"
    no_flush: bool = False
    topic_seconds: float = 0
    follow: bool = False
    filter: Optional[str] = None
    force: bool = False
    base_step: int = 1
    timeout: Optional[float] = None
    watchers: int = 0
    site: Optional[str] = None
    agent_workspaces: bool = False
    copy_clones: bool = False
    agent_cores: Optional[str] = None
    base_age: int = 0
    at_bases: bool = False
    push_rate: float = 0
    job_pause: float = 0
    stripes: int = 4
    floor_option: list[str] = dataclasses.field(default_factory=list)


def parse_files(listing: bytes) -> list[ExpectedFile]:
    """Takes the output of `git ls-tree -z`, and leaves out its trees."""
    rows = (row.split("\t", 1) for row in os.fsdecode(listing).split("\0")[:-1])
    files = (ExpectedFile(header.split()[0], header.split()[2], path) for header, path in rows)
    return [file for file in files if file.mode != TREE_MODE]


def list_cone_files(
    programs: Programs, repository: Path, commit: str, directories: list[str]
) -> list[ExpectedFile]:
    """Reads no tree outside the cone of `directories`."""
    parents = {f"{parent}/" for directory in directories for parent in Path(directory).parents}
    command = ["--literal-pathspecs", "ls-tree", "-z"]
    listing = programs.run_git(repository, *command, "-r", commit, "--", *directories)
    return parse_files(listing + programs.run_git(repository, *command, commit, "--", *parents))


def get_merge_file(directory: Path, name: str, merge_index: int) -> Path:
    return directory / (f"{merge_index}-{name}" if merge_index else name)


@dataclass(frozen=True)
class Plan:
    directory: Path
    servers: list[str]
    generator: list[str]
    source: Optional[str]  # An existing repository, in place of the generator's.
    target: str
    bases: list[str]  # The newest first. It is the branch's value before the merge.
    profiles: dict[str, list[str]]
    merge_index: int = 0
    # If set, the plan has no `target_files`, and the generator pushes the history, with its refs.
    is_large: bool = False

    @staticmethod
    def load(directory: Path, merge_index: int = 0) -> "Plan":
        path = get_merge_file(directory, "plan.json", merge_index)
        return Plan(directory.resolve(), **json.loads(path.read_text()))

    @functools.cached_property
    def target_files(self) -> list[ExpectedFile]:
        if self.is_large:
            raise BenchmarkError("a plan with --large needs --profiles, and has no --read-percent")
        return parse_files(get_merge_file(self.directory, "files", self.merge_index).read_bytes())

    def get_node_config(self, index: int) -> Path:
        return self.directory / "nodes" / f"server{index}" / "node.toml"

    def get_ca_file(self, side: str) -> Path:
        return self.directory / ("certificate.pem" if side == "peer" else "nodes/ca.pem")


def create_source(
    programs: Programs, generator: list[str], source: Optional[str], directory: Path
) -> None:
    if source:
        programs.run(programs.git, "clone", "--bare", "--single-branch", source, directory)
    else:
        run_engine("generate", directory, *generator)


def read_profiles(programs: Programs, checkout: Path, commit: str) -> dict[str, list[str]]:
    """Returns the directories of each profile of `commit`, as Weir resolves them. A profile
    of the whole tree is left out."""

    def run_profile_command(*arguments: str) -> Any:
        return json.loads(programs.run_weir(checkout, "--json", "profile", *arguments))

    programs.run_git(checkout, "update-ref", "--no-deref", "HEAD", commit)
    names = run_profile_command("list")["profiles"]
    profiles = {name: run_profile_command("show", "--", name)["directories"] for name in names}
    return {name: paths for name, paths in profiles.items() if paths is not None}


def create_plan(context: Context) -> None:
    options, programs = context.options, context.programs
    options.plan.mkdir(parents=True)
    generator = [*shlex.split(options.generator), f"--extra-merges={options.merges - 1}"]
    with context.make_server_directory() as parent:
        create_source(programs, generator, options.source, parent / "source.git")

        programs.run_git(parent, "clone", "--shared", "--no-checkout", "source.git", "checkout")

        def list_commits(count: int, *arguments: str) -> list[str]:
            command = ["rev-list", "--first-parent", f"-{count}", *arguments]
            return programs.run_git(parent / "source.git", *command).decode().split()

        # A linear history has no merges, so its last commits stand in for them.
        merges = list_commits(options.merges, "--merges", "HEAD")
        merges = merges or list_commits(options.merges, "--min-parents=1", "HEAD")
        check_equal("number of merges in the source", len(merges), options.merges)
        check_equal("length of an object id, which must be SHA-1", len(merges[0]), 40)
        for index, target in enumerate(reversed(merges)):
            bases = list_commits(options.bases, f"{target}^")
            profiles = read_profiles(programs, parent / "checkout", target)
            if not options.large:
                files = programs.run_git(parent / "source.git", "ls-tree", "-rz", target)
                get_merge_file(options.plan, "files", index).write_bytes(files)
            origin = (options.servers, generator, options.source)
            plan = Plan(options.plan, *origin, target, bases, profiles, index, options.large)
            fields = dataclasses.asdict(plan)
            del fields["directory"]
            get_merge_file(options.plan, "plan.json", index).write_text(json.dumps(fields))

    create_certificate(options.plan, [server.split(":")[0] for server in plan.servers])
    voter_count = len(plan.servers) - options.edges
    command = [find_program("weir-server"), "init", "--dir", options.plan / "nodes"]
    for index, server in enumerate(plan.servers):
        command += ["--voter" if index < voter_count else "--edge", f"server{index}={server}"]
    programs.run(*command)
