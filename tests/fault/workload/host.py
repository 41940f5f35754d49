"""A machine of the fleet, as its clients see it."""

from pathlib import Path

_CONFIG = """[weir]
peerNetwork = 127.0.0.0/8
cacheSize = 48m
"""


class ClientHost:
    """Its clients share a host store and a daemon, which serves the other hosts over loopback.

    The store is small, so that eviction races with its readers.
    """

    def __init__(self, scratch_directory: Path, index: int) -> None:
        self.index = index
        self.name = f"host-{index}"
        directory = scratch_directory / self.name
        directory.mkdir()
        (directory / "config").write_text(_CONFIG)
        self.store_directory = directory / "cache" / "weir"
        self.environment = {
            "GIT_CONFIG_GLOBAL": str(directory / "config"),
            "GIT_CONFIG_PARAMETERS": "",  # Maintenance runs detached, as it does for users.
            "XDG_CACHE_HOME": str(directory / "cache"),
            "XDG_STATE_HOME": str(directory / "state"),
        }
