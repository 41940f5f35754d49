"""The server gives each random lock request, push and submit the verdict of the reference model.

WEIR_LOCK_SEEDS sets the number of seeds.
"""

import base64
import collections
import itertools
import os
import random
import re

import pytest

from support import run_weir, send_request
from support.lock_model import (
    CONFLICT,
    TRUNK,
    Commit,
    LockModel,
    Update,
    get_version,
    list_ancestors,
    list_merge_bases,
    list_newest,
)
from support.packs import (
    ZERO_ID,
    GitObject,
    encode_pack,
    encode_packet,
    encode_push,
    encode_varint,
    make_commit,
    make_tree,
    post_push,
)

SEED_COUNT = int(os.environ.get("WEIR_LOCK_SEEDS", "4"))
STEP_COUNT = 300
# No seed below this needs the exemption for conflicting merge bases, so none gets it.
STRICT_SEED_COUNT = 12
USERS = ["alice", "bob", "carol"]
PATHS = ["art/hero", "art/tree"]
TOPICS = [f"refs/heads/topic{index}" for index in range(4)]
STRATEGIES = ["-X ours", "-X theirs", "-s ours", "-s theirs"]


def encode_field(number, data):
    return bytes([number << 3 | 2]) + encode_varint(len(data)) + data


def merge_files(ours, theirs, base_tips, strategy):
    if strategy.startswith("-s"):
        return (ours if strategy == "-s ours" else theirs).files
    files = {}
    for path in PATHS:
        base = get_version(base_tips, path)
        versions = {ours.files[path], theirs.files[path]}
        if len(versions) > 1:
            versions.discard(base)
        preferred = {"-X ours": ours.files[path], "-X theirs": theirs.files[path]}
        files[path] = versions.pop() if len(versions) == 1 else preferred.get(strategy, CONFLICT)
    return files


def merge_commits(ours, theirs, strategy):
    files = merge_files(ours, theirs, list_merge_bases([ours], [theirs]), strategy)
    return Commit([ours, theirs], files) if ours is not theirs else ours


def list_first_parents(tip, excluded):
    """Returns the commits from `tip` down to the first of `excluded`, oldest first."""
    if tip in excluded or not tip.parents:
        return []
    return [*list_first_parents(tip.parents[0], excluded), tip]


def rebase_commits(tip, onto, strategy):
    for commit in list_first_parents(tip, onto.ancestors):
        onto = Commit([onto], merge_files(onto, commit, commit.parents[:1], strategy))
    return onto


def has_conflicting_merge_bases(model, path):
    """Then Git cannot merge two of the branches by itself, and the rules may refuse."""
    return any(
        get_version(list_merge_bases([tip], [other_tip]), path) is CONFLICT
        for tip, other_tip in itertools.combinations(model.refs.values(), 2)
    )


class Studio:
    """Sends each operation to a repository and to the model, and compares the results."""

    def __init__(self, cluster, seed):
        name = cluster.create_repository()
        run_weir("admin", "--url", cluster.nodes[0].url, "ref", "unprotect", name, "HEAD")
        self.url = cluster.get_url(name)
        self.random = random.Random(seed)
        self.model = LockModel()
        self.numbers = itertools.count()
        self.ids, self.objects = {}, {}  # By commit.
        self.stored = []
        self.landed = {}  # By submitted commit.
        self.known_versions = {}  # By path: those that the lock's owner has had.
        self.verdict_counts = collections.Counter()
        self.push_updates("alice", [Update(TRUNK, Commit([], dict.fromkeys(PATHS, "first")))])

    def get_id(self, commit):
        """Commit times are random, since no verdict may depend on them."""
        if commit and commit not in self.ids:
            files = {"readme": ""} | {path[4:]: text for path, text in commit.files.items()}
            blobs = {
                name: GitObject("blob", text.encode())
                for name, text in files.items()
                if text is not None
            }
            directory = make_tree(blobs)
            root = make_tree({"art": directory})
            parent_ids = "\nparent ".join(map(self.get_id, commit.parents))
            content = make_commit(root, parent_ids, f"Commit {next(self.numbers)}").content
            time = b"%d" % self.random.randrange(1_600_000_000, 1_700_000_000)
            item = GitObject("commit", content.replace(b"1700000000", time))
            self.ids[commit], self.objects[commit] = item.id, [item, root, directory]
            self.objects[commit] += blobs.values()
        return self.ids.get(commit, ZERO_ID)

    def get_headers(self, user):
        return {"Authorization": "Basic " + base64.b64encode(f"{user}:x".encode()).decode()}

    def send_push(self, user, updates, options):
        commands = [
            (self.get_id(self.model.refs.get(update.ref)), self.get_id(update.tip), update.ref)
            for update in updates
        ]
        tips = [update.tip for update in updates if update.tip]
        commits = sorted(list_ancestors(tips) - set(self.stored), key=self.ids.get)
        objects = {item.id: item for commit in commits for item in self.objects[commit]}
        body = b"".join(encode_packet(option.encode()) for option in options) + b"0000"
        body += encode_pack(list(objects.values())) if tips else b""
        request = encode_push(commands, body, "report-status side-band-64k push-options")
        return post_push(self.url, request, self.get_headers(user)).text, commits

    def compare_locks(self):
        locks = send_request("GET", f"{self.url}/info/lfs/locks").parse_json()["locks"]
        assert {lock["path"]: lock["owner"]["name"] for lock in locks} == self.model.owners

    def add_known_versions(self, path, tips):
        versions = {commit.files[path] for commit in list_ancestors(tips)}
        self.known_versions.setdefault(path, set()).update(versions)

    def apply_updates(self, user, updates, unlocks):
        """Whatever the model says, others give the trunk no version that the owner never had."""
        for (path, owner), update in itertools.product(self.model.owners.items(), updates):
            if update.tip and owner == user:
                self.add_known_versions(path, [update.tip])
            elif update.tip and update.ref == TRUNK:
                old_tip = update.submit_base or self.model.last_tips[TRUNK]
                assert update.tip.files[path] in {old_tip.files[path], *self.known_versions[path]}
        self.model.apply_updates(user, updates, unlocks)

    def push_updates(self, user, updates, unlocks=False):
        """Returns whether all were accepted."""
        updates = [update for update in updates if update.tip != self.model.refs.get(update.ref)]
        if not updates:
            return True
        violations = [self.model.check_update(user, update) for update in updates]
        report, commits = self.send_push(user, updates, ["unlock"] * unlocks)
        for update, violation in zip(updates, violations):
            self.verdict_counts[violation or "accepted"] += 1
            expected = f"ng {update.ref} .* is locked by" if violation else f"ok {update.ref}\n"
            assert re.search(expected, report), (violation, report)
        accepted = [update for update, violation in zip(updates, violations) if not violation]
        accepted_commits = list_ancestors(update.tip for update in accepted if update.tip)
        self.stored += [commit for commit in commits if commit in accepted_commits]
        self.apply_updates(user, accepted, unlocks and accepted == updates)
        self.compare_locks()
        return accepted == updates

    def submit_commits(self, user, tip, unlocks=False):
        """Returns whether they landed."""
        trunk = self.model.refs.get(TRUNK)
        if not trunk:
            return False
        landed = {commit for commit, result in self.landed.items() if result in trunk.ancestors}
        commits = list_first_parents(tip, trunk.ancestors | landed)
        if not commits:
            return False
        is_fast_forward = trunk in tip.ancestors
        update = Update(TRUNK, tip, trunk if is_fast_forward else commits[0].parents[0])
        violation = self.model.check_update(user, update)
        options = ["reapply"] + ["unlock"] * unlocks
        report, sent_commits = self.send_push(user, [Update("refs/submit/main", tip)], options)
        self.stored += sent_commits
        if "cannot be replayed: only a merge" in report:
            return False
        self.verdict_counts[violation or "submitted"] += 1
        assert ("is locked by" in report) == bool(violation), (violation, report)
        if violation or "rebase first" in report:
            return False
        landed_ids = dict(re.findall(r"(\w{40}) landed on \S+ as (\w{40})", report))
        assert landed_ids, report
        self.apply_updates(user, [update], unlocks)
        self.landed[tip] = tip
        for commit in [] if is_fast_forward else commits:
            files = merge_files(trunk, commit, commit.parents[:1], "no conflict")
            if landed_ids[self.ids[commit]] != self.ids[commit]:
                trunk = Commit([trunk, *commit.parents[1:]], files)
                self.ids[trunk] = landed_ids[self.ids[commit]]
                self.stored.append(trunk)
            self.landed[commit] = trunk
        self.model.set_ref(TRUNK, self.landed[tip])
        self.compare_locks()
        return True

    def send_lock_request(self, user, body):
        url = f"{self.url}/weir/v1/change-locks"
        return send_request("POST", url, body, self.get_headers(user))

    def acquire_lock(self, user, path, branch, tips, is_forced=False):
        """`tips` are the stored parents of the workspace's HEAD. Returns whether it is granted."""
        commits = list_ancestors(tips)
        body = encode_field(1, path.encode()) + encode_field(4, branch.encode())
        for commit_id in sorted(map(self.ids.get, commits)):
            body += encode_field(7, bytes.fromhex(commit_id))
        response = self.send_lock_request(user, body + b"\x40\x01" * is_forced)
        if path not in self.model.owners:
            self.known_versions.pop(path, None)
        verdict = self.model.acquire_lock(user, path, branch, list_newest(commits), is_forced)
        self.verdict_counts[verdict] += 1
        assert (b"lacks the latest edit" in response.body) == (verdict == "stale"), response.body
        self.compare_locks()
        if verdict == "granted":
            self.add_known_versions(path, tips + self.model.get_tips(branch) * is_forced)
        return verdict == "granted"

    def release_lock(self, path):
        if owner := self.model.owners.pop(path, None):
            assert self.send_lock_request(owner, encode_field(2, path.encode())).status == 200

    def choose_commit(self):
        """Returns a branch's tip, or less often any recent commit."""
        tips = [tip for ref, tip in self.model.refs.items() if ref.startswith("refs/heads/")]
        is_tip = tips and self.random.random() < 0.8
        return self.random.choice(tips if is_tip else self.stored[-15:])

    def edit_file(self, tip, path):
        old_version = self.random.choice(self.stored[-15:]).files[path]
        version = self.random.choices([f"v{next(self.numbers)}", old_version, None], [16, 3, 1])[0]
        return Commit([tip], tip.files | {path: version})

    def change_commit(self, user, tip):
        other, strategy = self.choose_commit(), self.random.choice(STRATEGIES)
        kind = self.random.choices(
            ["edit", "unrelated", "merge", "rebase", "squash", "rewind", "copy"],
            [6, 2, 7, 1, 1, 1, 2],
        )[0]
        if kind == "edit":
            paths = [path for path in PATHS if self.model.owners.get(path) == user]
            return self.edit_file(tip, self.random.choice(paths * 5 + PATHS))
        if kind == "merge":
            return merge_commits(tip, other, strategy)
        if kind == "rebase":
            return rebase_commits(tip, other, strategy)
        if kind == "squash":
            return Commit([tip], merge_commits(tip, other, strategy).files)
        if kind == "rewind":
            return self.random.choice(tip.parents or [tip])
        return other if kind == "copy" else Commit([tip], tip.files)

    def make_update(self, user, ref):
        tip = self.model.refs.get(ref) or self.choose_commit()
        for _ in range(self.random.choice([1, 1, 2])):
            tip = self.change_commit(user, tip)
        return Update(ref, tip)

    def run_random_step(self):
        user, path = self.random.choice(USERS), self.random.choice(PATHS)
        branch, other_branch = self.random.sample([TRUNK, *TOPICS], 2)
        unlocks = self.random.random() < 0.1
        kind = self.random.choices(
            ["push", "push two", "submit", "tag", "delete", "lock", "unlock"],
            [30, 3, 6, 1, 3, 14, 2],
        )[0]
        if kind == "push":
            self.push_updates(user, [self.make_update(user, branch)], unlocks)
        elif kind == "push two":
            updates = [self.make_update(user, ref) for ref in (branch, other_branch)]
            self.push_updates(user, updates, unlocks)
        elif kind == "submit":
            self.submit_commits(user, self.make_update(user, branch).tip, unlocks)
        elif kind == "tag":
            self.push_updates(user, [self.make_update(user, f"refs/tags/{next(self.numbers)}")])
        elif kind == "delete" and (branch != TRUNK or self.random.random() < 0.2):
            self.push_updates(user, [Update(branch, None)])
        elif kind == "lock":
            tips = [self.model.refs.get(branch) or self.choose_commit()]
            tips += [self.choose_commit() for _ in range(self.random.choice([0, 0, 1, 2]))]
            self.acquire_lock(user, path, branch, tips, is_forced=self.random.random() < 0.05)
        elif kind == "unlock":
            self.release_lock(path)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_each_verdict_equals_that_of_the_model(cluster, seed, record_property):
    studio = Studio(cluster, seed)
    for _ in range(STEP_COUNT):
        studio.run_random_step()
    record_property("verdict_counts", dict(studio.verdict_counts))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_work_is_lost_or_blocked_if_each_edit_is_made_under_a_lock(cluster, seed):
    """Checks the purpose of the rules with an oracle that is independent of them: the newest
    version is the one that an owner wrote last. Nobody deletes the last branch that has it."""
    studio = Studio(cluster, seed)
    model, generator, path = studio.model, studio.random, PATHS[0]
    newest = "first"

    def may_refuse():
        return seed >= STRICT_SEED_COUNT and has_conflicting_merge_bases(model, path)

    studio.acquire_lock(USERS[0], path, TRUNK, [model.refs[TRUNK]])
    for _ in range(STEP_COUNT // 2):
        user, branch = generator.choice(USERS), generator.choice([TRUNK, *TOPICS])
        trunk = model.refs[TRUNK]
        tip = model.refs.get(branch, trunk)
        is_current = tip.files[path] == newest
        kind = generator.choice(["lock", "edit", "merge", "update", "rebase", "land", "submit"])
        if kind == "lock":
            owner = model.owners[path]
            studio.release_lock(path)
            is_granted = studio.acquire_lock(user, path, branch, [tip])
            assert is_current or not is_granted
            assert is_granted or not is_current or may_refuse()
            if not is_granted:
                assert studio.acquire_lock(owner, path, branch, list(model.refs.values()))
        elif kind == "rebase":
            commits = list_first_parents(tip, trunk.ancestors)
            if all(commit.files[path] == commit.parents[0].files[path] for commit in commits):
                rebased = rebase_commits(Commit([tip], tip.files), trunk, "no conflict")
                assert studio.push_updates(user, [Update(branch, rebased)])
        elif kind == "edit" and is_current:
            newest = f"v{next(studio.numbers)}"
            update = Update(branch, Commit([tip], tip.files | {path: newest}))
            assert studio.push_updates(model.owners[path], [update])
        elif kind == "submit":
            studio.submit_commits(user, tip)
        elif kind == "merge" and user != model.owners[path]:
            merge = merge_commits(tip, studio.choose_commit(), generator.choice(STRATEGIES))
            if studio.push_updates(user, [Update(branch, merge)]) and is_current:
                assert newest in (merge.files[path], model.refs[TRUNK].files[path])
        elif kind == "update" or (kind == "land" and is_current):
            ref, sides = (branch, [tip, trunk]) if kind == "update" else (TRUNK, [trunk, tip])
            merge = merge_commits(*sides, "no conflict")
            if merge.files[path] is not CONFLICT:
                is_accepted = studio.push_updates(user, [Update(ref, merge)])
                assert is_accepted or may_refuse()
                assert not is_current or merge.files[path] == newest
