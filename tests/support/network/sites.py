"""Network namespaces that reach only each other, through links with latency, loss and a rate.

Real packets cross the links, so TCP behaves as it does on a wide-area network. Nothing is named or
mounted, and the machine's own network is unchanged. It needs root and /dev/net/tun, and no netem.
"""

import contextlib
import ctypes
import fcntl
import itertools
import multiprocessing
import os
import struct
import subprocess
import sys
import threading
from pathlib import Path
from typing import Any, Iterator, Optional, Sequence

from support.network.router import ADDRESS_PREFIX
from support.programs import run_command

_CLONE_NEWNET = 0x40000000
_TUNSETIFF = 0x400454CA
_IFF_TUN, _IFF_NO_PI = 0x1, 0x1000
_DEVICE_NAME = "uplink"
_THREAD_NAMESPACE = "/proc/thread-self/ns/net"
_BYTES_PER_MEGABIT = 125_000
_LIBC = ctypes.CDLL(None, use_errno=True)


def _call_libc(name: str, *arguments: int) -> None:
    if getattr(_LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def _restore_namespace() -> Iterator[None]:
    with open(_THREAD_NAMESPACE, "rb") as previous:
        try:
            yield
        finally:
            _call_libc("setns", previous.fileno(), _CLONE_NEWNET)


def find_network_problem() -> Optional[str]:
    """Returns why this machine cannot emulate a network, or None if it can."""
    try:
        Site("probe", 0, mtu=1500).close()
    except OSError as error:
        return f"an emulated network needs root and /dev/net/tun: {error}"
    return None


class Site:
    """One network namespace. Traffic between its own addresses crosses no link."""

    def __init__(self, name: str, index: int, mtu: int) -> None:
        self.name = name
        self.index = index
        site_prefix = ".".join(map(str, [*ADDRESS_PREFIX, index]))
        self.network = f"{site_prefix}.0/24"
        self._addresses = (f"{site_prefix}.{number}" for number in range(1, 255))
        with _restore_namespace():
            _call_libc("unshare", _CLONE_NEWNET)
            self.device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            self._namespace = os.open(_THREAD_NAMESPACE, os.O_RDONLY)
            request = struct.pack("16sH", _DEVICE_NAME.encode(), _IFF_TUN | _IFF_NO_PI)
            fcntl.ioctl(self.device, _TUNSETIFF, request)
        self._run_ip("link set lo up")
        self._run_ip(f"link set {_DEVICE_NAME} mtu {mtu} txqueuelen 5000 up")
        self.address = self.add_address()  # The source of the site's connections.

    def add_address(self) -> str:
        address = next(self._addresses)
        self._run_ip(f"address add {address}/16 dev {_DEVICE_NAME}")
        return address

    @contextlib.contextmanager
    def enter(self) -> Iterator[None]:
        """The sockets, threads and processes that this thread creates meanwhile are in the site."""
        with _restore_namespace():
            _call_libc("setns", self._namespace, _CLONE_NEWNET)
            yield

    def close(self) -> None:
        os.close(self.device)
        os.close(self._namespace)

    def _run_ip(self, arguments: str) -> None:
        with self.enter():
            run_command(["ip", *arguments.split()])


class EmulatedNetwork:
    """Sites by name, at first with perfect links. Use it as a context manager. Thread-safe.

    The router is one Python process, so a larger `mtu` raises the rate that it can carry.
    """

    def __init__(self, site_names: Sequence[str], mtu: int = 1500) -> None:
        self.sites = {name: Site(name, index, mtu) for index, name in enumerate(site_names)}
        devices = [site.device for site in self.sites.values()]
        self._lock = threading.Lock()
        self._control, router_end = multiprocessing.Pipe()
        with router_end:
            self._router = subprocess.Popen(
                [sys.executable, "-m", "support.network.router", *map(str, devices)],
                cwd=Path(__file__).resolve().parents[2],
                stdin=router_end.fileno(),
                pass_fds=devices,
            )

    def __enter__(self) -> "EmulatedNetwork":
        return self

    def __exit__(self, *exception: object) -> None:
        self._control.close()
        self._router.wait()
        for site in self.sites.values():
            site.close()

    def set_round_trip(self, site: str, seconds: float, other: Optional[str] = None) -> None:
        """Sets the latency between `site` and `other`, or every other site."""
        self._change_routes(site, other, delay_seconds=seconds / 2)

    def set_loss(self, site: str, fraction: float, other: Optional[str] = None) -> None:
        """Drops packets each way between `site` and `other`, or every other site. 1 cuts it off."""
        self._change_routes(site, other, loss_fraction=fraction)

    def set_rate(
        self, site: str, megabits_per_second: Optional[float], queue_seconds: float = 0.1
    ) -> None:
        """Limits each direction of the site's uplink. None removes the limit."""
        rate = None if megabits_per_second is None else megabits_per_second * _BYTES_PER_MEGABIT
        self._call_router("set_rate", self.sites[site].index, rate, queue_seconds)

    def count_bytes(self, source: Optional[str] = None, target: Optional[str] = None) -> int:
        """Returns the IP bytes that have crossed from `source` to `target`. None means any site."""
        counts = self._call_router("get_byte_counts")
        pairs = itertools.product(self._list_indexes(source), self._list_indexes(target))
        return sum(counts.get(pair, 0) for pair in pairs)

    def _list_indexes(self, name: Optional[str]) -> Sequence[int]:
        return range(len(self.sites)) if name is None else [self.sites[name].index]

    def _change_routes(self, site: str, other: Optional[str], **changes: float) -> None:
        for first, second in itertools.product(self._list_indexes(site), self._list_indexes(other)):
            self._call_router("change_route", first, second, changes)
            self._call_router("change_route", second, first, changes)

    def _call_router(self, method_name: str, *arguments: Any) -> Any:
        with self._lock:
            self._control.send((method_name, arguments))
            return self._control.recv()
