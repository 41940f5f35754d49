"""An agent machine of the fleet: workspaces that follow the branch, each with its own store."""

import contextlib
import hashlib
import json
import multiprocessing
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Optional

from commands.fleet.faults import pause_processes, start_daemon
from commands.fleet.machine import POLL_INTERVAL_SECONDS, RETRY_INTERVAL_SECONDS, Machine, Record
from commands.fleet.machine import TIMEOUT_SECONDS, read_usage, read_usage_since
from commands.fleet.plan import BRANCH, ExpectedFile, list_cone_files
from harness.programs import BenchmarkError, check_equal

SYMLINK_MODE = "120000"
GITLINK_MODE = "160000"
JOB_THREAD_COUNT = 8
CLONES_PER_CORE = 2
VERIFYING_PROCESS_COUNT = 8  # Most of their time is the wait for files that have left the cache.
START_INTERVAL_SECONDS = 0.2  # The clones of all machines start within it.
FOLLOWED_PATTERNS = ("HEAD", "topic/*")
# What a tuned agent adds to harness.programs.GIT_SETTINGS.
GIT_AGENT_SETTINGS = {"index.version": "4", "index.skipHash": "true"}
# Weir's agents run with their default, which those settings turn off for Git.
WEIR_AGENT_SETTINGS = {"maintenance.auto": "true"}


def draw_skewed(generator: random.Random, choices: list[Any]) -> Any:
    return choices[int(len(choices) * generator.random() ** 2)]


def make_home_variables(home: Path) -> dict[str, str]:
    """Gives an agent a host store and a daemon of its own."""
    directories = {"HOME": "", "XDG_RUNTIME_DIR": "", "XDG_CACHE_HOME": "cache"}
    directories["XDG_STATE_HOME"] = ".local/state"
    return {name: str(home / directory) for name, directory in directories.items()}


def read_cpu_seconds_with_children(pid: int) -> float:
    """Counts the children that the process has waited for."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


class Agent:
    def __init__(self, machine: Machine, index: int) -> None:
        self.plan, self.scenario = machine.plan, machine.scenario
        self.uses_git = machine.is_peer or machine.scenario.client == "git"
        self.generator = random.Random(f"{self.scenario.seed} {machine.index} {index}")
        self.base = draw_skewed(self.generator, self.plan.bases[:: self.scenario.base_step])
        names = [name for name in self.plan.profiles if name.startswith(self.scenario.profiles)]
        if self.scenario.profiles and not names:
            raise BenchmarkError(f"no profile's name starts with {self.scenario.profiles!r}")
        self.profile = draw_skewed(self.generator, names) if self.scenario.profiles else None
        draw = self.generator.randrange(100)
        self.is_virtual = draw < self.scenario.virtual_percent and not self.uses_git
        draw = random.Random(f"fault {self.scenario.seed} {machine.index} {index}").randrange(100)
        self.is_faulty = bool(self.scenario.fault) and draw < self.scenario.fault_percent
        self.report: Record = {}
        self.earlier_following: Record = {}
        self.url = machine.get_url(machine.index % len(self.plan.servers))
        self.home = machine.directory / "agents" / str(index)
        self.workspace = self.home / "workspace"
        settings = WEIR_AGENT_SETTINGS | dict(text.split("=", 1) for text in self.scenario.config)
        self.programs = machine.make_programs(
            {**GIT_AGENT_SETTINGS, **machine.get_token_setting()} if self.uses_git else settings,
            **make_home_variables(self.home),
        )
        self.job_files: list[ExpectedFile] = []
        self.read_list: Optional[Path] = None

    def clone(self, revision: str, seed: Optional[Path] = None) -> None:
        """A shallow Git agent starts from a copy of `seed`, which is from create_seed()."""
        self.home.mkdir(mode=0o700, parents=True)
        options = [f"--depth={self.scenario.depth}"] if self.scenario.depth else []
        if not self.uses_git:
            options += ["--profile", self.profile] if self.profile else []
            options += ["--no-flush"] if self.scenario.no_flush else []
            options += ["--filter", self.scenario.filter] if self.scenario.filter else []
            options += ["--virtual"] if self.is_virtual else []
            options += ["--read-list", str(self.read_list)] if self.read_list else []
            options += ["--revision", revision] if revision != BRANCH else []
            self.programs.run_weir(self.home, "clone", self.url, self.workspace, *options)
            return
        # A clone that needs every blob is faster without a filter. A storm's clone is partial.
        is_filtered = self.profile or not (self.scenario.depth or revision == BRANCH)
        options += ["--filter=blob:none"] if is_filtered else []
        if self.scenario.depth and revision != BRANCH:
            if seed:
                self.programs.run("cp", "-a", seed, self.workspace)
            else:
                self.create_empty_repository()
            self.fetch_commit(revision, options)
        else:
            options += ["--no-checkout", "--single-branch", "--no-tags", "--template="]
            self.programs.run_git(self.home, "clone", *options, self.url, self.workspace)
        if self.profile:
            command = ["sparse-checkout", "set", "--cone", "--sparse-index", "--skip-checks", "--"]
            self.programs.run_git(self.workspace, *command, *self.plan.profiles[self.profile])
        self.programs.run_git(self.workspace, "checkout", revision)

    def create_empty_repository(self) -> None:
        self.programs.run(self.programs.git, "init", "--template=", self.workspace)
        command = ["remote", "add", "--no-tags", "-t", BRANCH, "origin", self.url]
        self.programs.run_git(self.workspace, *command)

    def create_seed(self) -> Optional[Path]:
        """Returns a repository with the trees of the oldest base, for a shallow Git agent. A
        machine then downloads them once, and each agent only what its base has changed."""
        if not (self.uses_git and self.scenario.depth):
            return None
        self.create_empty_repository()
        options = [f"--depth={self.scenario.depth}", "--filter=blob:none"]
        self.fetch_commit(self.plan.bases[-1], options)
        return self.workspace

    def sync(self, revision: str) -> None:
        if self.scenario.force:
            self.force_sync(revision)
        elif self.uses_git:
            self.programs.run_git(self.workspace, "fetch")
            self.programs.run_git(self.workspace, "checkout", revision)
        else:
            options = ["--force", "--no-flush"] if self.scenario.no_flush else []
            self.report = self.query_weir("sync", *options, revision)

    def fetch_commit(self, commit: str, options: list[str]) -> None:
        """Git offers only refs as haves, so without one the next fetch would get every tree."""
        self.programs.run_git(self.workspace, "fetch", *options, "origin", f"+{commit}:refs/job")

    def force_sync(self, commit: str) -> None:
        """Runs the last line of checkout.sh in docs/users/build-agents.md, or Git's equivalent."""
        if self.uses_git:
            options = [f"--depth={self.scenario.depth}"] if self.scenario.depth else []
            self.fetch_commit(commit, options)
            self.programs.run_git(self.workspace, "checkout", "--force", commit)
            self.programs.run_git(self.workspace, "clean", "-ffd")
        else:
            options = ["--profile", self.profile] if self.profile else []
            options += ["--no-flush"] if self.scenario.no_flush else []
            self.report = self.query_weir("sync", "--force", "--clean", commit, *options)

    def start_following(self) -> None:
        for pattern in FOLLOWED_PATTERNS:
            self.programs.run_git(self.workspace, "config", "--add", "weir.follow", pattern)
        self.earlier_following = self.query_weir("status")["following"]

    def stop_following(self) -> Record:
        """Returns what the daemon and the follower have spent, whether the sync used it or not."""
        daemon = self.query_weir("daemon", "status")
        pids = [daemon["pid"], *(item["pid"] for item in daemon["followers"] if item["pid"])]
        usage = {"cpu_seconds": sum(map(read_cpu_seconds_with_children, pids))}
        following = self.query_weir("status")["following"]
        for name in ("received_bytes", "peer_received_bytes"):
            usage[name] = following[name] - self.earlier_following[name]
        self.programs.run_git(self.workspace, "config", "--unset-all", "weir.follow")
        if not self.is_virtual:
            self.programs.run_weir(self.home, "daemon", "stop")
        return usage

    def query_weir(self, *arguments: str) -> Record:
        return dict(json.loads(self.programs.run_weir(self.workspace, "--json", *arguments)))

    def list_expected_files(self) -> list[ExpectedFile]:
        if self.plan.is_large and self.profile and not self.scenario.read_percent:
            directories = self.plan.profiles[self.profile]
            files = list_cone_files(self.programs, self.workspace, self.plan.target, directories)
            return [file for file in files if file.mode != GITLINK_MODE]
        files = [file for file in self.plan.target_files if file.mode != GITLINK_MODE]
        if not self.profile:
            return files
        cone = tuple(f"{directory}/" for directory in self.plan.profiles[self.profile])
        parents = {str(parent) for directory in cone for parent in Path(directory).parents}
        return [
            file
            for file in files
            if file.path.startswith(cone) or (file.path.rpartition("/")[0] or ".") in parents
        ]

    def plan_job(self) -> None:
        """A job reads most files of some directories, the popular ones more often."""
        files, by_directory = self.list_expected_files(), dict[str, list[ExpectedFile]]()
        for file in files:
            by_directory.setdefault(file.path.rpartition("/")[0], []).append(file)
        directories = sorted(by_directory)
        random.Random(self.scenario.seed).shuffle(directories)
        count = len(files) * self.scenario.read_percent // 100
        read_fraction = max(0.8, self.scenario.read_percent / 100)
        while directories and len(self.job_files) < count:
            directory = draw_skewed(self.generator, directories)
            directories.remove(directory)
            files = by_directory[directory]
            self.job_files += [file for file in files if self.generator.random() < read_fraction]

    def verify_file(self, file: ExpectedFile) -> None:
        path = f"{self.workspace}/{file.path}"
        if file.mode == SYMLINK_MODE:
            content = os.readlink(os.fsencode(path))
        else:
            with open(path, "rb", buffering=0) as stream:
                content = stream.readall()
        object_id = hashlib.sha1(b"blob %d\0" % len(content) + content).hexdigest()
        if object_id != file.object_id and file.mode != SYMLINK_MODE:
            # .gitattributes may convert the file in a checkout.
            output = self.programs.run_git(self.workspace, "hash-object", "--", file.path)
            object_id = output.decode().strip()
        check_equal(f"content of {path}", object_id, file.object_id)

    def run_job(self) -> None:
        """Each thread reads its own run of directories, as the compilers of a build do."""
        size = -(-len(self.job_files) // JOB_THREAD_COUNT) or 1
        parts = [self.job_files[start:][:size] for start in range(0, len(self.job_files), size)]
        with ThreadPoolExecutor(JOB_THREAD_COUNT) as pool:
            list(pool.map(lambda part: list(map(self.verify_file, part)), parts))

    def run_earlier_job(self) -> None:
        """Reads files at the base: those of the timed job, or an independent draw."""
        if self.scenario.earlier_job == "other":
            self.generator.seed(self.generator.random())
        self.plan_job()
        for file in self.job_files:
            with contextlib.suppress(OSError):
                (self.workspace / file.path).read_bytes()

    def record_read_list(self, path: Path) -> None:
        """Runs the earlier job in a clone of the oldest base."""
        self.clone(self.plan.bases[-1])
        self.run_earlier_job()
        path.write_bytes(self.programs.run_weir(self.workspace, "read-list"))

    def verify(self) -> None:
        """Checks HEAD, the set of paths and, unless that would download them, all contents."""
        head = self.programs.run_git(self.workspace, "rev-parse", "HEAD").decode().strip()
        check_equal("HEAD", head, self.plan.target)
        paths: set[str] = set()
        for directory, subdirectories, names in os.walk(self.workspace):
            links = [name for name in subdirectories if os.path.islink(f"{directory}/{name}")]
            subdirectories[:] = set(subdirectories) - {".git"}
            paths.update(f"{directory}/{name}" for name in names + links if name != ".git")
        files = self.list_expected_files()
        expected_paths = {f"{self.workspace}/{file.path}" for file in files}
        check_equal("set of absent or extra paths", paths ^ expected_paths, set())
        for file in [] if self.is_virtual else files:
            self.verify_file(file)

    def find_failure(self) -> Optional[str]:
        try:
            self.verify()
        except (BenchmarkError, OSError) as error:
            return str(error)
        return None


class AgentMachine(Machine):
    def create_agents(self) -> list[Agent]:
        return [Agent(self, index) for index in range(self.scenario.agents)]

    def run_stop(self) -> None:
        def remove_home(home: Path) -> None:
            programs = self.make_programs({}, **make_home_variables(home))
            # Real workspaces have no mount, and may have no daemon.
            for arguments in (["unmount", "workspace"], ["daemon", "stop"]):
                with contextlib.suppress(BenchmarkError):
                    programs.run_weir(home, *arguments)
            programs.run("rm", "-rf", home)

        with ThreadPoolExecutor(CLONES_PER_CORE * len(os.sched_getaffinity(0))) as pool:
            list(pool.map(remove_home, list(self.directory.glob("agents/*"))))

    def run_prepare(self) -> None:
        self.run_stop()
        # The servers of the last run are gone by then.
        time.sleep(2 * RETRY_INTERVAL_SECONDS)
        self.create_token()
        self.wait_for_branch(self.index, self.plan.bases[0], RETRY_INTERVAL_SECONDS)
        with ThreadPoolExecutor(CLONES_PER_CORE * len(os.sched_getaffinity(0))) as pool:
            agents = self.create_agents()
            seed = Agent(self, len(agents)).create_seed()
            list(pool.map(lambda agent: agent.clone(agent.base, seed), agents))
            list(pool.map(Agent.run_earlier_job, agents if self.scenario.earlier_job else []))
        os.sync()

    def run_advance(self) -> None:
        """Moves the workspaces of the last storm to their bases before this one's merge."""
        self.wait_for_branch(self.index, self.plan.bases[0], RETRY_INTERVAL_SECONDS)
        with ThreadPoolExecutor(CLONES_PER_CORE * len(os.sched_getaffinity(0))) as pool:
            list(pool.map(lambda agent: agent.sync(agent.base), self.create_agents()))
        os.sync()

    def stop_idle_daemons(self, agents: list[Agent]) -> list[Agent]:
        """A daemon that served the clones would have ended before a real storm. A faulty
        host's daemon is replaced in any case."""
        idle_agents = [agent for agent in agents if agent.is_faulty or not agent.is_virtual]
        for agent in idle_agents:
            if any(agent.home.glob("cache/weir/**/pieces*")):
                agent.programs.run_weir(agent.home, "daemon", "stop")
        return idle_agents

    def run_storm(self) -> Record:
        agents = self.create_agents()
        for agent in agents if self.scenario.read_percent else []:
            agent.plan_job()
        daemon_ids = [
            start_daemon(agent.programs, agent.home, self.scenario)
            for agent in self.stop_idle_daemons(agents)
            if agent.is_faulty
        ]
        followers = [agent for agent in agents if self.scenario.follow and not agent.uses_git]
        start_usage = read_usage()
        for agent in followers:
            agent.start_following()
        self.announce_stage("ready")
        target = self.plan.target
        self.wait_for_branch(self.index, target, POLL_INTERVAL_SECONDS)
        ahead_usage = read_usage_since(start_usage)
        with pause_processes(daemon_ids, self.scenario):
            record = self.measure_agents(agents, lambda agent: agent.sync(target), "synced")
        follower_usages = [agent.stop_following() for agent in followers]
        return record | {"ahead_usage": ahead_usage, "follower_usages": follower_usages}

    def run_clone(self) -> Record:
        self.create_token()
        self.run_stop()
        agents = self.create_agents()
        for index, (agent, earlier_agent) in enumerate(zip(agents, self.create_agents())):
            if self.scenario.earlier_job and agent.is_virtual:
                agent.read_list = self.directory / f"{index}.reads"
                earlier_agent.record_read_list(agent.read_list)
        self.run_stop()
        os.sync()
        for agent in agents if self.scenario.read_percent else []:
            agent.plan_job()
        # The machines need different times to get here. Without a count they start at a round time.
        period_seconds = self.scenario.load_seconds
        timeout = TIMEOUT_SECONDS if self.scenario.agent_machines else -time.time() % period_seconds
        self.announce_stage("empty")
        self.wait_for_stage("empty", time.time() + timeout, START_INTERVAL_SECONDS)
        revision = self.plan.target if self.scenario.force else BRANCH
        return self.measure_agents(agents, lambda agent: agent.clone(revision))

    def measure_agents(
        self, agents: list[Agent], update: Callable[[Agent], None], stage: str = "cloned"
    ) -> Record:
        start_time, start_usage = time.time(), read_usage()

        def measure_agent(agent: Agent) -> Record:
            timeout = self.scenario.timeout
            agent.programs.deadline = start_time + timeout if timeout else None
            try:
                update(agent)
                record: Record = {"tree_seconds": time.time() - start_time, "report": agent.report}
                record["is_paused"] = agent.is_faulty and self.scenario.fault == "pause"
                agent.run_job()
                return record | {"job_seconds": time.time() - start_time}
            except (BenchmarkError, OSError) as error:
                is_timeout = bool(timeout and time.time() >= start_time + timeout)
                return {"failure": str(error), "is_timeout": is_timeout}
            finally:
                agent.programs.deadline = None

        with ThreadPoolExecutor(len(agents)) as pool:
            records = list(pool.map(measure_agent, agents))
        usage = read_usage_since(start_usage)
        # Verification would take the cores from peers that this machine still serves.
        self.announce_stage(stage)
        self.wait_for_stage(stage, start_time + self.scenario.load_seconds)
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(VERIFYING_PROCESS_COUNT, context) as processes:
            futures = [
                (record, processes.submit(agent.find_failure))
                for agent, record in zip(agents, records)
                if "failure" not in record
            ]
        for record, future in futures:
            if failure := future.result():
                record["failure"] = failure
        return {"start_time": start_time, "agents": records, "agent_usage": usage}
