"""Polling with a deadline."""

import time
from typing import Callable, Optional, TypeVar

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 90.0
POLL_INTERVAL_SECONDS = 0.05


def wait_until(
    condition: Callable[[], Optional[T]],
    description: str,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
) -> T:
    """Returns the first true result of `condition`, or raises TimeoutError with `description`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = condition()
        if result:
            return result
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds:g} s for: {description}")
        time.sleep(POLL_INTERVAL_SECONDS)
