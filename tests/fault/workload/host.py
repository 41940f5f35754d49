"""A machine of the fleet, as its clients see it."""

from pathlib import Path

_LOOPBACK_SETTINGS = "peerNetwork = 127.0.0.0/8"


class ClientHost:
    """Its clients share a host store and a daemon, which by default serves over loopback.

    The store is small, so that eviction races with its readers.
    """

    def __init__(
        self, scratch_directory: Path, index: int, settings: str = _LOOPBACK_SETTINGS
    ) -> None:
        self.index = index
        self.name = f"host-{index}"
        directory = scratch_directory / self.name
        directory.mkdir()
        (directory / "config").write_text(f"[weir]\n{settings}\ncacheSize = 48m\n")
        self.command_prefix: list[str] = []  # Runs a command in its network namespace.
        self.is_signed_in = False  # If so, its clients have no token but that of `weir login`.
        self.store_directory = directory / "cache" / "weir"
        self.environment = {
            "GIT_CONFIG_GLOBAL": str(directory / "config"),
            "GIT_CONFIG_PARAMETERS": "",  # Maintenance runs detached, as it does for users.
            "XDG_CACHE_HOME": str(directory / "cache"),
            "XDG_CONFIG_HOME": str(directory / "settings"),
            "XDG_STATE_HOME": str(directory / "state"),
        }
