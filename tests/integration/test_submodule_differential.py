"""Random syncs across histories with submodules, between random actions of a user.

An unforced sync loses no edit and no commit, and has the files of Git's recursive clone if it exits
with 0. `sync --force --clean --recurse-submodules` always succeeds, and has exactly those files.

WEIR_SUBMODULE_SEEDS=N runs N seeds for each kind of workspace, from WEIR_SUBMODULE_FIRST_SEED.
"""

import contextlib
import functools
import os
import random
import shutil
from pathlib import Path

import pytest
from support.fault_points import kill_after_trace_lines
from support.submodule_history import FILE_NAMES, SubmoduleHistory
from support.workspaces import Origin, read_working_tree

FIRST_SEED = int(os.environ.get("WEIR_SUBMODULE_FIRST_SEED", "0"))
SEED_COUNT = int(os.environ.get("WEIR_SUBMODULE_SEEDS", "3"))
SYNC_COUNT = 14
EDIT_PREFIX = b"edit "
DIRECTORY = ("directory", b"")


def read_files(root):
    """Returns the working tree without any .git, and the directories that have one."""
    entries = read_working_tree(root)
    files = {path: entry for path, entry in entries.items() if ".git" not in path.split("/")}
    return files, sorted(os.path.dirname(path) for path in entries if path.endswith("/.git"))


def select_edits(files):
    return {path: entry for path, entry in files.items() if entry[1].startswith(EDIT_PREFIX)}


def is_at_or_below(path, directories):
    return any(f"{path}/".startswith(f"{directory}/") for directory in directories)


class RandomSession:
    def __init__(self, history, generator, kind):
        self.history = history
        self.origin = history.origin
        self.random = generator
        self.sparse_file = self.origin.write_sparse_file("a", "dir", "lib", "src")
        self.has_profile = False
        self.commit_index = 0
        self.write_count = 0
        self.user_commits = []
        options = ["--recurse-submodules"] if generator.random() < 0.7 else []
        self.workspace = self.origin.clone("--revision", history.commits[0], *options, *kind)
        self.root = self.workspace.path
        self.git_directory = Path(self.workspace.get_output("rev-parse", "--absolute-git-dir"))
        self.clone_with_git = functools.cache(self.clone_with_git_uncached)

    def run_git(self, directory, *arguments, **options):
        return self.origin.git.run(*arguments, cwd=self.root / directory, check=False, **options)

    def clone_with_git_uncached(self, commit):
        """Returns the files of a recursive clone, and the HEAD of each populated submodule."""
        clone = self.origin.git.clone(self.origin.url, self.origin.directory / "reference", "-n")
        clone.run("checkout", "-q", commit)
        clone.run("-c", "submodule.active=.", "submodule", "update", "--init", "--recursive")
        files, submodules = read_files(clone.path)
        heads = {path: clone.get_output("-C", path, "rev-parse", "HEAD") for path in submodules}
        shutil.rmtree(clone.path)
        return files, heads

    def get_expected_state(self):
        files, heads = self.clone_with_git(self.history.commits[self.commit_index])
        excluded = ["out"] if self.has_profile and files.get("out") == DIRECTORY else []
        return [
            {path: value for path, value in items.items() if not is_at_or_below(path, excluded)}
            for items in (files, heads)
        ]

    def find_name(self, path, submodules):
        """Returns the parent of the submodule at `path`, and its name there or None."""
        parent = max((other for other in submodules if path.startswith(f"{other}/")), default="")
        pattern = f"^{os.path.relpath(path, parent or '.')}$"
        keys = self.run_git(parent, "config", "-f.gitmodules", "--get-regexp", "path$", pattern)
        return parent, keys.stdout.split(".")[1] if keys.stdout else None

    def is_disabled(self, path, submodules):
        parent, name = self.find_name(path, submodules)
        settings = self.run_git(parent, "config", "--list").stdout.splitlines()
        disabling_items = ["active=false", "update=none"]
        return any(f"submodule.{name}.{item}" in settings for item in disabling_items)

    def write_file(self, path, prefix=EDIT_PREFIX):
        self.write_count += 1
        with contextlib.suppress(IsADirectoryError, FileNotFoundError, NotADirectoryError):
            (self.root / path).write_bytes(prefix + b"%d\n" % self.write_count)

    def commit_file(self, path):
        self.write_file(f"{path}/file", prefix=b"commit ")
        self.run_git(path, "add", "file")
        if self.run_git(path, "commit", "-m", "Local", "file").returncode == 0:
            self.user_commits.append(self.run_git(path, "rev-parse", "HEAD").stdout.strip())
        else:
            self.write_file(f"{path}/file")

    def run_user_action(self):
        files, submodules = read_files(self.root)
        directories = sorted({path for path in files if files[path] == DIRECTORY} - {"dir", "src"})
        actions = "edit edit edit update commit stage rebase deinit delete inactive none split"
        action = self.random.choice(actions.split()[: None if submodules else 4])
        if action == "edit":
            name = self.random.choice([*FILE_NAMES, "notes", "output.o"])
            path = f"{self.random.choice(directories or ['src'])}/{name}"
            print("edit", path)
            self.write_file(path)
            return
        if action == "update":
            print("git submodule update")
            self.run_git("", "submodule", "update", "--init", "--recursive")
            return
        path = self.random.choice(submodules)
        print(action, path)
        parent, name = self.find_name(path, submodules)
        if action == "commit":
            self.commit_file(path)
        elif action == "stage":
            self.write_file(f"{path}/file")
            self.run_git(path, "add", "file")
        elif action == "rebase":
            self.commit_file(path)
            editor = {"GIT_SEQUENCE_EDITOR": "sed -i 1s/pick/edit/"}
            self.run_git(path, "rebase", "-i", "HEAD~", env=editor)
        elif action == "deinit":
            self.run_git(parent, "submodule", "deinit", "-f", os.path.relpath(path, parent or "."))
        elif action == "delete":
            shutil.rmtree(self.root / path)
        elif action == "split":
            self.run_git(path, "update-index", "--split-index")
        elif name:
            key, value = ("active", "false") if action == "inactive" else ("update", "none")
            self.run_git(parent, "config", f"submodule.{name}.{key}", value)

    def list_stored_commits(self):
        commits = set()
        for directory, subdirectories, names in os.walk(self.git_directory):
            subdirectories[:] = set(subdirectories) - {"objects", "weir-virtual"}
            if "HEAD" in names and "config" in names and directory != str(self.git_directory):
                arguments = [f"--git-dir={directory}", "--work-tree=.", "rev-list", "--reflog"]
                commits.update(self.run_git("", *arguments).stdout.split())
        return commits & set(self.user_commits)

    def choose_target(self):
        last_index = len(self.history.commits) - 1
        next_index = min(self.commit_index + 1, last_index)
        choices = [self.commit_index, next_index, next_index, self.random.randint(0, last_index)]
        self.commit_index = self.random.choice(choices)
        self.has_profile ^= self.random.random() < 0.15
        selection = ["--sparse-file", self.sparse_file] if self.has_profile else ["--full"]
        return [self.history.commits[self.commit_index], *selection]

    def run_sync(self, *options):
        target = self.choose_target()
        result = self.workspace.run_weir("-q", "sync", *options, *target, check=False)
        print("sync", *options, target[0][:7], target[1], "->", result.returncode, result.stderr)
        return result

    def check_unforced_sync(self, *options):
        edits = select_edits(read_files(self.root)[0])
        commits = self.list_stored_commits()
        result = self.run_sync(*options)
        files, submodules = read_files(self.root)
        assert select_edits(files) == edits, "lost an edit"
        assert self.list_stored_commits() == commits, "lost a commit"
        assert result.returncode in (0, 3), "unexpected exit code"
        if result.returncode != 0 or not options:
            return
        expected_files, heads = self.get_expected_state()
        skipped = [path for path in heads if (self.root / path).parent.is_dir()]
        skipped = [path for path in skipped if self.is_disabled(path, heads)]
        for path, head in heads.items():
            if not is_at_or_below(path, skipped):
                assert path in submodules, "unpopulated"
                assert self.run_git(path, "rev-parse", "HEAD").stdout.strip() == head, "wrong HEAD"
        for path, entry in expected_files.items():
            if path not in edits and entry != DIRECTORY and not is_at_or_below(path, skipped):
                assert files.get(path) == entry, f"wrong file {path}"

    def check_cleaning_sync(self, *options):
        result = self.run_sync("--force", "--clean", "--recurse-submodules", *options)
        assert result.returncode == 0, "a forced sync failed"
        expected_files, heads = self.get_expected_state()
        files, submodules = read_files(self.root)
        for ignored in [] if options else [path for path in files if path.endswith(".o")]:
            for path in {ignored, *map(str, Path(ignored).parents)} - set(expected_files):
                files.pop(path, None)
        assert files == expected_files, "not the files of a fresh clone"
        assert submodules == sorted(heads), "not the submodules of a fresh clone"
        if options:
            self.workspace.run_weir("verify", "--clean")

    def kill_sync(self):
        options = ["--recurse-submodules", *self.random.choice([[], ["--force"]])]
        edits = select_edits(read_files(self.root)[0])
        arguments = ["-q", "sync", *options, *self.choose_target()]
        line_count = self.random.randint(3, 60)
        print("kill", *arguments, "after", line_count)
        kill_after_trace_lines(arguments, self.root, self.origin.directory / "trace", line_count)
        if "--force" not in options:
            assert select_edits(read_files(self.root)[0]) == edits, "lost an edit"

    def run_step(self):
        for _ in range(self.random.choice([0, 0, 1, 1, 2, 3])):
            self.run_user_action()
        step = self.random.choice("recurse recurse recurse plain force clean ignored kill".split())
        if step in ("recurse", "plain"):
            self.check_unforced_sync(*(["--recurse-submodules"] if step == "recurse" else []))
        elif step == "force":
            options = self.random.choice([[], ["--clean"], ["--recurse-submodules"]])
            assert self.run_sync("--force", *options).returncode == 0, "a forced sync failed"
        elif step == "kill":
            self.kill_sync()
        else:
            self.check_cleaning_sync(*(["--clean-ignored"] if step == "ignored" else []))


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
@pytest.mark.parametrize("kind", [(), ("--virtual",)], ids=["real", "virtual"])
def test_random_syncs(git, cluster, origin, daemon, tmp_path, kind, seed):
    generator = random.Random(f"{seed} {kind}")

    def create_library(name, libraries):
        (tmp_path / name).mkdir()
        library = Origin(git, tmp_path / name, cluster.get_url(cluster.create_repository()))
        return SubmoduleHistory(library, libraries, generator, 4 if libraries else 2)

    leaves = [create_library(name, []) for name in ["leaf-0", "leaf-1"]]
    libraries = [leaves[0], create_library("parent", leaves)]
    session = RandomSession(SubmoduleHistory(origin, libraries, generator, 8), generator, kind)
    for _ in range(SYNC_COUNT):
        session.run_step()
    session.check_cleaning_sync("--clean-ignored")
