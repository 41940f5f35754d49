"""One agent of the fleet: a workspace with a host store of its own, and its verification."""

import contextlib
import hashlib
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Optional, Sequence

from commands.fleet.faults import draw_fault
from commands.fleet.machine import Machine, Record
from commands.fleet.plan import BRANCH, ExpectedFile, list_cone_files
from commands.fleet.usage import SECTOR_BYTES
from harness.programs import BenchmarkError, check_equal

SYMLINK_MODE = "120000"
GITLINK_MODE = "160000"
JOB_THREAD_COUNT = 8
FOLLOWED_PATTERNS = ("HEAD", "topic/*")
# What a tuned agent adds to harness.programs.GIT_SETTINGS.
GIT_AGENT_SETTINGS = {"index.version": "4", "index.skipHash": "true"}
# Weir's agents run with their default, which those settings turn off for Git.
WEIR_AGENT_SETTINGS = {"maintenance.auto": "true"}


def draw_skewed(generator: random.Random, choices: Sequence[Any]) -> Any:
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
        bases = self.plan.bases[self.scenario.base_age:][:: self.scenario.base_step]
        if not bases:
            raise BenchmarkError(f"--base-age must be below {len(self.plan.bases)}, the --bases")
        self.base = draw_skewed(self.generator, bases)
        names = [name for name in self.plan.profiles if name.startswith(self.scenario.profiles)]
        if self.scenario.profiles and not names:
            raise BenchmarkError(f"no profile's name starts with {self.scenario.profiles!r}")
        self.profile = draw_skewed(self.generator, names) if self.scenario.profiles else None
        draw = self.generator.randrange(100)
        self.is_virtual = draw < self.scenario.virtual_percent and not self.uses_git
        self.fault = draw_fault(self.scenario, machine.index, index)
        # Set if the workspace should be at another commit than the plan's target.
        self.expected_commit: Optional[str] = None
        self.report: Record = {}
        self.earlier_following: Record = {}
        self.url = machine.get_url(machine.index % len(self.plan.servers))
        self.home = machine.directory / "agents" / str(index)
        self.workspace = self.home / "workspace"
        self.process_usage_file = self.home / "process-usage"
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
            options += ["--agent"] if self.scenario.agent_workspaces else []
            options += ["--profile", self.profile] if self.profile else []
            options += ["--no-flush"] if self.scenario.no_flush else []
            # `--agent` would choose this if it knew of the follower.
            follows_whole_tree = self.scenario.follow and not self.profile
            object_filter = self.scenario.filter or ("blob:none" if follows_whole_tree else "")
            options += ["--filter", object_filter] if object_filter else []
            options += ["--virtual"] if self.is_virtual else []
            options += ["--read-list", str(self.read_list)] if self.read_list else []
            options += ["--revision", revision] if revision != BRANCH else []
            command = ["--json", "clone", self.url, str(self.workspace), *options]
            self.report = json.loads(self.programs.run_weir(self.home, *command))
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

    def copy_directory(self, source: Path, destination: Path) -> None:
        """Writes the files in path order, as a clone does, since that decides the disk's layout."""
        self.home.mkdir(mode=0o700, parents=True)
        destination.mkdir(exist_ok=True)
        script = 'set -o pipefail; tar -c -b 512 --sort=name -C "$1" . | tar -x -B -b 512 -C "$2"'
        self.programs.run("bash", "-c", script, "-", source, destination)

    def create_empty_repository(self) -> None:
        self.programs.run(self.programs.git, "init", "--template=", self.workspace)
        command = ["remote", "add", "--no-tags", "-t", BRANCH, "origin", self.url]
        self.programs.run_git(self.workspace, *command)

    def create_seed(self) -> Optional[Path]:
        """Returns a repository with the oldest base, for a shallow Git agent. A machine then
        downloads that once, and each agent only what its base has changed."""
        if not (self.uses_git and self.scenario.depth):
            return None
        self.create_empty_repository()
        # Later fetches keep the filter, and a checkout then gets each blob whole, not as a delta.
        options = [f"--depth={self.scenario.depth}"]
        options += ["--filter=blob:none"] if self.profile else []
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

    def get_measuring_wrapper(self) -> list[Any]:
        """GNU time reports the peak memory, since wait4() here would count this process's."""
        if not self.scenario.agent_cores:
            return []
        measurement = ["time", "-qa", "-o", self.process_usage_file, "-f", "%U %S %O %M"]
        return ["taskset", "--cpu-list", self.scenario.agent_cores, *measurement]

    def finish_sync(self) -> Record:
        """Runs when all agents have synced. Returns what get_measuring_wrapper() has measured."""
        if not (self.process_usage_file.exists() and self.process_usage_file.read_text()):
            return {}
        rows = [map(float, row.split()) for row in self.process_usage_file.read_text().splitlines()]
        self.process_usage_file.unlink()
        user_seconds, system_seconds, written_sectors, resident_kibibytes = zip(*rows)
        usage = {
            "cpu_seconds": sum(user_seconds + system_seconds),
            "user_cpu_seconds": sum(user_seconds),
            "written_bytes": SECTOR_BYTES * sum(written_sectors),
            "peak_resident_bytes": 1024 * max(resident_kibibytes),
        }
        return {"process_usage": usage}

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
        is_unlisted = self.plan.is_large and self.profile and not self.scenario.read_percent
        if is_unlisted or self.expected_commit:
            directories = self.plan.profiles[self.profile] if self.profile else ["."]
            commit = self.expected_commit or self.plan.target
            files = list_cone_files(self.programs, self.workspace, commit, directories)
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

    def read_head(self) -> str:
        return self.programs.run_git(self.workspace, "rev-parse", "HEAD").decode().strip()

    def verify(self) -> None:
        """Checks HEAD, the set of paths and, unless that would download them, all contents."""
        check_equal("HEAD", self.read_head(), self.expected_commit or self.plan.target)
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

    def verify_changes(self, commit: str) -> None:
        """Checks HEAD, and the files that differ between `expected_commit` and `commit`."""
        old_files = set(self.list_expected_files())
        self.expected_commit = commit
        check_equal("HEAD", self.read_head(), commit)
        for file in set(self.list_expected_files()) - old_files:
            self.verify_file(file)

    def find_failure(self) -> Optional[str]:
        try:
            self.verify()
        except (BenchmarkError, OSError) as error:
            return str(error)
        return None
