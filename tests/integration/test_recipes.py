"""Runs the scripts of the users' pages as they are printed."""

import json
import random
import re

import pytest
from support.git import Git, find_git_program
from support.programs import PROJECT_ROOT, run_command
from support.users import HERO
from support.workspaces import Workspace


def read_script(page, heading):
    """Returns the first shell block below `heading`."""
    text = (PROJECT_ROOT / "docs/users" / page).read_text()
    return re.search(rf"^#+ {heading}\n.*?^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)[1]


def run_script(page, heading, *arguments, **options):
    return run_command(["sh", "-ec", read_script(page, heading), "script", *arguments], **options)


@pytest.fixture
def base_commit(origin):
    return origin.commit({".weir/profiles/code": "src\n", "src/file": "0", "art/file": "0"})


def test_merge_script_deepens_a_virtual_workspace(origin, base_commit, daemon):
    change = origin.commit({"src/change": "1"}, "topic", base_commit)
    target = origin.commit({"src/file": "1"})
    agent = origin.clone("--virtual", "--depth", "1")
    run_script("build-agents.md", "Testing a merge", agent.path, target, change)
    expected_tree = origin.source.get_output("merge-tree", "--write-tree", target, change)
    assert agent.resolve_revision("HEAD^{tree}") == expected_tree


def test_fresh_checkout_undoes_the_last_jobs_sparse_checkout(origin, base_commit, tmp_path):
    agent = Workspace(origin.git, tmp_path / "agent")
    arguments = [origin.url, agent.path, base_commit]
    run_script("build-agents.md", "A job without old outputs", *arguments)
    agent.run("sparse-checkout", "set", "src")
    run_script("build-agents.md", "A job without old outputs", *arguments)
    assert (agent.path / "art/file").exists()


def test_sync_reports_only_the_documented_phases(origin, base_commit):
    agent = origin.clone("--agent")
    target = origin.commit({"src/file": "1"})
    result = json.loads(agent.run_weir("--json", "sync", "--force", "--clean", target).stdout)
    section = (PROJECT_ROOT / "docs/users/build-agents.md").read_text().split("## Metrics")[1]
    documented_phases = set(re.findall(r"^\| `(\w+)` \|", section, re.MULTILINE))
    assert {"inspect"} < set(result["seconds"]) <= documented_phases


def test_shallow_agent_merges_a_change_as_a_full_clone_does(origin, base_commit, tmp_path):
    for number in range(100):
        fork = origin.commit({"src/old": str(number)})
    origin.commit({"src/change": "1"}, "topic", fork)
    change = origin.commit({"src/change": "2", "art/file": "1"}, "topic")
    for number in range(40):
        target = origin.commit({"src/file": str(number)})
    arguments = [origin.url, tmp_path / "agent", "code", target]
    run_script("build-agents.md", "Build agents", *arguments)
    agent = Workspace(origin.git, tmp_path / "agent")
    for _ in range(2):
        run_script("build-agents.md", "Testing a merge", agent.path, target, change)
        expected_tree = origin.source.get_output("merge-tree", "--write-tree", target, change)
        assert agent.resolve_revision("HEAD^{tree}") == expected_tree
        assert (agent.path / "src/change").read_text() == "2"
        assert agent.get_output("rev-parse", "--is-shallow-repository") == "true"
        target = origin.commit({"src/file": target})
    conflicting = origin.commit({"src/file": "conflict"}, "conflicting", fork)
    arguments = [agent.path, target, conflicting]
    result = run_script("build-agents.md", "Testing a merge", *arguments, check=False)
    assert result.returncode == 1 and "CONFLICT" in result.stdout
    run_script("build-agents.md", "Testing a merge", agent.path, target, change)


def test_second_fresh_job_downloads_no_file_again(origin, base_commit, tmp_path):
    content = random.Random(1).randbytes(2 << 20)
    commit = origin.commit({"src/data": content})
    received_bytes = []
    for name in ("first", "second"):
        job = tmp_path / name
        job.mkdir()
        arguments = [origin.url, "workspace", "code", commit, tmp_path / "cache"]
        env = {"HOME": str(job), "GIT_CONFIG_GLOBAL": str(job / "config")}
        heading = "A fresh container for each job"
        result = run_script("build-agents.md", heading, *arguments, cwd=job, env=env)
        assert (job / "workspace/src/data").read_bytes() == content
        received_bytes.append(json.loads(result.stdout)["transfer"]["received_bytes"])
        run_command(["rm", "-rf", job])
    assert received_bytes[0] > len(content) > 100 * received_bytes[1]


@pytest.mark.parametrize("version", ["packaged", "newest"])
def test_runner_that_fetches_by_url_keeps_the_filter(origin, base_commit, tmp_path, version):
    path = tmp_path / "agent"
    run_script("build-agents.md", "A runner that calls Git", origin.url, path, "code")
    agent = Workspace(Git(find_git_program(version)), path)
    commit = origin.commit({"src/file": "1", "art/file": "new art"})
    agent.run("config", "remote.origin.url", origin.url)
    agent.run("fetch", "--tags", "--force", "--", origin.url, "+refs/heads/*:refs/remotes/origin/*")
    agent.run("checkout", "-f", commit)
    assert (path / "src/file").read_text() == "1"
    blob = origin.source.resolve_revision("main:art/file")
    assert f"?{blob}" in agent.get_output("rev-list", "--objects", "--missing=print", "HEAD")
    agent.check_integrity()


def test_watch_script_ends_when_a_job_fails_and_then_repeats_it(origin, tmp_path):
    commits = [origin.commit({"file": str(number)}) for number in range(3)]
    (tmp_path / "position").write_text("0\n")
    for failing_commit in commits[1:]:
        job = f'start_ci_job() {{ echo $2 >>jobs; [ $2 != {failing_commit} ] || return 42; }}\n'
        script = job + read_script("watch.md", "Starting CI jobs").replace("start-ci-", "start_ci_")
        env = {"URL": origin.url}
        assert run_command(["sh", "-c", script], tmp_path, check=False, env=env).returncode == 42
    expected_jobs = [commits[0], commits[1], commits[1], commits[2]]
    assert (tmp_path / "jobs").read_text().split() == expected_jobs


def test_guide_for_artists_runs_as_written(origin, tmp_path):
    origin.commit({".weir/profiles/art": "art\n", ".gitattributes": "*.psd lockable\n", HERO: "v1"})
    assert not re.search(r"[\s`]git\s", (PROJECT_ROOT / "docs/users/artists.md").read_text())
    artist = Workspace(origin.git, tmp_path / "game")
    hero = artist.path / HERO

    def run_section(heading, pattern="^$", replacement="", cwd=artist.path):
        script = re.sub(pattern, replacement, read_script("artists.md", heading))
        return run_command(["sh", "-ec", script], cwd).stdout

    def read_server_version():
        origin.source.run("fetch", "-q", origin.url, "+main:main")
        return origin.source.get_output("show", f"main:{HERO}")

    run_section("Once", r"https://\S+", origin.url, tmp_path)
    origin.commit({HERO: "v2"})
    output = run_section("Each piece of work", r"# \.\.\.edit.*", f"printf v3 >{HERO}")
    assert read_server_version() == "v3" and artist.get_json("locks")["locks"] == []

    artist.run_weir("edit", HERO)
    hero.write_text("draft")
    run_section("Give up an edit")
    assert hero.read_text() == "v3" and artist.get_json("locks")["locks"] == []
    run_section("Get a reverted edit back")
    assert hero.read_text() == "draft"
    run_section("Give up an edit")

    run_section("Undo a submit", "COMMIT", re.search(r"as commit (\w+)", output)[1])
    assert read_server_version() == hero.read_text() == "v2"
    assert artist.get_git_status() == []


@pytest.mark.parametrize("heading", ["Clone with Git", "Clone with Scalar"])
def test_stock_client_clones_a_part_and_submits(origin, tmp_path, heading):
    origin.commit({"src/engine/file": "0", "audio/file": "not checked out"})
    script = re.sub(r"https://\S+", origin.url, read_script("windows-and-macos.md", heading))
    script += """
        git -C "$SOURCE" push "$URL" topic:main
        echo 1 >src/engine/file
        git commit -am Edit
        git push origin HEAD:refs/submit/main
        git pull --rebase --autostash
        pwd
    """
    topic = origin.commit({"src/engine/other": "0"}, "topic", "refs/heads/main")
    env = {
        "SOURCE": str(origin.source.path),
        "URL": origin.url,
        "GIT_CONFIG_GLOBAL": str(tmp_path / "config"),
        # Keeps Scalar out of the user's crontab.
        "GIT_TEST_MAINT_SCHEDULER": "crontab:true",
    }
    output = run_command(["sh", "-ec", script], tmp_path, env=env).stdout
    clone = Workspace(origin.git, tmp_path / output.splitlines()[-1])
    assert clone.resolve_revision("HEAD^") == topic
    assert clone.resolve_revision() == clone.resolve_revision("origin/main")
    blob = origin.source.resolve_revision("main:audio/file")
    assert f"?{blob}" in clone.get_output("rev-list", "--objects", "--missing=print", "HEAD")
