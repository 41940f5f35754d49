"""Random delays, which make the races of tests frequent (journal/rare-failures.md)."""

import http.client
import os
import random
import subprocess
import threading
import time
from typing import Any

from support.programs import get_binary_directory

DELAY_PROBABILITY = 0.04
MAX_DELAY_SECONDS = 1.0


def _delay_method(owner: type, name: str) -> None:
    method, generator = getattr(owner, name), random.SystemRandom()

    def call_after_delay(*arguments: Any, **options: Any) -> Any:
        is_test_thread = threading.current_thread() is threading.main_thread()
        if is_test_thread and generator.random() < DELAY_PROBABILITY:
            time.sleep(generator.uniform(0, MAX_DELAY_SECONDS))
        return method(*arguments, **options)

    setattr(owner, name, call_after_delay)


def enable_jitter() -> None:
    """Delays the commands and requests of this process, and the threads of Weir's programs."""
    os.environ["LD_PRELOAD"] = str(get_binary_directory().parent / "tests" / "libjitter.so")
    _delay_method(subprocess.Popen, "__init__")
    _delay_method(http.client.HTTPConnection, "request")
