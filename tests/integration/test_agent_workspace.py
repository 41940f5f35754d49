"""`weir clone --agent`."""

import os
import random
import signal
import subprocess

import pytest
from support.git import Git, find_git_program
from support.programs import find_program, inject_faults, make_environment, run_weir
from support.workspaces import Workspace, make_link

SETTINGS = ("index.sparse", "weir.keepBlobs", "weir.retryTimeout")
UNREACHABLE_URL = "http://127.0.0.1:1/absent.git"


@pytest.fixture
def commits(origin):
    files = {".weir/profiles/code": "src\n", "art/deep/file": "art", "src/file": "0"}
    return [origin.commit(files), origin.commit({"src/file": "1", "src/other": "other"})]


def read_settings(workspace):
    keys = (*SETTINGS, "remote.origin.partialclonefilter")
    return [workspace.run("config", key, check=False).stdout.strip() for key in keys]


def test_agent_stores_only_its_commit_and_the_trees_of_its_profile(origin, commits):
    agent = origin.clone("--agent", "--profile", "code")
    assert read_settings(agent) == ["true", "false", "30m", "tree:0"]
    assert agent.get_output("rev-list", "HEAD") == commits[1]
    assert "art/" in agent.get_output("ls-files", "--sparse").split()
    commit = origin.commit({"src/file": "2", "art/deep/file": "new art"})
    agent.run_weir("sync", "--force", "--clean", commit)
    absent = {origin.source.resolve_revision(f"main:{path}") for path in ("art/deep", "src/file")}
    assert not absent & set(agent.list_objects())
    origin.check_workspace(agent, commit, ["src"])
    agent.run_weir("verify", "--clean")


def test_options_override_each_default(origin, commits):
    options = ["--depth=0", "--no-sparse-index", "--keep-blobs", "--retry-timeout=45s"]
    agent = origin.clone("--agent", "--profile", "code", *options)
    assert read_settings(agent) == ["false", "true", "45s", "blob:none"]
    assert agent.get_output("rev-list", "HEAD").split() == commits[::-1]
    assert "art/deep/file" in agent.get_output("ls-files", "--sparse").split()
    other = origin.clone("--agent", "--filter=blob:limit=1", "--depth=2", name="other")
    assert read_settings(other) == ["true", "false", "30m", "blob:limit=1"]
    assert other.get_output("rev-list", "--count", "HEAD") == "2"


def test_global_settings_override_the_defaults(origin, commits, tmp_path):
    (tmp_path / "config").write_text("[index]\nsparse = false\n[weir]\nretryTimeout = 1h\n")
    agent = origin.clone("--agent", env={"GIT_CONFIG_GLOBAL": str(tmp_path / "config")})
    assert read_settings(agent) == ["", "false", "", "blob:none"]


@pytest.mark.parametrize(
    "options,message",
    [
        (["--keep-blobs"], "requires --agent"),
        (["--depth=0"], "needs --agent"),
        (["--agent", "--retry-timeout=soon"], "soon"),
    ],
)
def test_bad_options_create_nothing(origin, tmp_path, options, message):
    result = run_weir("clone", origin.url, tmp_path / "agent", *options, check=False)
    assert result.returncode == 2 and message in result.stderr
    assert not (tmp_path / "agent").exists()


@pytest.mark.parametrize("version", ["packaged", "newest"])
def test_git_commits_without_the_network_and_pushes(origin, commits, version):
    files = {f"src/many/{number}": f"{number}\n" for number in range(300)}
    files |= {".gitattributes": "*.txt eol=crlf\n", "src/text.txt": "a\nb\n", "src/empty": ""}
    files |= {"src/link": make_link("file"), "src/large": random.Random(1).randbytes(9 << 20)}
    origin.commit(files)
    path = origin.clone("--agent", "--profile", "code").path
    agent = Workspace(Git(find_git_program(version)), path)
    (path / "src/version").write_text("1.0")
    offline = ["-c", f"url.{UNREACHABLE_URL}.insteadOf={origin.url}", "-c", "weir.cacheSize=0"]
    agent.run(*offline, "add", "src/version")
    agent.run(*offline, "-C", "src", "commit", "-qm", "Record the version")
    agent.run("push", "-q", "origin", "HEAD:main")
    origin.source.run("fetch", "-q", origin.url, "+main:main")
    origin.check_workspace(agent, "main", ["src"])
    agent.run_weir("verify", "--clean")


def test_edited_file_is_not_taken_for_its_blob(origin, commits):
    large = random.Random(1).randbytes(5 << 20)
    origin.commit({"src/large": large})
    agent = origin.clone("--agent")
    (agent.path / "src/file").write_text("9")
    (agent.path / "src/large").write_bytes(large[::-1])
    edited_ids = agent.get_output("hash-object", "src/file", "src/large").split()
    agent.run("commit", "-q", "--allow-empty", "-m", "Nothing")
    assert not set(edited_ids) & set(agent.list_objects())
    agent.run("checkout", "--", "src")
    assert (agent.path / "src/file").read_text() == "1"
    assert (agent.path / "src/large").read_bytes() == large


def test_verify_accepts_files_whose_conversion_is_irreversible(origin):
    files = {".gitattributes": "*.txt text eol=crlf\n*.c ident\n"}
    origin.commit(files | {"mixed.txt": "a\r\nb\n", "expanded.c": "$Id: other $\n$Id$\n"})
    agent = origin.clone("--agent")
    (agent.path / "mixed.txt").touch()
    agent.run_weir("verify", "--clean")


@pytest.mark.parametrize("option", ["--virtual", "--follow=main"])
def test_agent_can_mount_or_follow(origin, commits, daemon, tmp_path, option):
    (tmp_path / "config").write_text(f"[weir]\ncacheDirectory = {tmp_path}/cache\ncacheSize = 1g\n")
    env = {"GIT_CONFIG_GLOBAL": str(tmp_path / "config")}
    agent = origin.clone("--agent", "--profile", "code", option, env=env)
    assert read_settings(agent)[-1] == "tree:0"
    commit = origin.commit({"src/file": "2"})
    agent.run_weir("sync", "--force", "--clean", commit, env=env)
    agent.commit_files({"src/version": "1.0"})
    assert agent.get_output("show", "HEAD:src/file") == "2"
    assert agent.get_git_status() == []


@pytest.mark.parametrize("has_local_commit", [False, True])
def test_trees_and_blobs_of_earlier_jobs_are_evicted(origin, has_local_commit):
    generator = random.Random(5)
    files = {f"art/{index}": generator.randbytes(6 << 20) for index in range(3)}
    first = origin.commit(files | {"src/deep/file": "0", "kept/file": "kept"})
    agent = origin.clone("--agent", "--revision", first)
    agent.run_weir("sync", "--force", first)
    # The stored blobs make the eviction due.
    for path in files:
        agent.run("cat-file", "-s", f"HEAD:{path}")
    if has_local_commit:
        agent.run("commit", "-q", "--allow-empty", "-m", "A job's commit")
    second = origin.commit(dict.fromkeys(files) | {"src/deep/file": "1"})
    assert "cannot" not in agent.run_weir("sync", "--force", "--clean", second).stderr

    objects = agent.list_objects()
    assert (origin.source.resolve_revision(f"{first}:src/deep") in objects) == has_local_commit
    assert origin.source.resolve_revision(f"{first}:kept") in objects
    assert origin.source.resolve_revision(f"{first}:art/0") not in objects
    agent.check_integrity()
    agent.run("gc", "-q")
    agent.run_weir("sync", "--force", first)
    origin.check_workspace(agent, first)


def test_prefetched_files_are_examined_again_before_they_are_overwritten(origin):
    """A lease stops no hard link, and no save once the sync has been paused for 45 s."""
    old_files = {f"src/{index}": f"old {index}\n" * 100 for index in range(2000)}
    origin.commit(old_files)
    agent = origin.clone("--agent")
    commit = origin.commit({path: f"{content}new" for path, content in old_files.items()})
    for path in old_files:
        with (agent.path / path).open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    environment = make_environment(inject_faults(WEIR_STOP_AT=200))
    command = [find_program("weir"), "-q", "sync", commit]
    with subprocess.Popen(command, cwd=agent.path, env=environment) as process:
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        links = [origin.directory / f"link-{index}" for index in range(len(old_files))]
        for path, link in zip(old_files, links):
            link.hardlink_to(agent.path / path)
        sizes = [link.stat().st_size for link in links]
        process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    origin.check_workspace(agent, commit)
    # Each of up to 16 threads may have been between its check and its write.
    assert sum(link.stat().st_size != size for link, size in zip(links, sizes)) <= 16
