"""An agent machine of the fleet: it prepares, times and verifies its agents."""

import contextlib
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Sequence, TypeVar

from commands.fleet.agent import Agent, make_home_variables
from commands.fleet.faults import SIGNALS, signal_processes, start_daemon
from commands.fleet.machine import POLL_INTERVAL_SECONDS, RETRY_INTERVAL_SECONDS, Machine, Record
from commands.fleet.machine import TIMEOUT_SECONDS
from commands.fleet.plan import BRANCH
from commands.fleet.usage import UsageSampler, read_usage, read_usage_since, time_calibration
from harness.programs import BenchmarkError

CLONES_PER_CORE = 2
VERIFYING_PROCESS_COUNT = 8  # Most of their time is the wait for files that have left the cache.
START_INTERVAL_SECONDS = 0.2  # The clones of all machines start within it.

Item = TypeVar("Item")


def run_on_agents(action: Callable[[Item], object], agents: Sequence[Item]) -> None:
    """For work that is not timed."""
    with ThreadPoolExecutor(CLONES_PER_CORE * len(os.sched_getaffinity(0))) as pool:
        list(pool.map(action, agents))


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

        run_on_agents(remove_home, list(self.directory.glob("agents/*")))

    def run_prepare(self) -> None:
        self.run_stop()
        # The servers of the last run are gone by then.
        time.sleep(2 * RETRY_INTERVAL_SECONDS)
        self.create_token()
        self.wait_for_branch(self.index, self.plan.bases[0], RETRY_INTERVAL_SECONDS)
        agents = self.create_agents()
        if self.scenario.copy_clones:
            first, *others = agents
            first.clone(self.plan.bases[0])
            source = first.workspace
            run_on_agents(lambda agent: agent.copy_directory(source, agent.workspace), others)
            run_on_agents(lambda agent: agent.force_sync(agent.base), agents)
        else:
            seed = Agent(self, len(agents)).create_seed()
            run_on_agents(lambda agent: agent.clone(agent.base, seed), agents)
        run_on_agents(Agent.run_earlier_job, agents if self.scenario.earlier_job else [])
        self.flush_file_system()

    def run_advance(self) -> None:
        """Moves the workspaces of the last storm to their bases before this one's merge."""
        self.wait_for_branch(self.index, self.plan.bases[0], RETRY_INTERVAL_SECONDS)
        run_on_agents(lambda agent: agent.sync(agent.base), self.create_agents())
        self.flush_file_system()

    def stop_idle_daemons(self, agents: list[Agent]) -> list[Agent]:
        """A daemon that served the clones would have ended before a real storm. A faulty
        host's daemon is replaced in any case."""
        idle_agents = [agent for agent in agents if agent.fault or not agent.is_virtual]
        for agent in idle_agents:
            agent.programs.run_weir(agent.home, "daemon", "stop")
        return idle_agents

    def run_storm(self) -> Record:
        agents = self.create_agents()
        for agent in agents if self.scenario.read_percent else []:
            agent.plan_job()
        faults = {
            start_daemon(agent.programs, agent.home, agent.fault): agent.fault
            for agent in self.stop_idle_daemons(agents)
            if agent.fault
        }
        followers = [agent for agent in agents if self.scenario.follow and not agent.uses_git]
        start_usage = read_usage()
        for agent in followers:
            agent.start_following()
        self.announce_stage("ready")
        target = self.plan.target
        self.wait_for_branch(self.index, target, POLL_INTERVAL_SECONDS)
        ahead_usage = read_usage_since(start_usage)
        with signal_processes(faults, self.scenario):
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
        self.flush_file_system()
        for agent in agents if self.scenario.read_percent else []:
            agent.plan_job()
        # The machines need different times to get here. Without a count they start at a round time.
        period_seconds = self.scenario.load_seconds
        timeout = TIMEOUT_SECONDS if self.scenario.agent_machines else -time.time() % period_seconds
        self.announce_stage("empty")
        self.wait_for_stage("empty", time.time() + timeout, START_INTERVAL_SECONDS)
        revision = self.plan.target if self.scenario.force else BRANCH
        for agent in agents if self.scenario.at_bases else []:
            agent.expected_commit = agent.base
        return self.measure_agents(agents, lambda a: a.clone(a.expected_commit or revision))

    def wait_for_other_agents(self, stage: str, deadline: float) -> None:
        self.announce_stage(stage)
        self.wait_for_stage(stage, deadline)

    def verify_agents(self, agents: Sequence[Agent], records: list[Record]) -> None:
        """Adds each agent's failure to its record."""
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

    def measure_agents(
        self, agents: Sequence[Agent], update: Callable[[Agent], None], stage: str = "cloned"
    ) -> Record:
        start_time = time.time()

        def measure_agent(agent: Agent) -> Record:
            timeout = self.scenario.timeout
            agent.programs.deadline = start_time + timeout if timeout else None
            agent.programs.wrapper = agent.get_measuring_wrapper()
            try:
                update(agent)
                record: Record = {"tree_seconds": time.time() - start_time, "report": agent.report}
                base = agent.base if stage == "synced" else None
                record["move"] = (base, agent.expected_commit or self.plan.target)
                record["is_interrupted"] = agent.fault in SIGNALS
                agent.run_job()
                return record | {"job_seconds": time.time() - start_time}
            except (BenchmarkError, OSError) as error:
                is_timeout = bool(timeout and time.time() >= start_time + timeout)
                return {"failure": str(error), "is_timeout": is_timeout}
            finally:
                agent.programs.deadline, agent.programs.wrapper = None, []

        with UsageSampler() as sampler:
            with ThreadPoolExecutor(len(agents)) as pool:
                records = list(pool.map(measure_agent, agents))
            # Verification would take the cores from peers that this machine still serves.
            self.wait_for_other_agents(stage, start_time + self.scenario.load_seconds)
        for agent, record in zip(agents, records):
            record |= agent.finish_sync()
        calibration_seconds = time_calibration()
        self.verify_agents(agents, records)
        return {
            "start_time": start_time,
            "agents": records,
            "agent_usage": sampler.get_total(),
            "timeline": sampler.get_timeline(),
            "calibration_seconds": calibration_seconds,
        }
