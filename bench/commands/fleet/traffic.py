"""The step `traffic`: pushes never stop, and each agent runs jobs at different commits."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Optional

from commands.fleet.agent import Agent
from commands.fleet.agent_machine import START_INTERVAL_SECONDS, AgentMachine
from commands.fleet.machine import POLL_INTERVAL_SECONDS, TIMEOUT_SECONDS, Connection, Machine
from commands.fleet.machine import Record
from commands.fleet.server import ServerMachine
from commands.fleet.traffic_history import JOB_WEIGHTS, RELEASE_COUNT, TrafficHistory, draw_kind
from commands.fleet.usage import UsageSampler
from harness.programs import BenchmarkError, Programs

BRANCH_PREFIX = "traffic/"
RECENT_CHANGE_COUNT = 10


def list_tips(machine: Machine, kind: str) -> list[str]:
    """Returns the commits of the branches of `kind`, the newest change last."""
    tips: list[str] = []

    def read_tips(connection: Connection) -> bool:
        tips[:] = machine.list_ref_values(connection, f"refs/heads/{BRANCH_PREFIX}{kind}")
        return True

    machine.retry_on_servers(machine.index, POLL_INTERVAL_SECONDS, read_tips)
    return tips


class TrafficServerMachine(ServerMachine):
    def run_traffic(self) -> Record:
        """Each mirror of the peer gets the same pushes, from its own machine."""
        pushes, samples = [], []
        if self.is_peer or self.index == 0:
            count = round(self.scenario.load_seconds * self.scenario.push_rate)
            history = TrafficHistory(Programs(self.git), self.source, self.scenario.seed)
            pushes = history.create_pushes(self.plan.bases, count)
        self.wait_for_stage("ready", time.time() + TIMEOUT_SECONDS)
        with UsageSampler() as sampler:
            # The agents start when they see the last of the release branches.
            for index, push in enumerate(pushes, -RELEASE_COUNT):
                due_time = sampler.start_time + index / self.scenario.push_rate
                time.sleep(max(0, due_time - time.time()))
                start_time = time.time()
                self.push_commit(self.index, push.commit, BRANCH_PREFIX + push.branch)
                samples.append((start_time, time.time() - start_time))
            self.wait_for_stage("traffic", time.time() + TIMEOUT_SECONDS)
        usage = sampler.get_total()
        return {"is_pusher": False, "server_usage": usage, "samples": {"small_push": samples}}


class TrafficAgentMachine(AgentMachine):
    def run_job(self, agent: Agent) -> Optional[Record]:
        """Returns None if no change has been pushed yet."""
        kind = draw_kind(agent.generator, JOB_WEIGHTS)
        tips = list_tips(self, kind)[-RECENT_CHANGE_COUNT:]
        if not tips:
            return None
        commit = tips[int(len(tips) * agent.generator.random())]
        record: Record = {"kind": kind, "start": time.time()}
        record["move"] = (agent.expected_commit, commit)
        try:
            agent.force_sync(commit)
            record |= {"tree_seconds": time.time() - record["start"], "report": agent.report}
            agent.verify_changes(commit)
            return record | {"job_seconds": time.time() - record["start"]}
        except (BenchmarkError, OSError) as error:
            return record | {"failure": str(error)}

    def run_jobs(self, agent: Agent, end_time: float) -> list[Record]:
        """Every agent runs at least one."""
        pauses, records = random.Random(agent.generator.random()), list[Record]()
        while True:
            pause_seconds = pauses.expovariate(1 / self.scenario.job_pause)
            if records and time.time() + pause_seconds > end_time:
                return records
            time.sleep(max(0, min(pause_seconds, end_time - time.time())))
            records += filter(None, [self.run_job(agent)])

    def run_traffic(self) -> Record:
        agents = self.create_agents()
        for agent in agents:
            agent.expected_commit = agent.base
        self.announce_stage("ready")
        deadline = time.time() + TIMEOUT_SECONDS
        while len(list_tips(self, "release")) < RELEASE_COUNT and time.time() < deadline:
            time.sleep(START_INTERVAL_SECONDS)
        with UsageSampler() as sampler:
            end_time = sampler.start_time + self.scenario.load_seconds
            with ThreadPoolExecutor(len(agents)) as pool:
                jobs = list(pool.map(lambda agent: self.run_jobs(agent, end_time), agents))
            self.wait_for_other_agents("traffic", time.time() + TIMEOUT_SECONDS)
        self.verify_agents(agents, [records[-1] for records in jobs])
        records = [record for agent_records in jobs for record in agent_records]
        usage = sampler.get_total()
        return {"start_time": sampler.start_time, "agents": records, "agent_usage": usage}
