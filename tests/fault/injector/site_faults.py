"""Lost sites and degraded nodes. A run with one of these has sites and latency."""

import subprocess
import time

from fault.injector.injector import FaultInjector
from fault.injector.network import CLIENT_ADDRESS

_SYNC_DELAYS_MICROSECONDS = [200_000, 1_000_000]
_STARVED_PAUSE_SECONDS, _STARVED_RUN_SECONDS = 0.095, 0.005
_LOSS_FRACTION = 0.05
_FLAP_COUNT = 4
_FLAP_SECONDS = (0.3, 1.5)
_MIN_OFFLINE_SECONDS = 10  # From then on, `weir` does not wait for an offline site.


def lose_site(injector: FaultInjector) -> None:
    """One voter's site is cut off from the other nodes and from the clients."""
    host = injector.choose_voter().host
    host.set_loss(1)
    injector.hold()
    host.set_loss(0)


def cut_off_office(injector: FaultInjector) -> None:
    """The clients and the edges reach each other, and no voter, until their site is offline."""
    injector.mark_outage()
    for machine in injector.cluster.machines:
        injector.mark_faulty(machine)
    for voter in injector.cluster.voters:
        voter.host.drop_packets_to_address(CLIENT_ADDRESS)
        for edge in injector.cluster.edges:
            voter.host.drop_packets_to(edge.host)
    injector.cluster.supervise(_MIN_OFFLINE_SECONDS)
    injector.hold()
    for voter in injector.cluster.voters:
        voter.host.heal()


def delay_syncs(injector: FaultInjector) -> None:
    """Each sync of one voter and of its etcd member is late."""
    voter = injector.choose_voter()
    calls = "fsync,fdatasync"
    delay = injector.random.choice(_SYNC_DELAYS_MICROSECONDS)
    command = ["strace", "-f", "-qq", "-o", "/dev/null", f"--trace={calls}"]
    command += [f"--inject={calls}:delay_exit={delay}"]
    command += [f"--attach={pid}" for pid in [voter.pid, *voter.find_etcd_pids()]]
    with subprocess.Popen(command) as process:
        injector.hold()
        assert process.poll() is None, f"strace exited with status {process.returncode}"
        process.terminate()


def starve_voter(injector: FaultInjector) -> None:
    """A voter runs for 5% of the time."""
    voter = injector.choose_voter()
    deadline = time.monotonic() + injector.draw_hold_seconds()
    while time.monotonic() < deadline:
        voter.pause()
        time.sleep(_STARVED_PAUSE_SECONDS)
        voter.resume()
        time.sleep(_STARVED_RUN_SECONDS)


def lose_packets(injector: FaultInjector) -> None:
    host = injector.choose_voter().host
    host.set_loss(_LOSS_FRACTION)
    injector.hold()
    host.set_loss(0)


def flap_link(injector: FaultInjector) -> None:
    host = injector.choose_voter().host
    for fraction in [1, 0] * _FLAP_COUNT:
        host.set_loss(fraction)
        injector.cluster.supervise(injector.random.uniform(*_FLAP_SECONDS))
