"""A server machine of the fleet: a Weir node or a Git mirror, and the merge's push."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from typing import Any

from commands.fleet.faults import signal_processes
from commands.fleet.machine import POLL_INTERVAL_SECONDS, TIMEOUT_SECONDS, Record, SourceMachine
from commands.fleet.plan import BRANCH
from commands.fleet.usage import UsageSampler, read_usage, read_usage_since
from harness.git_peer import GitPeer, prepare_repository
from harness.programs import Programs
from harness.servers import REPOSITORY_NAME
from support.cluster import is_process_group_running
from support.programs import PROJECT_ROOT, find_program
from support.waiting import wait_until

# The agents have started to poll by then.
MERGE_DELAY_SECONDS = 4
SITE_NAME = "farm"


class ServerMachine(SourceMachine):
    def run_prepare(self) -> None:
        """Replaces the running server by a new one whose branch is just before the merge."""
        self.run_stop()
        if self.is_peer or self.index == 0:
            self.create_source()
        if self.is_peer:
            self.start_peer()
        else:
            self.start_weir()
        self.create_token()
        if self.index == 0 and not self.is_peer:
            self.run_admin_command("repo", "create", REPOSITORY_NAME, "--default-branch", BRANCH)
            self.update_site()
            if self.plan.is_large and not self.plan.source:
                command = [find_program("weir-bench"), "generate", *self.plan.generator]
                command += ["--url", f"https://{self.plan.servers[0]}", "--repo", REPOSITORY_NAME]
                self.make_programs().run(*command, "--before-merge")
            self.push_commit(self.index, self.plan.bases[0], BRANCH)
        self.wait_for_branch(self.index, self.plan.bases[0], POLL_INTERVAL_SECONDS)

    def run_advance(self) -> None:
        """Moves the branch from the last storm's merge to just before this one's."""
        if self.index == 0 and not self.is_peer:
            self.update_site()
        if self.is_peer or self.index == 0:
            self.push_commit(self.index, self.plan.bases[0], BRANCH)
        self.wait_for_branch(self.index, self.plan.bases[0], POLL_INTERVAL_SECONDS)

    def run_admin_command(self, *arguments: str) -> None:
        url = f"https://{self.plan.servers[0]}"
        self.make_programs().run_weir(self.directory, "admin", "--url", url, *arguments)

    def update_site(self) -> None:
        """Storms with and without --site can follow each other on one cluster."""
        marker = self.directory / "server" / "has-site"
        if self.scenario.site and not marker.exists():
            options = ["--network", self.scenario.site, "--peers"]
            self.run_admin_command("site", "add", SITE_NAME, *options)
            marker.touch()
        elif marker.exists() and not self.scenario.site:
            self.run_admin_command("site", "remove", SITE_NAME)
            marker.unlink()

    def start_process(self, *command: Any) -> None:
        with open(self.directory / "server.log", "wb") as log:
            streams: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            process = subprocess.Popen(command, start_new_session=True, **streams)
        (self.directory / "pid").write_text(str(process.pid))

    def start_weir(self) -> None:
        config = self.directory / "server" / "node.toml"
        shutil.copytree(self.plan.get_node_config(self.index).parent, config.parent)
        lines = [f"data_directory = '{config.parent}/data'", *self.scenario.server_config]
        text = re.sub(r"^data_directory.*$", "\n".join(lines), config.read_text(), flags=re.M)
        config.write_text(text)
        self.start_process(find_program("weir-server"), "run", "--config", config)

    def start_peer(self) -> None:
        """The mirror already has the merge's objects, packed: its push only moves the ref."""
        packed, programs = self.directory / "packed.git", Programs(self.git)
        if not packed.exists():
            prepare_repository(self.git, self.source, packed)
            programs.run_git(packed, "update-ref", f"refs/heads/{BRANCH}", self.plan.bases[0])
            programs.run_git(packed, "symbolic-ref", "HEAD", f"refs/heads/{BRANCH}")
        command = [sys.executable, PROJECT_ROOT / "bench" / "run", "fleet", "serve"]
        command += ["--plan", self.plan.directory, "--machine", str(self.index), "--git", self.git]
        self.start_process(*command, "--work-dir", self.directory.parent)

    def run_serve(self) -> None:
        source, address = self.directory / "packed.git", self.plan.servers[self.index]
        with GitPeer(self.directory / "server", self.git, source, self.plan.directory, address):
            signal.pause()

    def run_stop(self) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid = int((self.directory / "pid").read_text())
            (self.directory / "pid").unlink()
            is_mirror = (self.directory / "server" / "nginx.pid").exists()
            os.killpg(pid, signal.SIGTERM if is_mirror else signal.SIGKILL)
            wait_until(lambda: not is_process_group_running(pid), "the server exits")
        shutil.rmtree(self.directory / "server", ignore_errors=True)

    def find_topic_commit(self) -> str:
        """Returns the merged branch's tip, or the target itself if that is no merge."""
        output = Programs(self.git).run_git(self.source, "rev-parse", f"{self.plan.target}^@")
        parents = output.decode().split()
        return parents[1] if len(parents) > 1 else self.plan.target

    def run_storm(self) -> Record:
        is_pusher = self.is_peer or self.index == 0
        start_usage = read_usage()
        if self.scenario.agent_machines:
            self.wait_for_stage("ready", time.time() + TIMEOUT_SECONDS)
        topic_start_time = time.time()
        if is_pusher and self.scenario.topic_seconds:
            self.push_commit(self.index, self.find_topic_commit(), f"topic/{self.plan.target}")
        topic_push_seconds = time.time() - topic_start_time
        time.sleep(max(MERGE_DELAY_SECONDS, self.scenario.topic_seconds))
        ahead_usage = read_usage_since(start_usage)
        push_start_time = time.time()
        if is_pusher:
            self.push_commit(self.index, self.plan.target, BRANCH)
        self.wait_for_branch(self.index, self.plan.target, POLL_INTERVAL_SECONDS)
        push_seconds = time.time() - push_start_time
        group = -int((self.directory / "pid").read_text())
        faults = {group: "pause"} if self.index == self.scenario.fault_server else {}
        with UsageSampler() as sampler, signal_processes(faults, self.scenario):
            self.wait_for_stage("synced", time.time() + self.scenario.load_seconds)
        return {
            "is_pusher": self.index == 0,
            "topic_push_seconds": topic_push_seconds,
            "push_start_time": push_start_time,
            "merge_push_seconds": push_seconds,
            "ahead_usage": ahead_usage,
            "server_usage": sampler.get_total(),
            "timeline": sampler.get_timeline(),
        }
