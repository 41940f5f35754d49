"""The operations. Each prepares and checks outside `measure`, and leaves the scene's counts alone.

`number` counts the earlier calls of that operation on that scene.
"""

import json
import shutil
from typing import Callable, ContextManager

from commands.request_cost.scene import BLAMED_VERSION_COUNT, FILES_PER_TEAM, Scene, get_path
from harness.programs import check_equal
from support.packs import push_change

Measure = Callable[[], ContextManager[None]]
CHANGED_FILE_COUNT = 10
LARGE_FILE_BYTES = 9 << 20


def push_edits(scene: Scene) -> str:
    for index in scene.generator.sample(range(FILES_PER_TEAM), CHANGED_FILE_COUNT):
        scene.history.write_file(get_path(index), scene.generator.randbytes(100))
    scene.history.push_refs(main=scene.history.add_commit())
    return scene.history.tip


def sync_workspace(scene: Scene, measure: Measure, is_agent: bool) -> None:
    workspace = scene.agent if is_agent else scene.developer
    options = ["--force", "--clean"] if is_agent else []
    scene.programs.run_weir(workspace, "sync", *options, scene.history.tip if is_agent else "main")
    commit = push_edits(scene)
    with measure():
        scene.programs.run_weir(workspace, "sync", *options, commit if is_agent else "main")
    head = scene.programs.run_git(workspace, "rev-parse", "HEAD").decode().strip()
    check_equal("HEAD", head, commit)


def sync_agent(scene: Scene, measure: Measure, number: int) -> None:
    sync_workspace(scene, measure, is_agent=True)


def sync_developer(scene: Scene, measure: Measure, number: int) -> None:
    sync_workspace(scene, measure, is_agent=False)


def sync_large_file(scene: Scene, measure: Measure, number: int) -> None:
    scene.programs.run_weir(scene.developer, "sync")
    content = scene.generator.randbytes(LARGE_FILE_BYTES)
    scene.history.write_file("large.bin", content)
    scene.history.push_refs(main=scene.history.add_commit())
    with measure():
        # The environment of benchmarks would keep the eviction of the old version in the sync.
        scene.programs.run_weir(scene.developer, "sync", GIT_CONFIG_PARAMETERS="")
    check_equal("large file", (scene.developer / "large.bin").read_bytes(), content)


def clone_agent(scene: Scene, measure: Measure, number: int) -> None:
    path = scene.directory / "clone"
    commit = push_edits(scene)
    with measure():
        scene.clone_workspace(path, "--depth=1", "--revision", commit)
    check_equal("file count", len(list(path.glob("area-*/*/*/*"))), FILES_PER_TEAM)
    shutil.rmtree(path)


def land_commit(scene: Scene, measure: Measure, *command: str) -> None:
    (scene.author / get_path(0)).write_bytes(scene.generator.randbytes(100))
    scene.programs.run_git(scene.author, "commit", "--all", "--message=Edit a file")
    with measure():
        scene.programs.run(command[0], "-C", scene.author, *command[1:])
    values = scene.programs.run_git(scene.author, "rev-parse", "HEAD", "origin/landing").split()
    check_equal("tracking ref", values[1], values[0])


def push_with_weir(scene: Scene, measure: Measure, number: int) -> None:
    land_commit(scene, measure, str(scene.programs.weir), "push")


def push_with_git(scene: Scene, measure: Measure, number: int) -> None:
    land_commit(scene, measure, scene.programs.git, "push")


def submit_commit(scene: Scene, measure: Measure, number: int) -> None:
    land_commit(scene, measure, str(scene.programs.weir), "submit")


def push_rebased_branch(scene: Scene, measure: Measure, number: int) -> None:
    """The branch gains a day of main's commits, which edit files that others have locked."""
    history, branch = scene.history, f"rebased-{number}"
    history.push_refs(**{branch: scene.day_old_commit})
    commit = history.add_side_commits(1)[0]
    with measure():
        history.push_refs(**{branch: commit})


def branch_from_release(scene: Scene, measure: Measure, number: int) -> None:
    with measure():
        scene.history.push_refs(**{f"backport-{number}": scene.release_commits[-2 - number]})


def fetch_with_git(scene: Scene, measure: Measure, number: int) -> None:
    commit = push_edits(scene)
    with measure():
        scene.programs.run_git(scene.developer, "fetch", "origin", "main")
    fetched = scene.programs.run_git(scene.developer, "rev-parse", "origin/main").decode().strip()
    check_equal("origin/main", fetched, commit)


def lock_file(scene: Scene, measure: Measure, number: int) -> None:
    scene.programs.run_weir(scene.developer, "sync")
    with measure():
        scene.programs.run_weir(scene.developer, "lock", get_path(1))
        scene.programs.run_weir(scene.developer, "unlock", get_path(1))


def show_status(scene: Scene, measure: Measure, number: int) -> None:
    path = scene.developer / get_path(2)
    content = path.read_bytes()
    path.write_bytes(b"An edit\n")
    with measure():
        output = scene.programs.run_weir(scene.developer, "status")
    check_equal("listing of the edit", get_path(2).encode() in output, True)
    path.write_bytes(content)


def watch_branch(scene: Scene, measure: Measure, number: int) -> None:
    """A watcher that resumes from its last position."""
    url, ref = scene.server.get_url(), f"refs/heads/watched-{number}"
    command = ["--json", "watch", "--url", url, "--count=1", ref]
    first = push_change(url, ref, b"first")[0].id
    event = json.loads(scene.programs.run_weir(scene.directory, *command, "--from=0"))
    second = push_change(url, ref, b"second", first)[0].id
    with measure():
        output = scene.programs.run_weir(scene.directory, *command, f"--from={event['position']}")
    check_equal("event", json.loads(output)["new"], second)


def blame_file(scene: Scene, measure: Measure, number: int) -> None:
    (scene.developer / ".git/weir/miss-run").unlink(missing_ok=True)  # As after a pause.
    with measure():
        output = scene.programs.run_git(scene.developer, "blame", "main", f"blamed/file-{number}")
    commits = {line.split()[0] for line in output.splitlines()}
    check_equal("commit count", len(commits), BLAMED_VERSION_COUNT)


def sync_after_restart(scene: Scene, measure: Measure, number: int) -> None:
    """The first sync after every voter has been killed, and answers /readyz again."""
    nodes = scene.server.cluster.nodes
    scene.programs.run_weir(scene.agent, "sync", "--force", scene.history.tip)
    commit = push_edits(scene)
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start(wait=False)
    for node in nodes:
        node.wait_until_ready()
    scene.server.pids = [node.pid for node in nodes if node.pid]
    with measure():
        scene.programs.run_weir(scene.agent, "sync", "--force", "--clean", commit)


OPERATIONS = {
    "agent-sync": sync_agent,
    "developer-sync": sync_developer,
    "agent-clone": clone_agent,
    "weir-push": push_with_weir,
    "git-push": push_with_git,
    "rebased-push": push_rebased_branch,
    "release-push": branch_from_release,
    "git-fetch": fetch_with_git,
    "submit": submit_commit,
    "lock": lock_file,
    "status": show_status,
    "watch": watch_branch,
    "blame": blame_file,
    "large-file-sync": sync_large_file,
    "restart": sync_after_restart,
}
