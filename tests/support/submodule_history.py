"""Random histories of a repository and of its submodules, which have submodules too."""

import random
from dataclasses import dataclass, replace
from typing import Sequence, Union

from support.workspaces import Entry, Origin, make_submodule

# Some names and some paths are prefixes of others. Tests leave `out` out of their profiles.
NAMES = ["one", "one", "two", "two", "three", "one/inner"]
GITLINK_PATHS = ["lib", "lib", "a/lib", "a", "lib/inner", "out/lib"]
FILE_NAMES = ["file", "dir/file", "tracked.o"]


@dataclass(frozen=True)
class Gitlink:
    name: str
    url: str
    commit: str
    library: "SubmoduleHistory"
    is_listed: bool = True  # In .gitmodules.
    update_mode: str = ""


def are_nested(left: str, right: str) -> bool:
    return f"{left}/".startswith(f"{right}/") or f"{right}/".startswith(f"{left}/")


class SubmoduleHistory:
    """Pushes `commit_count` commits to `origin`, with submodules from `libraries`."""

    def __init__(
        self,
        origin: Origin,
        libraries: Sequence["SubmoduleHistory"],
        generator: random.Random,
        commit_count: int,
    ) -> None:
        self.origin = origin
        self.commits: list[str] = []
        self._libraries = libraries
        self._random = generator
        self._entries: dict[str, Union[str, Gitlink]] = {".gitignore": "*.o\n", "src/file": ""}
        previous: dict[str, Union[str, Entry]] = {}
        for _ in range(commit_count):
            self._write_file(self._random.choice(FILE_NAMES))
            for _ in range(self._random.randint(1, 2) if libraries else 0):
                self._change_submodule()
            files = self._format_files()
            self.commits.append(origin.commit({**dict.fromkeys(previous), **files}))
            previous = files
            print(origin.directory.name, self.commits[-1][:7], self._describe_gitlinks())

    def _get_gitlinks(self) -> dict[str, Gitlink]:
        return {path: item for path, item in self._entries.items() if isinstance(item, Gitlink)}

    def _describe_gitlinks(self) -> list[str]:
        return [
            f"{path}: {link.name if link.is_listed else '-'} {link.library.origin.directory.name} "
            f"{link.commit[:7]} {link.update_mode}"
            for path, link in self._get_gitlinks().items()
        ]

    def _set_entry(self, path: str, entry: Union[str, Gitlink]) -> None:
        for other_path, other in list(self._entries.items()):
            if are_nested(path, other_path) or (
                isinstance(entry, Gitlink)
                and isinstance(other, Gitlink)
                and are_nested(entry.name, other.name)
            ):
                del self._entries[other_path]
        self._entries[path] = entry

    def _write_file(self, path: str) -> None:
        self._set_entry(path, f"{self.origin.directory.name} {len(self.commits)} {path}\n")

    def _create_gitlink(self, name: str) -> Gitlink:
        library = self._random.choice(self._libraries)
        url = library.origin.url
        if self._random.random() < 0.3:
            url = "../" + url.rsplit("/", 1)[1]
        return Gitlink(name, url, self._random.choice(library.commits), library)

    def _change_submodule(self) -> None:
        gitlinks = self._get_gitlinks()
        changes = "add add add advance advance advance remove move url rename files mode unlist"
        change = self._random.choice(changes.split()) if gitlinks else "add"
        new_path = self._random.choice(GITLINK_PATHS)
        if change == "add":
            self._set_entry(new_path, self._create_gitlink(self._random.choice(NAMES)))
            return
        path, link = self._random.choice(list(gitlinks.items()))
        del self._entries[path]
        if change == "advance":
            self._set_entry(path, replace(link, commit=self._random.choice(link.library.commits)))
        elif change == "move":
            self._set_entry(new_path, link)
        elif change == "url":
            self._set_entry(path, self._create_gitlink(link.name))
        elif change == "rename":
            self._set_entry(path, replace(link, name=self._random.choice(NAMES)))
        elif change == "files":
            self._write_file(self._random.choice([path, f"{path}/file", path.split("/")[0]]))
        elif change == "mode":
            self._set_entry(path, replace(link, update_mode="" if link.update_mode else "none"))
        elif change == "unlist":
            self._set_entry(path, replace(link, is_listed=not link.is_listed))

    def _format_files(self) -> dict[str, Union[str, Entry]]:
        files: dict[str, Union[str, Entry]] = {
            path: make_submodule(entry.commit) if isinstance(entry, Gitlink) else entry
            for path, entry in self._entries.items()
        }
        modules = "".join(
            f'[submodule "{link.name}"]\npath = {path}\nurl = {link.url}\n'
            + (f"update = {link.update_mode}\n" if link.update_mode else "")
            for path, link in self._get_gitlinks().items()
            if link.is_listed
        )
        return {**files, ".gitmodules": modules} if modules else files
