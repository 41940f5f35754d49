"""Empty, old, damaged and full disks."""

import os

from fault.injector.disk import flip_random_bit
from fault.injector.injector import Fault, FaultInjector
from fault.injector.machine import Machine
from fault.record import Update
from support.packs import ZERO_ID, GitObject

_FLIPPED_FILE_COUNT = 12
_LAST_PUSH_BYTES = 2 << 20


def erase_disk(injector: FaultInjector) -> None:
    """The voter sends slowly, and dies as soon as it has acknowledged a push of a large file."""
    voter = injector.choose_voter()
    voter.host.limit_rate(8000, is_outgoing=True)
    injector.hold()
    client = injector.make_client()
    blob = GitObject("blob", injector.random.randbytes(_LAST_PUSH_BYTES))
    objects = client.make_objects(None, other_blob_ids={"large": blob.id})
    update = Update(f"refs/heads/{client.name}", ZERO_ID, objects[0].id)
    client.push_objects([update], [*objects, blob], voter.url)
    voter.kill()
    voter.host.heal()
    replace_disk(injector, voter, is_empty=True)
    voter.start()


def roll_back_disk(injector: FaultInjector) -> None:
    machine = injector.mark_faulty(injector.random.choice(injector.cluster.machines))
    save_snapshot(injector, machine)
    injector.hold()
    machine.kill()
    replace_disk(injector, machine, is_empty=False)
    machine.start()


def save_snapshot(injector: FaultInjector, machine: Machine) -> None:
    machine.kill()
    machine.disk.save_snapshot()
    machine.start()
    injector.cluster.wait_until_recovered()


def replace_disk(injector: FaultInjector, machine: Machine, is_empty: bool) -> None:
    if is_empty:
        machine.disk.format()
    else:
        machine.disk.restore_snapshot()
    if injector.random.random() < 0.5:
        machine.clear_runtime_directory()


def make_stale_majority(is_empty: bool) -> Fault:
    """A majority acknowledges pushes while the rest are down. Then it stops, and one of its voters
    returns with an old or empty disk beside the rest. They must wait for the others.
    """

    def run_fault(injector: FaultInjector) -> None:
        injector.mark_outage()
        voters = injector.random.sample(injector.cluster.voters, len(injector.cluster.voters))
        stale, current, lagging = voters[0], voters[1::2], voters[2::2]
        if not is_empty:
            save_snapshot(injector, stale)
        for voter in lagging:
            voter.kill()
        injector.wait_for_push()
        for voter in (stale, *current):
            voter.kill()
        replace_disk(injector, stale, is_empty)
        for voter in (stale, *lagging):
            voter.start()
        for _ in range(3):
            injector.hold_without_quorum()
        for voter in current:
            voter.start()

    return run_fault


def flip_bits(injector: FaultInjector) -> None:
    """Damages segments, indexes and caches under a running server, which may then restart."""
    machine = injector.mark_faulty(injector.random.choice(injector.cluster.machines))
    paths = [
        os.path.join(directory, name)
        for top in ("repositories", "cache")
        for directory, _, names in os.walk(machine.data_dir / top)
        for name in names
    ]
    for path in injector.random.choices(paths, k=_FLIPPED_FILE_COUNT):
        flip_random_bit(machine.data_dir / path, injector.random)
    injector.hold()
    if injector.random.random() < 0.5:
        machine.kill()
        machine.start()
    if machine.role == "voter":
        # The next fault may destroy another copy, so a whole pass must have repaired this one.
        injector.cluster.wait_until(machine.is_ready, f"{machine.name} is ready")
        metric = "weir_scrub_passes_total"
        target = machine.get_metric(metric) + 2
        injector.cluster.wait_until(lambda: machine.get_metric(metric) >= target, "a scrub pass")


def flip_metadata_bits(injector: FaultInjector) -> None:
    """Damages the replicated state or the etcd member of a voter that is down."""
    voter = injector.choose_voter()
    voter.kill()
    top = voter.data_dir / injector.random.choice(["state", "etcd"])
    for path in sorted(path for path in top.rglob("*") if path.is_file()):
        flip_random_bit(path, injector.random)
    voter.start()


def fill_disk(injector: FaultInjector) -> None:
    """Leaves less than the server's reserve, and then nothing at all."""
    machine = injector.choose_minority()[-1]
    machine.may_exit = True
    for free_bytes in (64 << 20, 0):
        machine.disk.fill(free_bytes)
        injector.hold()
    machine.disk.remove_filler()


def fail_disk(injector: FaultInjector) -> None:
    """Every read, write and sync fails under a running server. A mapped file may raise SIGBUS."""
    machine = injector.choose_minority()[-1]
    machine.may_exit = machine.may_crash = True
    machine.disk.drop_unsynced_writes()
    injector.hold()
    machine.kill()
    machine.disk.remount()
    machine.start()


def freeze_disk(injector: FaultInjector) -> None:
    """Writes hang, while the server still answers whatever needs none."""
    with injector.choose_minority()[-1].disk.freeze():
        injector.hold()
