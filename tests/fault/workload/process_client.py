"""What the clients that run `git` and `weir` have in common."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path
from typing import ContextManager, Optional, Self, Sequence

from fault.record import Event, Kind, Outcome, Update
from fault.workload.client import Client
from fault.workload.connection import RequestError, classify_fetch_error
from fault.workload.context import Context
from fault.workload.host import ClientHost
from support.packs import GitObject
from support.programs import find_program, make_environment
from support.waiting import wait_until

# Longer than the 2 minutes for which `weir` waits for a quorum.
_COMMAND_TIMEOUT_SECONDS = 300.0
_LARGE_FILE_PROBABILITY = 0.15
_CORRUPTION = re.compile("did not send all|inflate|corrupt|fsck error|unresolved delta|collision")
_TRUNCATION = re.compile("early EOF")
_CLIENT_TIMEOUT = re.compile("Operation too slow")
_LIST_FILES_COMMAND = r"find . -path ./.git -prune -o ! -type d -printf %P\n".split()


def get_branch_name(ref: str) -> str:
    return ref.removeprefix("refs/heads/")


def remove_workspace(directory: Path) -> None:
    """Detached maintenance may create files in .git during a removal, which is then repeated."""

    def try_remove() -> bool:
        shutil.rmtree(directory, ignore_errors=True)
        return not directory.exists() or not any(directory.iterdir())  # A mount point stays.

    wait_until(try_remove, f"{directory} is removed")


class ProcessClient(Client):
    """Owns one clone, in `directory`."""

    interval_factor = 2.0
    _host: Optional[ClientHost] = None

    def __init__(self, context: Context, name: str, token: str = "") -> None:
        super().__init__(context, name, token)
        options = context.options
        self.directory = options.scratch_directory / name
        self.weir_program = str(find_program("weir"))
        settings = {
            "http.extraHeader": f"Authorization: Bearer {self.token}",
            "http.lowSpeedLimit": "1",
            "http.lowSpeedTime": str(round(options.timeout_seconds)),
            # With it, `weir` lets Git fetch, and its own transfer would not be tested.
            "transfer.fsckObjects": str(self.tool == "git").lower(),
            "gc.auto": "0",
            "maintenance.auto": "false",
            "advice.detachedHead": "false",
        }
        variables = {"GIT_CONFIG_COUNT": str(len(settings))}
        for index, (key, value) in enumerate(settings.items()):
            variables |= {f"GIT_CONFIG_KEY_{index}": key, f"GIT_CONFIG_VALUE_{index}": value}
        variables["XDG_CACHE_HOME"] = str(self.directory.with_suffix(".cache"))
        variables["XDG_STATE_HOME"] = str(self.directory.with_suffix(".state"))
        variables |= {"WEIR_TOKEN": self.token} if self.token else {}
        variables |= {"GIT_SSL_CAINFO": str(options.ca_file)} if options.ca_file else {}
        self._environment = make_environment(variables)

    def join_host(self, host: ClientHost) -> Self:
        self._host = host
        self._environment |= host.environment
        if host.is_signed_in:
            del self._environment["WEIR_TOKEN"]
            self._environment["GIT_CONFIG_VALUE_0"] = ""  # That of http.extraHeader.
        return self

    def use_programs(self, directory: Path) -> Self:
        """Later commands run the `weir` and the remote helper of `directory`."""
        self.weir_program = str(directory / "weir")
        self._environment["PATH"] = f"{directory}{os.pathsep}{os.environ['PATH']}"
        return self

    def choose_node(self) -> str:
        """A host's clients use one URL, since the host store has a part for each."""
        nodes = self.context.options.node_urls
        return nodes[self._host.index % len(nodes)] if self._host else super().choose_node()

    def set_proxy(self, url: str) -> None:
        self._environment |= {"https_proxy": url, "no_proxy": ""}

    def run_process(
        self, arguments: Sequence[str], kill_delay_seconds: Optional[float] = None
    ) -> subprocess.CompletedProcess[bytes]:
        """Sends SIGKILL to the process and its children after `kill_delay_seconds`.

        Without that, a command that hangs raises TimeoutError, whatever fault is in force.
        """
        with subprocess.Popen(
            [*(self._host.command_prefix if self._host else []), *arguments],
            cwd=self.directory,
            env=self._environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            start_new_session=True,
        ) as process:
            try:
                output = process.communicate(timeout=kill_delay_seconds or _COMMAND_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                output = process.communicate()
                if not kill_delay_seconds:
                    raise TimeoutError(f"{arguments[:2]} hung: {output[1]!r}") from None
        return subprocess.CompletedProcess(arguments, process.returncode, *output)

    def run_git(self, *arguments: str) -> str:
        """Runs a command that talks to a server. Raises RequestError if it fails."""
        self.directory.mkdir(exist_ok=True)
        result = self.run_process(["git", *arguments])
        if result.returncode == 0:
            return result.stdout.decode()
        message = (result.stdout + result.stderr).decode(errors="replace")
        outcome = classify_fetch_error(message, Outcome.FAILED)
        if re.search(r"\[(remote )?rejected\]", message) and "may or may not" not in message:
            outcome = Outcome.REJECTED
        elif _CORRUPTION.search(message):
            outcome = Outcome.CORRUPT
        elif _TRUNCATION.search(message) and not _CLIENT_TIMEOUT.search(message):
            outcome = Outcome.TRUNCATED if "retry" not in message else outcome
        raise RequestError(outcome, message)

    def run_local_git(self, *arguments: str) -> str:
        """Runs a command that needs no server, so that a failure means a damaged clone."""
        result = self.run_process(["git", *arguments])
        if result.returncode != 0:
            output = (result.stdout + result.stderr).decode(errors="replace")
            raise RuntimeError(f"git {' '.join(arguments)} failed in {self.directory}: {output}")
        return result.stdout.decode().strip()

    def remove_clone(self) -> None:
        remove_workspace(self.directory)

    def commit_change(self, may_be_large: bool = True) -> str:
        """Commits the index and new content of the file "data". Returns the commit's id."""
        is_large = may_be_large and self.random.random() < _LARGE_FILE_PROBABILITY
        content = self.context.make_content(self.random, is_large)
        (self.directory / "data").write_bytes(content)
        self.run_local_git("-c", "core.compression=0", "commit", "--quiet", "-m", "Edit", "--all")
        commit_id = self.run_local_git("rev-parse", "HEAD")
        self.context.blob_ids[commit_id] = GitObject("blob", content).id
        return commit_id

    def record_push(self, update: Update, **fields: str) -> ContextManager[Event]:
        """Records the push of a child of the ref's old value."""
        return self.record(
            Kind.PUSH, updates=[update], root_id=update.old_id, parent_id=update.old_id, **fields
        )

    def verify_working_tree(self, directories: Sequence[str] = ()) -> None:
        """Compares the checked-out files with HEAD's tree, without relying on the index.

        With `directories`, only their files and those of the root must be checked out.
        """
        prefixes = tuple(f"{directory}/" for directory in directories) or ""
        with self.record(Kind.VERIFY, action="files"):
            entries = map(str.split, self.run_local_git("ls-tree", "-r", "HEAD").splitlines())
            expected = {
                (path, blob_id)
                for _, _, blob_id, path in entries
                if "/" not in path or path.startswith(prefixes)
            }
            paths = self.run_process(_LIST_FILES_COMMAND).stdout.decode().splitlines()
            blob_ids = self.run_local_git("hash-object", "--no-filters", "--", *paths).split()
            if differences := sorted(expected ^ set(zip(paths, blob_ids))):
                message = f"{len(differences)} entries differ from HEAD: {differences[:4]}"
                raise RequestError(Outcome.CORRUPT, message)

    def verify_repository(self) -> None:
        with self.record(Kind.VERIFY, action="fsck"):
            result = self.run_process(["git", "fsck", "--no-dangling"])
            if result.returncode != 0:
                raise RequestError(Outcome.CORRUPT, (result.stdout + result.stderr).decode())
