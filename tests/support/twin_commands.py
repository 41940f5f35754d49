"""Random commands for `Twins`, each with the counterpart in Git of docs/users/settings.md."""

import random
import shutil
from typing import Callable, Optional, Union

from support.twins import Twins
from support.workspaces import Entry, make_executable, make_link

BRANCHES = ["main", "topic", "team/a", "team"]
RIVALS = {"team": "team/a", "team/a": "team"}  # These cannot both exist.
# "swap" is a file in some commits and a directory in others.
PATHS = ["a.txt", "b.bat", "c.up", "src/d.txt", "src/e.id", "art/f.bin", "swap", "swap/g.txt"]
ATTRIBUTES = ["", "* text=auto\n", "*.txt eol=crlf\n*.id ident\n", "*.txt text\n*.up filter=case\n"]
# Refusals that docs/users/settings.md adds to Git's.
STRICTER_REFUSALS = ["was rewound", "no longer has the branch", "cannot both exist"]


class RandomCommands:
    def __init__(self, twins: Twins, seed: int) -> None:
        self.twins = twins
        self.origin = twins.origin
        self.random = random.Random(seed)
        self.counter = 0
        files = {path: self.make_content() for path in PATHS[:-1]}
        attributes = self.random.choice(ATTRIBUTES)
        self.commits = [self.origin.commit({**files, ".gitattributes": attributes})]
        self.commits.append(self.origin.commit({"a.txt": "topic\n"}, "topic", self.commits[0]))

    def run_step(self) -> None:
        steps: list[Callable[[], None]] = [
            *[self.commit_upstream] * 4,
            *[self.sync_branch] * 4,
            *[self.edit_file, self.fetch, self.sync_detached, self.sync_forced] * 2,
            self.rewrite_upstream,
            self.tag_upstream,
            self.add_files,
            self.commit_and_push,
            self.run_git_in_both,
            self.change_profile,
        ]
        step = self.random.choice(steps)
        print(step.__name__)
        step()

    def make_content(self) -> str:
        self.counter += 1
        return f"$Id$ Line {self.counter}\n" * (self.counter % 5 + 1)

    def run_weir(self, *arguments: str) -> Optional[bool]:
        """Returns whether it succeeded, or None after a refusal that Git does not have."""
        result = self.twins.run_weir(*arguments)
        print(f"  weir {' '.join(arguments)}: {result.returncode} {result.stderr}")
        assert result.returncode in (0, 2, 3, 4), result.stderr
        if result.returncode != 0 and any(text in result.stderr for text in STRICTER_REFUSALS):
            return None
        return result.returncode == 0

    def list_upstream_branches(self) -> list[str]:
        names = self.origin.source.get_output("branch", "--format=%(refname:short)").split()
        return [name for name in BRANCHES if name in names]

    def commit_upstream(self) -> None:
        existing = self.list_upstream_branches()
        branch = self.random.choice(["main", *BRANCHES])
        rival = RIVALS.get(branch)
        if rival in existing:
            self.delete_upstream_branch(str(rival))
        files: dict[str, Union[str, Entry, None]] = {}
        for path in self.random.sample(PATHS[:-1], 2):
            text = self.make_content()
            path = self.random.choice(PATHS[-2:]) if path == "swap" else path
            values: list[Union[str, Entry, None]] = [text, text, make_executable(text)]
            files[path] = self.random.choice(values + [make_link("a.txt"), None])
        if self.random.random() < 0.2:
            # Whether `git checkout -f` converts an unchanged file again depends on its mtime.
            files = {path: self.make_content() for path in PATHS[:-1]}
            files[".gitattributes"] = self.random.choice(ATTRIBUTES)
        parent = None if branch in existing else self.random.choice(self.commits)
        self.commits.append(self.origin.commit(files, branch, parent))

    def delete_upstream_branch(self, branch: str) -> None:
        self.origin.source.run("branch", "-D", branch)
        self.origin.push(f":refs/heads/{branch}")

    def set_upstream_ref(self, name: str, commit: str) -> None:
        self.origin.source.run("update-ref", name, commit)
        self.origin.push(f"+{name}")

    def rewrite_upstream(self) -> None:
        branch = self.random.choice(self.list_upstream_branches())
        if branch == "main":
            return  # The server protects the default branch.
        if self.random.random() < 0.3:
            self.delete_upstream_branch(branch)
        else:
            self.set_upstream_ref(f"refs/heads/{branch}", self.random.choice(self.commits))

    def tag_upstream(self) -> None:
        self.counter += 1
        self.origin.source.run("tag", "-a", "-mT", f"v{self.counter}", self.commits[-1])
        self.origin.push(f"refs/tags/v{self.counter}")
        self.set_upstream_ref("refs/pull/1/head", self.random.choice(self.commits))

    def edit_file(self) -> None:
        name = self.random.choice([*PATHS[:-1], "new.txt", "src/new.up"])
        content = self.make_content().replace("\n", self.random.choice(["\n", "\r\n"]))
        for twin in self.twins.both:
            path = twin.path / name
            if path.is_symlink():
                path.unlink()
            elif path.is_dir():
                shutil.rmtree(path)
            if path.parent.is_dir():
                path.write_bytes(content.encode())
                self.twins.set_owner(path)

    def add_files(self) -> None:
        self.edit_file()
        path = self.random.choice([".", "src", "a.txt"])
        assert self.run_weir("add", path) == self.twins.try_git("add", path)

    def run_git_in_both(self) -> None:
        commands = [["stash"], ["pack-refs", "--all"], ["commit", "-amM"], ["reset", "--hard"]]
        arguments = self.random.choice([*commands, ["repack", "-d"], ["fetch"]])
        print(f"  git {arguments}")
        results = [twin.run(*arguments, check=False).returncode for twin in self.twins.both]
        assert results[0] == results[1]

    def commit_and_push(self) -> None:
        for twin in self.twins.both:
            twin.run("commit", "--allow-empty", "-m", f"Local {self.counter}")
        default = [] if "push.default" in self.twins.settings else ["-c", "push.default=current"]
        assert self.run_weir("push") == self.twins.try_git(*default, "push")
        source_refs = self.origin.git.list_remote_refs(str(self.origin.source.path))
        assert self.origin.git.list_remote_refs(self.origin.url) == source_refs

    def change_profile(self) -> None:
        # Git leaves edited files outside the new cone where weir refuses.
        if self.twins.git_twin.get_output("status", "--porcelain", "--ignored"):
            return
        directory = self.random.choice(["src", "art", None])
        if self.run_weir("profile", "switch", *(["-d", directory] if directory else ["--full"])):
            arguments = ["set", "--cone", directory] if directory else ["disable"]
            assert self.twins.try_git("sparse-checkout", *arguments)

    def fetch(self) -> None:
        settings = self.twins.settings
        options = [] if "remote.origin.tagOpt" in settings else ["--tags"]
        if not {"fetch.prune", "remote.origin.prune"} & settings.keys():
            self.prune_tracking_refs()
        is_weir_done = self.run_weir("fetch")
        if is_weir_done is None and settings.get("fetch.prune") == "false":
            return  # No ref has changed, where Git would change some.
        assert is_weir_done == self.twins.try_git("fetch", *options)
        if is_weir_done:
            self.twins.check_special_ref("FETCH_HEAD")

    def prune_tracking_refs(self) -> None:
        refspecs = self.twins.git_twin.get_output("config", "--get-all", "remote.origin.fetch")
        for name in set(BRANCHES) - set(self.list_upstream_branches()):
            if "^refs/heads/team/" not in refspecs or name != "team/a":
                self.twins.try_git("update-ref", "-d", f"refs/remotes/origin/{name}")

    def fetch_one_ref(self, name: str) -> Optional[str]:
        """Does in the Git twin what the fetch of a sync does, and returns the ref's value."""
        branch = name.removeprefix("refs/heads/")
        if branch in RIVALS and branch in self.list_upstream_branches():
            self.twins.try_git("update-ref", "-d", f"refs/remotes/origin/{RIVALS[branch]}")
        self.twins.try_git("fetch", "--no-tags", "--no-prune", "origin", name)
        commit = self.twins.find_revision("FETCH_HEAD^0")
        if commit is None and self.twins.settings.get("fetch.prune") != "false":
            tracking_ref = name.replace("refs/heads/", "refs/remotes/origin/")
            self.twins.try_git("update-ref", "-d", tracking_ref)
        return commit

    def is_ancestor(self, ancestor: str, descendant: str) -> bool:
        return self.twins.try_git("merge-base", "--is-ancestor", ancestor, descendant)

    def check_out(self, *arguments: str) -> bool:
        return self.twins.try_git("checkout", "--no-overwrite-ignore", *arguments)

    def check_out_branch(self, branch: str, upstream: Optional[str]) -> bool:
        local = self.twins.find_revision(f"refs/heads/{branch}")
        is_current = self.twins.git_twin.get_output("branch", "--show-current") == branch
        if local and (upstream is None or self.is_ancestor(upstream, local)):
            return is_current or self.check_out(branch, "--")
        if upstream is None or (local and not self.is_ancestor(local, upstream)):
            return False
        if is_current:
            is_done = self.twins.try_git("merge", "--ff-only", "--no-overwrite-ignore", upstream)
            if is_done:
                self.twins.check_special_ref("ORIG_HEAD")
            return is_done
        start = upstream if local else self.get_start_point(branch, upstream)
        return self.check_out("-B", branch, start)

    def get_start_point(self, branch: str, commit: str) -> str:
        """Git sets up tracking for a new branch only if it starts at a remote-tracking ref."""
        is_tracked = self.twins.find_revision(f"refs/remotes/origin/{branch}") == commit
        return f"refs/remotes/origin/{branch}" if is_tracked else commit

    def sync_branch(self) -> None:
        branch = self.random.choice(["main", *BRANCHES])
        is_weir_done = self.run_weir("sync", branch)
        upstream = self.fetch_one_ref(f"refs/heads/{branch}")
        if is_weir_done is not None:
            assert is_weir_done == self.check_out_branch(branch, upstream)

    def sync_detached(self) -> None:
        self.set_upstream_ref("refs/pull/1/head", self.random.choice(self.commits))
        is_weir_done = self.run_weir("sync", "refs/pull/1/head")
        commit = str(self.fetch_one_ref("refs/pull/1/head"))
        self.twins.check_special_ref("FETCH_HEAD")
        assert is_weir_done == self.check_out(commit)

    def sync_forced(self) -> None:
        if "core.ignoreStat" in self.twins.settings:
            return  # `git checkout -f` refuses to replace an edit that it assumes unchanged.
        branch = self.random.choice(self.list_upstream_branches())
        options = ["--clean"] * self.random.randrange(2)
        is_weir_done = self.run_weir("sync", "--force", *options, branch)
        commit = str(self.fetch_one_ref(f"refs/heads/{branch}"))
        if branch in RIVALS:
            if self.twins.git_twin.get_output("branch", "--show-current") == RIVALS[branch]:
                self.twins.try_git("update-ref", "--no-deref", "HEAD", "HEAD")
            self.twins.try_git("update-ref", "-d", f"refs/heads/{RIVALS[branch]}")
        is_new = self.twins.find_revision(f"refs/heads/{branch}") is None
        start = self.get_start_point(branch, commit) if is_new else commit
        no_hooks = ["-c", "core.hooksPath=/dev/null"]
        assert is_weir_done == self.twins.try_git(*no_hooks, "checkout", "-f", "-B", branch, start)
        if is_weir_done and options:
            self.twins.try_git("clean", "-ffd")
