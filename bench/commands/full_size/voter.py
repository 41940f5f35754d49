"""A voter's machine. It runs one node of each side."""

import subprocess
import time

from commands.fleet.machine import Record
from commands.fleet.server import ServerMachine
from commands.fleet.usage import read_usage, read_usage_since
from commands.full_size.deployment import TIER, Deployment, is_fully_stored, make_machine_arguments
from commands.full_size.store import ACCESS_KEY, BUCKET
from harness.context import Context
from harness.programs import BenchmarkError
from support.waiting import wait_until

# Short, so that the collections during the storms have earlier merges to delete.
RETENTION = "2m"
TIMEOUT_SECONDS = 3600


class Voter(ServerMachine):
    def __init__(self, context: Context) -> None:
        options = context.options
        deployment = Deployment.load(options.plan)
        settings = {"retention": RETENTION}
        if options.side == TIER:
            store = deployment.stores[-1 - options.machine % len(deployment.stores)]
            settings |= {
                "object_store.url": f"http://{store}/{BUCKET}",
                "object_store.access_key": ACCESS_KEY,
                "object_store.secret_key_file": str((options.plan / "secret-key").resolve()),
                "object_store.cache_size": deployment.cache_size,
            }
        lines = [f"{key} = '{value}'" for key, value in settings.items()]
        kind = f"{options.side}-voter"
        super().__init__(*make_machine_arguments(context, options.side, kind, server_config=lines))

    def run_serve(self) -> None:
        """Starts the node with an empty disk."""
        self.run_stop()
        self.directory.mkdir(parents=True, exist_ok=True)
        self.start_weir()
        self.create_token()

    def run_replace(self) -> Record:
        """Kills the node, deletes its data and times its return. The machine must be idle."""
        self.run_stop()
        start_time, start_usage = time.monotonic(), read_usage()
        self.start_weir()
        self.create_token()

        def is_complete() -> bool:
            try:
                return is_fully_stored(self)
            except BenchmarkError:
                return False

        wait_until(is_complete, "the voter has every segment that it needs", TIMEOUT_SECONDS)
        metrics = {
            "complete_seconds": time.monotonic() - start_time,
            "received_bytes": read_usage_since(start_usage)["received_bytes"],
        }
        data_directory = self.directory / "server" / "data"
        for name in ("repositories", "object-store-cache"):
            output = subprocess.run(["du", "-sb", data_directory / name], capture_output=True)
            metrics[f"{name.replace('-', '_')}_bytes"] = int((output.stdout or b"0").split()[0])
        return {"metrics": metrics}
