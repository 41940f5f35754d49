"""A machine of agents, each with a profile and a store of its own."""

import os
import shutil

from commands.fleet.agent import Agent
from commands.fleet.agent_machine import AgentMachine
from commands.fleet.machine import Record
from commands.full_size.deployment import make_machine_arguments
from commands.full_size.history import History
from harness.context import Context


class StormAgents(AgentMachine):
    def __init__(self, context: Context, side: str, run: int) -> None:
        super().__init__(*make_machine_arguments(context, side, f"{side}-agents"))
        self.run = run

    def create_agents_at_bases(self) -> list[Agent]:
        """Makes the plan of the next storm. Each agent's own plan has its base as the target."""
        history = History(self)
        self.plan = history.save_plan(history.create_merge(self.run), self.directory / "plan")
        agents = self.create_agents()
        for index, agent in enumerate(agents):
            agent.plan = history.save_plan(agent.base, self.directory / f"plan-{index}")
        return agents

    def run_clone(self) -> Record:
        """Times the clones at the agents' bases, all at once, and verifies them."""
        self.run_stop()
        agents = self.create_agents_at_bases()
        record = self.measure_agents(agents, lambda agent: agent.clone(agent.base))
        os.sync()
        return record

    def run_reset(self) -> None:
        """Takes each agent back to its base, with none of the blobs that the storm will need."""
        for agent in self.create_agents_at_bases():
            agent.sync(agent.base)
            agent.programs.run_weir(agent.workspace, "evict")
            # The host store keeps the chunks of replaced versions.
            shutil.rmtree(agent.home / "cache")
        os.sync()
