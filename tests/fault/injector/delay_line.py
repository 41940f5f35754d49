"""A link with latency and loss between two TAP devices, for a kernel without netem.

As a program, its arguments are the delay in seconds and the devices' descriptors. Each line of its
standard input is a new fraction of lost frames, and it ends with that input.
"""

import collections
import contextlib
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time

_TUNSETIFF = 0x400454CA
_IFF_TAP, _IFF_NO_PI = 0x2, 0x1000
_MAX_FRAME_BYTES = 65535


class DelayLine:
    """Creates the devices `names`, which last as long as this process."""

    def __init__(self, names: tuple[str, str], delay_seconds: float) -> None:
        devices = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in names]
        for device, name in zip(devices, names):
            request = struct.pack("16sH", name.encode(), _IFF_TAP | _IFF_NO_PI)
            fcntl.ioctl(device, _TUNSETIFF, request)
        command = [sys.executable, __file__, str(delay_seconds), *map(str, devices)]
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, pass_fds=devices, bufsize=0
        )

    def set_loss(self, fraction: float) -> None:
        assert self._process.stdin is not None
        self._process.stdin.write(f"{fraction}\n".encode())


def forward_frames(delay_seconds: float, first: int, second: int) -> None:
    frames: collections.deque[tuple[float, int, bytes]] = collections.deque()
    loss_fraction = 0.0
    while True:
        timeout = max(0.0, frames[0][0] - time.monotonic()) if frames else None
        for descriptor in select.select([sys.stdin.fileno(), first, second], [], [], timeout)[0]:
            # A device that is down fails both calls.
            with contextlib.suppress(OSError):
                data = os.read(descriptor, _MAX_FRAME_BYTES)
                if descriptor == sys.stdin.fileno():
                    if not data:
                        return
                    loss_fraction = float(data.split()[-1])
                elif random.random() >= loss_fraction:
                    target = second if descriptor == first else first
                    frames.append((time.monotonic() + delay_seconds, target, data))
        while frames and frames[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                os.write(*frames.popleft()[1:])


if __name__ == "__main__":
    forward_frames(float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
