"""Runs the programs of the Windows client's zip file under Wine."""

import os
import re
import shutil
import subprocess
import tempfile
import zipfile
from collections.abc import Mapping
from pathlib import Path
from typing import Optional, Union

from support.programs import PROJECT_ROOT, make_environment

BUILD_DIRECTORY = PROJECT_ROOT / "build" / "windows"
COMMAND_TIMEOUT_SECONDS = 900
# With a random address, the heap sometimes takes a page that Wine needs, and the process dies.
WITHOUT_RANDOM_ADDRESSES = ["setarch", "--addr-no-randomize"]
# Otherwise root could write to a read-only file.
WITHOUT_OVERRIDE = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"]
COMMAND_PREFIX = WITHOUT_RANDOM_ADDRESSES + (WITHOUT_OVERRIDE if os.geteuid() == 0 else [])


def find_toolchain() -> Path:
    cache = (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
    return Path(re.findall(r"^CMAKE_TOOLCHAIN_FILE:\w+=(.*)", cache, re.MULTILINE)[0]).parent


class Wine:
    """A prefix in `directory` with its own server. As a context manager, it starts and stops.

    The parent of `directory` is the drive T:, since Wine 8 resolves no path across a mount point.
    """

    def __init__(self, directory: Path) -> None:
        archive = max(BUILD_DIRECTORY.glob("weir-*.zip"), key=os.path.getmtime)
        with zipfile.ZipFile(archive) as content:
            content.extractall(directory)
        self.package_directory = directory / archive.stem
        self._directory = directory
        (directory / "prefix").mkdir()
        search_path = [
            self.package_directory / "bin",
            find_toolchain() / "git/mingw64/bin",
            BUILD_DIRECTORY / "shell",
        ]
        self._environment = make_environment(
            {
                "WINEPREFIX": str(directory / "prefix"),
                "WINEPATH": ";".join(map(self.to_windows_path, search_path)),
                "WINEDEBUG": "-all",
                # No download of Mono or Gecko, no menu entries, and no debugger after a crash.
                "WINEDLLOVERRIDES": "mscoree,mshtml,winemenubuilder.exe,winedbg.exe=",
            }
        )
        # The client runs with its defaults.
        for name in ("GIT_CONFIG_GLOBAL", "GIT_CONFIG_PARAMETERS", "XDG_CACHE_HOME"):
            del self._environment[name]
        self._environment.pop("DISPLAY", None)

    def __enter__(self) -> "Wine":
        self._run_host_command(["wineserver", "--persistent"], self._directory, {}, b"")
        try:
            self.run("wineboot", "--init")
            # Wine reports the volume number 0 for a file that was renamed while it was open. A
            # drive that is added after the start has that number for all files.
            (self._directory / "prefix/dosdevices/t:").symlink_to(self._directory.parent)
            directory = self._directory / "temporary"
            directory.mkdir()
            self.run("reg", "add", r"HKCU\Environment", "/v", "TMP", "/d", directory, "/f")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        """Ends every process of this prefix, and removes its 700 MB."""
        for option in ("--kill", "--wait"):
            self._run_host_command(["wineserver", option], self._directory, {}, b"")
        shutil.rmtree(self._directory / "prefix")

    def to_windows_path(self, path: Path) -> str:
        root = self._directory.parent
        text = f"T:/{path.relative_to(root)}" if path.is_relative_to(root) else f"Z:{path}"
        return text.replace("/", "\\")

    def add_network_share(self, directory: Path) -> str:
        """Returns a UNC path that Wine resolves to `directory`, without any network request."""
        server_directory = self._directory / "prefix/dosdevices/unc/localhost"
        server_directory.mkdir(parents=True, exist_ok=True)
        (server_directory / "share").symlink_to(directory)
        return "//localhost/share"

    def make_user_environment(self, home: Path) -> dict[str, str]:
        # Wine replaces HOME by the value of WINEHOME.
        names = ("WINEHOME", "XDG_CACHE_HOME", "XDG_STATE_HOME")
        return {name: self.to_windows_path(home) for name in names}

    def run(
        self,
        *arguments: Union[str, Path],
        cwd: Optional[Path] = None,
        env: Optional[Mapping[str, str]] = None,
        stdin: bytes = b"",
        check: bool = True,
    ) -> subprocess.CompletedProcess:
        """With `check`, a non-zero exit status raises AssertionError with the output."""
        words = [self.to_windows_path(a) if isinstance(a, Path) else a for a in arguments]
        result = self._run_host_command(["wine", *words], cwd or self._directory, env or {}, stdin)
        assert not check or result.returncode == 0, f"{words}\n{result.stdout}\n{result.stderr}"
        return result

    def run_script(
        self, script: str, cwd: Path, env: Mapping[str, str]
    ) -> subprocess.CompletedProcess:
        """Runs a shell script of Linux, in which `wine` uses this prefix."""
        result = self._run_host_command(["sh", "-exc", script], cwd, env, b"")
        assert result.returncode == 0, result.stderr
        return result

    def _run_host_command(
        self, command: list[str], cwd: Path, env: Mapping[str, str], stdin: bytes
    ) -> subprocess.CompletedProcess:
        # Wine's services would hold a pipe open.
        with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as errors:
            result = subprocess.run(
                COMMAND_PREFIX + command,
                cwd=cwd,
                env=self._environment | dict(env),
                input=stdin,
                stdout=output,
                stderr=errors,
                timeout=COMMAND_TIMEOUT_SECONDS,
            )
            output.seek(0)
            errors.seek(0)
            texts = [file.read().decode(errors="replace") for file in (output, errors)]
        return subprocess.CompletedProcess(command, result.returncode, *texts)
