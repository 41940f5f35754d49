"""The rules of docs/users/locks.md, by brute force over sets of commits.

A version is a file's content, or None if it is absent. `tips` is a list of commits that stands
for their merge.
"""

from dataclasses import dataclass, field
from typing import Iterable, Optional, Union

TRUNK = "refs/heads/main"
CONFLICT = float("nan")  # It equals no version, not even itself.

Version = Union[str, None, float]
Tips = list["Commit"]
MergedBranch = tuple[str, str, Optional[str]]  # Path, ref and version.


class Commit:
    def __init__(self, parents: Iterable["Commit"], files: dict[str, Optional[str]]) -> None:
        self.parents = list(parents)
        self.files = files
        self.ancestors: set[Commit] = {self}.union(*(parent.ancestors for parent in self.parents))

    def is_edit(self, path: str) -> bool:
        parent_versions = [parent.files[path] for parent in self.parents] or [None]
        return self.files[path] not in parent_versions


def list_ancestors(tips: Iterable[Commit]) -> set[Commit]:
    return {commit for tip in tips for commit in tip.ancestors}


def list_newest(commits: set[Commit]) -> Tips:
    return list(commits - {parent for commit in commits for parent in commit.parents})


def list_merge_bases(tips: Tips, other_tips: Tips) -> Tips:
    return list_newest(list_ancestors(tips) & list_ancestors(other_tips))


def get_version(tips: Tips, path: str) -> Version:
    versions: set[Version] = {tip.files[path] for tip in tips} or {None}
    if len(versions) > 1:
        bases = list_newest(set.intersection(*(tip.ancestors for tip in tips)))
        versions.discard(get_version(bases, path))
    return versions.pop() if len(versions) == 1 else CONFLICT


def list_edits(tips: Tips, excluded_tips: Tips, path: str) -> set[Optional[str]]:
    """Returns the versions made by the commits that `tips` reach and `excluded_tips` do not."""
    commits = list_ancestors(tips) - list_ancestors(excluded_tips)
    return {commit.files[path] for commit in commits if commit.is_edit(path)}


def includes_version(our_tips: Tips, their_tips: Tips, path: str) -> bool:
    ours, theirs = get_version(our_tips, path), get_version(their_tips, path)
    base = get_version(list_merge_bases(our_tips, their_tips), path)
    return (
        theirs == ours
        or theirs == base
        or (
            ours != base
            and ours is not CONFLICT
            and theirs in list_edits(our_tips, their_tips, path) - {None}
            and ours not in list_edits(their_tips, our_tips, path) - {None}
        )
    )


def are_independent(tips: Tips, other_tips: Tips, path: str) -> bool:
    return not (
        includes_version(tips, other_tips, path)
        or includes_version(other_tips, tips, path)
        or get_version(list_merge_bases(tips, other_tips), path) is CONFLICT
    )


@dataclass
class Update:
    ref: str
    tip: Optional[Commit]  # None deletes the ref.
    submit_base: Optional[Commit] = None


@dataclass
class LockModel:
    refs: dict[str, Commit] = field(default_factory=dict)
    last_tips: dict[str, Commit] = field(default_factory=dict)  # Also of deleted refs.
    owners: dict[str, str] = field(default_factory=dict)
    edit_branches: dict[str, set[str]] = field(default_factory=dict)
    # By the trunk's tip after a merge: the edit branches that it ended.
    merged_branches: dict[Commit, set[MergedBranch]] = field(default_factory=dict)
    # Those of an update whose tip set_ref() has yet to get, since a submit may be replayed.
    pending_merged_branches: set[MergedBranch] = field(default_factory=set)
    pushers: dict[str, set[str]] = field(default_factory=dict)  # By ref.
    deleters: dict[str, str] = field(default_factory=dict)  # By ref: who deleted it last.

    def get_tips(self, ref: str) -> Tips:
        return [self.refs[ref]] if ref in self.refs else []

    def get_unabandoned_tips(self, ref: str) -> Tips:
        is_abandoned = ref not in self.refs and self.deleters[ref] in self.pushers[ref]
        return [] if is_abandoned else [self.last_tips[ref]]

    def list_unmerged_branches(self, path: str, trunk: Tips) -> list[str]:
        return [
            ref
            for ref in self.edit_branches.get(path, ())
            if not includes_version(trunk, [self.last_tips[ref]], path)
        ]

    def acquire_lock(
        self, user: str, path: str, branch: str, workspace_tips: Tips, is_forced: bool
    ) -> str:
        """Returns "granted", "held" or "stale"."""
        if self.owners.get(path, user) != user:
            return "held"
        trunk, own_tips = self.get_tips(TRUNK), self.get_tips(branch)
        edit_tips = map(self.get_unabandoned_tips, self.list_unmerged_branches(path, trunk))
        if not is_forced and not all(
            includes_version(workspace_tips, tips, path) for tips in [trunk, own_tips, *edit_tips]
        ):
            return "stale"
        self.owners[path] = user
        self.edit_branches.setdefault(path, set()).difference_update(
            ref
            for ref in self.list_unmerged_branches(path, trunk)
            if not includes_version(workspace_tips, [self.last_tips[ref]], path)
        )
        if includes_version(own_tips, trunk, path) and not includes_version(trunk, own_tips, path):
            self.edit_branches[path].add(branch)
        return "granted"

    def is_latest(self, version: Version, path: str, trunk: Tips) -> bool:
        branches = self.list_unmerged_branches(path, trunk)
        required = [trunk, *map(self.get_tips, branches)]
        return any(
            get_version(tips, path) == version
            and all(includes_version(tips, other, path) for other in required)
            for tips in [[self.last_tips[ref]] for ref in branches] or [trunk]
        )

    def list_published_commits(self, update: Update) -> set[Commit]:
        prefix = "refs/heads/" if update.ref.startswith("refs/heads/") else "refs/"
        tips = [tip for ref, tip in self.refs.items() if ref.startswith(prefix)]
        return list_ancestors(tips + ([update.submit_base] if update.submit_base else []))

    def get_old_and_trunk_tips(self, update: Update) -> tuple[Tips, Tips]:
        old = update.submit_base or self.refs.get(update.ref)
        if not old and update.ref == TRUNK:
            old = self.last_tips.get(TRUNK)
        if not old:
            old, published = update.tip, self.list_published_commits(update)
            while old and old not in published:
                old = old.parents[0] if old.parents else None
        old_tips = [old] if old else []
        return old_tips, self.get_tips(TRUNK) or (old_tips if update.ref == TRUNK else [])

    def is_copied(self, update: Update, path: str, trunk: Tips) -> bool:
        assert update.tip
        is_new = update.ref not in self.refs and update.ref != TRUNK
        return is_new and not includes_version(trunk, [update.tip], path)

    def find_violation(self, update: Update, path: str) -> Optional[str]:
        """Returns the rule that `update` breaks for `path`, which another user has locked."""
        assert update.tip
        new_commits = update.tip.ancestors - self.list_published_commits(update)
        if any(commit.is_edit(path) for commit in new_commits):
            return "edit"
        if not update.ref.startswith("refs/heads/"):
            return None
        new = [update.tip]
        old, trunk = self.get_old_and_trunk_tips(update)
        version = update.tip.files[path]
        is_changed = version != get_version(old, path)
        gained_edits = list_edits(new, old + trunk, path)
        is_latest = self.is_latest(version, path, trunk)

        def find_gained_version(other_tips: Tips, common_tips: Tips) -> Version:
            """Returns the version that the update merges from `other_tips`, or CONFLICT."""
            old_version, new_version = (
                get_version(list_merge_bases(tips + common_tips, other_tips), path)
                for tips in (old, new)
            )
            return CONFLICT if new_version == old_version else new_version

        trunk_version = CONFLICT if update.ref == TRUNK else find_gained_version(trunk, [])
        is_from_trunk = version == trunk_version and (
            list_ancestors(old) & list_ancestors(trunk) <= update.tip.ancestors
        )
        has_own_version = get_version(old, path) != get_version(list_merge_bases(old, trunk), path)
        if is_from_trunk and not has_own_version and not gained_edits:
            return None
        if is_changed and not is_from_trunk and not (is_latest and version in gained_edits):
            return "replace"
        is_recorded = update.ref in self.edit_branches.get(path, ())
        if is_recorded and self.is_copied(update, path, trunk) and not is_latest:
            return "replace"

        kept_versions = [trunk_version]
        if gained_edits and not is_changed:
            kept_versions.append(get_version(trunk, path))
        for ref in self.list_unmerged_branches(path, trunk) if is_changed or gained_edits else []:
            edit = self.last_tips[ref]
            kept_versions.append(find_gained_version([edit], trunk))
            base_version = get_version(list_merge_bases(old + trunk, [edit]), path)
            if is_changed and base_version == edit.files[path]:
                kept_versions.append(base_version)
        if not is_latest and set(kept_versions) - {version, CONFLICT}:
            return "discard"
        return None

    def find_record_change(self, update: Update, path: str) -> tuple[bool, set[str], set[str]]:
        """For a push by the owner: returns whether it edits `path`, and the edit branches that
        it removes and adds."""
        assert update.tip
        new = [update.tip]
        old, trunk = self.get_old_and_trunk_tips(update)
        version = update.tip.files[path]
        edits = list_edits(new, old + trunk, path)
        is_changed = version != get_version(old, path)
        is_copied = self.is_copied(update, path, trunk)
        is_trunk = update.ref == TRUNK
        branches = self.edit_branches.get(path, set())
        removed, is_added = set(), False
        if (edits or is_changed) and (is_trunk or not includes_version(trunk, new, path)):
            is_added = not is_trunk
            trunks = [trunk, new] if is_trunk else [trunk]
            for ref in branches:
                tips = self.get_tips(ref)
                is_merged = any(includes_version(side, tips, path) for side in trunks)
                is_superseded = is_changed and version in edits and are_independent(new, tips, path)
                if is_merged or is_superseded:
                    removed.add(ref)
        elif is_copied:
            is_added = any(self.last_tips[ref].files[path] == version for ref in branches)
        return bool(edits) or is_copied, removed, {update.ref} if is_added else set()

    def list_merged_branches(self, update: Update, path: str) -> set[str]:
        """Returns the edit branches of `path` that `update` ends, whoever pushes it."""
        old = update.submit_base or self.refs.get(TRUNK)
        if update.ref != TRUNK or not (old and update.tip):
            return set()
        kept_trunk = self.get_tips(TRUNK) if old in update.tip.ancestors else [update.tip]
        return {
            ref
            for ref in self.edit_branches.get(path, ())
            for tips in ([update.tip], kept_trunk)
            if old.files[path] != update.tip.files[path]
            and includes_version(tips, [self.last_tips[ref]], path)
        }

    def list_dropped_merges(self, update: Update, path: str) -> set[str]:
        """Returns the unchanged former edit branches of `path` whose merging tip `update` drops."""
        old = self.last_tips.get(TRUNK)
        if update.ref != TRUNK or update.submit_base or not (old and update.tip):
            return set()
        return {
            ref
            for commit in old.ancestors - update.tip.ancestors
            for merged_path, ref, version in self.merged_branches.get(commit, ())
            if merged_path == path and ref in self.refs and self.refs[ref].files[path] == version
        }

    def list_remerged_branches(self, update: Update, path: str) -> set[str]:
        """Returns those of list_dropped_merges() whose version the new tip includes."""
        return {
            ref
            for ref in self.list_dropped_merges(update, path)
            if update.tip and includes_version([update.tip], [self.refs[ref]], path)
        }

    def list_revived_branches(self, update: Update, path: str) -> set[str]:
        """Returns the former edit branches of `path` whose merge `update` undoes."""
        return {
            ref
            for ref in self.list_dropped_merges(update, path)
            if update.tip
            and (
                includes_version([self.last_tips[TRUNK]], [self.refs[ref]], path)
                or self.refs[ref].files[path]
                not in {None, *list_edits([update.tip], [self.refs[ref]], path)}
            )
            and includes_version([self.refs[ref]], [update.tip], path)
            and not includes_version([update.tip], [self.refs[ref]], path)
        }

    def is_name_reused(self, update: Update, path: str) -> bool:
        """Returns whether `update` creates a branch without the last version of that name."""
        if update.ref in self.refs or update.ref not in self.last_tips or not update.tip:
            return False
        return not includes_version([update.tip], [self.last_tips[update.ref]], path)

    def check_update(self, user: str, update: Update) -> Optional[str]:
        """Returns the broken rule, or None."""
        paths = [path for path, owner in self.owners.items() if owner != user and update.tip]
        return next(filter(None, (self.find_violation(update, path) for path in paths)), None)

    def apply_updates(self, user: str, updates: list[Update], unlocks: bool) -> None:
        """Each of the accepted `updates` is judged by the state before the push."""
        for path in {*self.owners, *self.edit_branches}:
            changes = [
                self.find_record_change(update, path)
                for update in updates
                if update.tip and update.ref.startswith("refs/heads/")
                if self.owners.get(path) == user
            ]
            branches = self.edit_branches.setdefault(path, set())
            merged = {ref for item in updates for ref in self.list_merged_branches(item, path)}
            revived = {ref for item in updates for ref in self.list_revived_branches(item, path)}
            merged.update(*(self.list_remerged_branches(item, path) for item in updates))
            self.pending_merged_branches.update(
                (path, ref, self.refs[ref].files[path]) for ref in merged if ref in self.refs
            )
            branches -= merged | {item.ref for item in updates if self.is_name_reused(item, path)}
            branches.difference_update(*(removed for _, removed, _ in changes))
            branches.update(revived, *(added for _, _, added in changes))
            if unlocks and any(is_edited for is_edited, _, _ in changes):
                del self.owners[path]
        for update in updates:
            if not update.submit_base:
                self.set_ref(update.ref, update.tip)
            if update.tip:
                self.pushers.setdefault(update.ref, set()).add(user)
            else:
                self.deleters[update.ref] = user

    def set_ref(self, ref: str, tip: Optional[Commit]) -> None:
        if tip:
            self.refs[ref] = self.last_tips[ref] = tip
            if ref == TRUNK:
                self.merged_branches.setdefault(tip, set()).update(self.pending_merged_branches)
                self.pending_merged_branches.clear()
        else:
            del self.refs[ref]
