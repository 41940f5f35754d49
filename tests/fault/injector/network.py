"""One network namespace for each node, joined by a bridge. Clients are on the bridge itself."""

from pathlib import Path
from typing import Optional

from fault.injector.delay_line import DelayLine
from support.programs import run_command

_SUBNET = "10.0.0"
_PREFIX_LENGTH = 24
CLIENT_ADDRESS = f"{_SUBNET}.254"
_UNUSED_MAC_ADDRESS = "02:00:00:00:00:00"


def _run_ip(arguments: str) -> None:
    run_command(["ip", *arguments.split()])


def create_bridge() -> None:
    _run_ip("link set lo up")
    _run_ip("link add name bridge0 up type bridge")
    _run_ip(f"address add {CLIENT_ADDRESS}/{_PREFIX_LENGTH} dev bridge0")


def create_distant_bridge(name: str, delay_seconds: float) -> DelayLine:
    """Returns its link to the first bridge, which has a latency of `delay_seconds` each way."""
    link = DelayLine((f"{name}-near", f"{name}-far"), delay_seconds)
    _run_ip(f"link add name {name} up type bridge")
    _run_ip(f"link set {name}-near up master bridge0")
    _run_ip(f"link set {name}-far up master {name}")
    return link


class Host:
    """`delay_seconds` is the latency each way between the host and the bridge."""

    def __init__(
        self, name: str, number: int, delay_seconds: float = 0, bridge: str = "bridge0"
    ) -> None:
        self.name = name
        self.address = f"{_SUBNET}.{number}"
        self.namespace_file = Path("/run/netns") / name
        _run_ip(f"netns add {name}")
        self._delay_line: Optional[DelayLine] = None
        if delay_seconds > 0:
            self._delay_line = DelayLine((name, "eth0"), delay_seconds)
            _run_ip(f"link set eth0 netns {name}")
            _run_ip(f"link set {name} up master {bridge}")
        else:
            peer = f"peer name eth0 netns {name}"
            _run_ip(f"link add name {name} up master {bridge} type veth {peer}")
        _run_ip(f"-n {name} address add {self.address}/{_PREFIX_LENGTH} dev eth0")
        self.set_link_state(is_up=True)
        _run_ip(f"-n {name} link set lo up")

    def set_link_state(self, is_up: bool) -> None:
        """While the link is down, not even a connection reset leaves the host."""
        _run_ip(f"-n {self.name} link set eth0 {'up' if is_up else 'down'}")

    def set_loss(self, fraction: float) -> None:
        assert self._delay_line is not None, f"{self.name} has no delay line"
        self._delay_line.set_loss(fraction)

    def drop_packets_to(self, other: "Host") -> None:
        self.drop_packets_to_address(other.address)

    def drop_packets_to_address(self, address: str) -> None:
        """Loses the packets silently, by sending them to a MAC address that no host has."""
        entry = f"{address} lladdr {_UNUSED_MAC_ADDRESS} dev eth0 nud permanent"
        _run_ip(f"-n {self.name} neighbor replace {entry}")

    def limit_rate(self, kilobits_per_second: int, is_outgoing: bool) -> None:
        queue = f"root tbf rate {kilobits_per_second}kbit burst 64k latency 300ms"
        run_command([*self._get_queue_command("add", is_outgoing), *queue.split()])

    def heal(self) -> None:
        _run_ip(f"-n {self.name} neighbor flush dev eth0 nud all")
        for is_outgoing in (True, False):
            run_command([*self._get_queue_command("delete", is_outgoing), "root"], check=False)

    def _get_queue_command(self, verb: str, is_outgoing: bool) -> list[str]:
        if is_outgoing:
            return ["tc", "-n", self.name, "qdisc", verb, "dev", "eth0"]
        return ["tc", "qdisc", verb, "dev", self.name]
