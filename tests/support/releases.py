"""The programs of earlier releases, which scripts/build-previous-release builds."""

import contextlib
import os
from pathlib import Path
from typing import Iterator

import pytest

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
FIRST_RELEASE_DIRECTORY = str(BUILD_DIRECTORY / "release-0.1.0/build/bin")
THIRD_RELEASE_DIRECTORY = str(BUILD_DIRECTORY / "release-0.3.0/build/bin")
FOURTH_RELEASE_DIRECTORY = str(BUILD_DIRECTORY / "release-0.4.0/build/bin")
RELEASE_DIRECTORY = os.environ.get(
    "WEIR_RELEASE_BIN_DIR", str(BUILD_DIRECTORY / "release-0.2.0/build/bin")
)

needs_first_release = pytest.mark.skipif(
    not os.path.exists(f"{FIRST_RELEASE_DIRECTORY}/weir-server"),
    reason="release 0.1.0 is not built",
)
needs_release = pytest.mark.skipif(
    not os.path.exists(f"{RELEASE_DIRECTORY}/weir-server"), reason="release 0.2.0 is not built"
)
needs_third_release = pytest.mark.skipif(
    not os.path.exists(f"{THIRD_RELEASE_DIRECTORY}/weir-server"),
    reason="release 0.3.0 is not built",
)
needs_fourth_release = pytest.mark.skipif(
    not os.path.exists(f"{FOURTH_RELEASE_DIRECTORY}/weir-server"),
    reason="release 0.4.0 is not built",
)
# The releases from which a cluster upgrades one node at a time.
ROLLING_RELEASES = [
    pytest.param(RELEASE_DIRECTORY, marks=needs_release, id="0.2.0"),
    pytest.param(THIRD_RELEASE_DIRECTORY, marks=needs_third_release, id="0.3.0"),
    pytest.param(FOURTH_RELEASE_DIRECTORY, marks=needs_fourth_release, id="0.4.0"),
]


@contextlib.contextmanager
def use_release(directory: str = RELEASE_DIRECTORY) -> Iterator[None]:
    """Makes the programs that start within the block those of `directory`."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("WEIR_BIN_DIR", directory)
        yield
