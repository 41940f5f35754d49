"""Two clones of one history: `weir` drives one, and Git alone the other.

The Git twin fetches from a bare repository on disk, so nothing of Weir takes part in its results.
"""

import re
import shlex
import stat
import subprocess
from pathlib import Path
from typing import Any, Optional, Sequence

from support.git import Git, GitRepository
from support.programs import find_program, run_command
from support.workspaces import Origin, read_working_tree

UNPRIVILEGED_ID = 65534
_SUPPORT_FILES = {
    "attributes": "*.bat eol=crlf\n*.up filter=case\n",
    "identity": "[user]\nname = Upstream\nemail = upstream@example.com\n",
    "ignore": "*.up\n",
    "included": "[core]\nautocrlf = true\n",
    "swap-case": "#!/bin/sh\nexec tr a-zA-Z A-Za-z\n",
    **{
        f"template/hooks/{name}": f'#!/bin/sh\necho {name} "$@" >>../hooks.log\n'
        for name in ["post-checkout", "post-merge"]
    },
    "template/hooks/pre-push": "#!/bin/sh\necho pre-push $1 >>../hooks.log\n",
}
# Both twins' commits and reflog entries must be equal.
_ENVIRONMENT = {"GIT_AUTHOR_DATE": "1800000000 +0100", "GIT_COMMITTER_DATE": "1800000000 +0100"}


def write_script(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(0o755)


class Twins:
    """`settings` are KEY=VALUE items. With `is_unprivileged`, root runs everything as nobody."""

    def __init__(
        self, root: Path, git: Path, url: str, settings: Sequence[str], is_unprivileged: bool
    ) -> None:
        self.root = root
        self.is_unprivileged = is_unprivileged
        for name, text in _SUPPORT_FILES.items():
            write_script(root / name, text)
        self._write_wrappers(git)
        self.git = Git(str(root / "bin/git"))
        self.set_owner(root)
        self.origin = Origin(Git(str(root / "bin/upstream-git")), root, url)
        self.settings = dict(item.split("=", 1) for item in settings)
        self.weir_twin = GitRepository(self.git, root / "weir/work")
        self.git_twin = GitRepository(self.git, root / "git/work")
        self.both = [self.weir_twin, self.git_twin]

    def _write_wrappers(self, git_program: Path) -> None:
        identity = f"--reuid={UNPRIVILEGED_ID} --regid={UNPRIVILEGED_ID} --clear-groups"
        launcher = f"setpriv {identity}" if self.is_unprivileged else ""
        for name, program, config in [
            ("git", git_program, self.root / "config"),
            ("weir", find_program("weir"), self.root / "config"),
            ("upstream-git", git_program, self.root / "identity"),
        ]:
            variables = {"HOME": str(self.root), "GIT_CONFIG_GLOBAL": str(config), **_ENVIRONMENT}
            if name == "git":
                variables["GIT_DEFAULT_REF_FORMAT"] = "files"
            exports = " ".join(f"{key}={shlex.quote(variables[key])}" for key in variables)
            write_script(
                self.root / "bin" / name,
                f"#!/bin/sh\nunset GIT_COMMITTER_NAME GIT_COMMITTER_EMAIL\n"
                f'export {exports} PATH="{git_program.parent}:$PATH"\n'
                f'exec {launcher} {shlex.quote(str(program))} "$@"\n',
            )

    def set_owner(self, path: Path) -> None:
        if self.is_unprivileged:
            run_command(["chown", "-hR", f"{UNPRIVILEGED_ID}:{UNPRIVILEGED_ID}", path])

    def run_weir(self, *arguments: str) -> subprocess.CompletedProcess:
        directory = self.weir_twin.path if self.weir_twin.path.exists() else self.root
        return run_command([self.root / "bin/weir", *arguments], cwd=directory, check=False)

    def try_git(self, *arguments: str) -> bool:
        """Runs Git in the Git twin, and returns whether it succeeded."""
        return self.git_twin.run(*arguments, check=False).returncode == 0

    def find_revision(self, revision: str) -> Optional[str]:
        output = self.git_twin.get_output("rev-parse", "-q", "--verify", revision, check=False)
        return output or None

    def clone(self) -> None:
        """Settings of the remote follow the clone, and so do those that `git init` overrides."""
        late_keys = ("remote.", "core.fileMode", "core.logAllRefUpdates")
        settings = {"user.name": "User", "user.email": "user@example.com", **self.settings}
        settings["pull.ff"] = "only"  # The copies that a sync makes of commits have other ids.
        for key, value in settings.items():
            if not key.startswith(late_keys):
                self.git.run("config", "--global", key, value.format(root=self.root), cwd=self.root)
        source_url = f"file://{self.origin.source.path}"
        self.git.run("clone", "-q", source_url, self.git_twin.path, cwd=self.root)
        result = self.run_weir("clone", self.origin.url, str(self.weir_twin.path))
        assert result.returncode == 0, result.stderr
        for key in filter(lambda key: key.startswith(late_keys), settings):
            for twin in self.both:
                option = "--add" if key.endswith(".fetch") else "--replace-all"
                twin.run("config", option, key, settings[key])

    def read_state(self, twin: GitRepository) -> dict[str, Any]:
        git_directory = twin.path / ".git"
        files = read_working_tree(twin.path)
        hook_log = twin.path.parent / "hooks.log"
        return {
            "files": files,
            "modes": {name: (twin.path / name).lstat().st_mode & 0o777 for name in files},
            # Assume-unchanged means nothing for an entry that has skip-worktree.
            "index": re.sub(r"(?m)^s", "S", twin.get_output("ls-files", "-sv")).splitlines(),
            "status": twin.get_output("--no-optional-locks", "status", "--porcelain").splitlines(),
            "refs": twin.get_output(
                "for-each-ref", "--format=%(refname) %(objectname) %(symref) %(upstream)"
            ).splitlines(),
            "HEAD": (git_directory / "HEAD").read_text(),
            "reflogs": read_reflogs(git_directory / "logs"),
            "branch settings": sorted(
                twin.get_output("config", "--get-regexp", r"^branch\.", check=False).splitlines()
            ),
            "hooks": hook_log.read_text().splitlines() if hook_log.exists() else [],
            "permissions": {
                name: stat.S_IMODE((git_directory / name).stat().st_mode)
                for name in ["HEAD", "index", "logs/HEAD", "refs/remotes", "objects/pack"]
            },
        }

    def check_equal(self) -> None:
        actual, expected = (self.read_state(twin) for twin in self.both)
        for name in expected:
            assert actual[name] == expected[name], f"{name}: {actual[name]} != {expected[name]}"

    def check_special_ref(self, name: str) -> None:
        """Compares the lines of .git/`name`, without the remote's URL."""
        texts = ((twin.path / ".git" / name).read_text() for twin in self.both)
        actual, expected = (
            sorted({line.split(" of ")[0] for line in text.splitlines()}) for text in texts
        )
        assert actual == expected, f"{name}: {actual} != {expected}"


def read_reflogs(directory: Path) -> dict[str, list[str]]:
    """Returns the entries that change a value, with their signature and without their message."""
    reflogs = {}
    for path in filter(Path.is_file, directory.rglob("*")):
        entries = [line.split("\t")[0] for line in path.read_text().splitlines()]
        if changes := [entry for entry in entries if entry.split()[0] != entry.split()[1]]:
            reflogs[str(path.relative_to(directory))] = changes
    # Whether it follows its target depends on the version of Git.
    reflogs.pop("refs/remotes/origin/HEAD", None)
    reflogs.pop("ORIG_HEAD", None)
    return reflogs
