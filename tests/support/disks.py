"""File systems that a test mounts for itself. They need root, and WEIR_TEST_MOUNTS=1."""

import contextlib
import fcntl
import os
import struct
import time
from pathlib import Path
from typing import Iterator

import pytest
from support.programs import Argument, run_command
from support.waiting import wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

needs_mounts = pytest.mark.skipif(
    "WEIR_TEST_MOUNTS" not in os.environ, reason="set WEIR_TEST_MOUNTS=1 and run as root"
)


def _detach_image(image: Path) -> None:
    """Replaces `image` by a copy if a loop device still has it.

    A mount namespace that another test has created keeps a copy of each mount. `mount` would then
    return that file system, which may be shut down, and not read the image again.
    """
    deadline = time.monotonic() + 2
    while run_command(["losetup", "--associated", image]).stdout:
        if time.monotonic() > deadline:
            copy = image.with_name(f"{image.name}.copy")
            run_command(["cp", "--sparse=always", image, copy])
            copy.rename(image)
            return
        time.sleep(0.05)


@contextlib.contextmanager
def mount(
    source: Argument, target: Path, *options: str, is_unmount_lazy: bool = False
) -> Iterator[None]:
    """Set `is_unmount_lazy` if `target` holds the file of a loop device, which may outlive it."""
    target.mkdir(exist_ok=True)
    if "loop" in options:
        _detach_image(Path(os.fspath(source)))
    run_command(["mount", *options, source, target])
    try:
        yield
    finally:
        run_command(["sync", "--file-system", target], check=False)
        command: list[Argument] = ["umount", *["--lazy"] * is_unmount_lazy, target]
        # The kernel may release the files of a killed process a moment after its exit.
        wait_until(lambda: run_command(command, check=False).returncode == 0, "umount")


def cut_power(mount_point: Path, commits_journal: bool) -> None:
    """Stops the ext4 file system at `mount_point` without writing back anything more."""
    if commits_journal:
        # As another process might. It makes names and sizes durable, but not file contents.
        with (mount_point / "other").open("w") as other:
            os.fsync(other.fileno())
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
