"""The Windows client under Wine: its own suite, and what needs control of a cluster."""

import contextlib
import hashlib
import json
import os
import re
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.cluster import Cluster
from support.git import Git
from support.hosts import Host, get_node_share, make_files
from support.identity_provider import run_sign_in_cluster
from support.programs import PROJECT_ROOT, run_command
from support.secure_cluster import SecureCluster
from support.waiting import wait_until
from support.workspaces import Origin
from windows.wine import Wine

# Each part of the suite is one test here, and runs its shards concurrently.
PART_COUNT = 8
SHARDS_PER_PART = 2
LOGIN_TIMEOUT_SECONDS = 180


@pytest.fixture(scope="module")
def wine(tmp_path_factory):
    with Wine(tmp_path_factory.mktemp("wine")) as started:
        yield started


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), has_authentication=True) as cluster:
        yield SecureCluster(cluster)


def read_files(root):
    paths = (path for path in root.rglob("*") if path.is_file() and ".git" not in path.parts)
    return {str(path.relative_to(root)): path.read_text() for path in paths}


@pytest.mark.parametrize("part_index", range(PART_COUNT))
def test_suite_of_the_zip_file(wine, secure, part_index):
    def run_shard(index):
        environment = secure.make_environment(secure.admin_token) | {
            "WEIR_URL": secure.cluster.nodes[0].url,
            "GTEST_TOTAL_SHARDS": str(PART_COUNT * SHARDS_PER_PART),
            "GTEST_SHARD_INDEX": str(index * PART_COUNT + part_index),
        }
        return wine.run("weir-windows-test", env=environment).stdout

    with ThreadPoolExecutor(SHARDS_PER_PART) as pool:
        output = "".join(pool.map(run_shard, range(SHARDS_PER_PART)))
    assert len(re.findall(r"PASSED  \] [1-9]", output)) == SHARDS_PER_PART
    # Wine has no links.
    assert set(re.findall(r"SKIPPED \] (\w+\.\w+)", output)) <= {
        "PlatformTest.NoOperationOnATreeFollowsALink",
        "WindowsPlatformTest.JunctionIsALink",
    }


def read_guide(page, *headings):
    """Returns the shell blocks below each of `headings`, as one script."""
    text = (PROJECT_ROOT / "docs/users" / page).read_text()
    sections = [text.split(f"## {heading}\n")[1].split("\n## ")[0] for heading in headings]
    return "".join(re.findall(r"^```sh\n(.*?)^```", "".join(sections), re.MULTILINE | re.DOTALL))


def test_guides_of_a_new_hire_and_an_artist_in_a_mixed_team(wine, secure, tmp_path):
    url = secure.cluster.get_url("game")
    bob_token = secure.create_token("--write", "game", identity="bob")
    bob_environment = secure.make_environment(bob_token)
    bob = Git().init(tmp_path / "bob")
    bob.commit_files(
        {
            ".gitattributes": "*.psd lockable\n",
            ".weir/profiles/engine": "src/engine\n",
            ".weir/profiles/art": "art\n",
            "src/engine/shadows.cpp": "old\n",
            "art/hero.psd": "old\n",
            "art/villain.psd": "old\n",
        }
    )
    bob.run("push", secure.get_url("game", secure.admin_token), "HEAD:main", env=bob_environment)
    run_command(["weir", "clone", url, tmp_path / "linux"], env=bob_environment)
    run_command(["weir", "lock", "art/villain.psd"], cwd=tmp_path / "linux", env=bob_environment)

    # The shell of Linux stands in for Git Bash. Signing in needs a browser, so a token is stored.
    (tmp_path / "weir-ca.pem").write_text(Path(secure.ca_file).read_text())
    prelude = f"""
        HOME={tmp_path} EDITOR=edit TOKEN={secure.create_token("--write", "game")}
        git() {{ wine git "$@"; }}
        weir() {{ [ "$1" = login ] || wine weir "$@"; }}
        edit() {{ echo new >"$1"; }}
    """
    script = prelude + read_guide(
        "first-day.md",
        "1. Store your token",
        "2. Clone your team's part",
        "3. Work with Git",
        "4. Keep up",
    )
    script += "mkdir ../artist && cd ../artist\n"
    script += read_guide("artists.md", "Once", "Each piece of work")
    script += "! weir lock art/villain.psd\n"
    script = script.replace("# ...edit and save...", "edit art/hero.psd")
    script = script.replace("https://weir.example.com:7443", secure.cluster.nodes[0].url)
    environment = wine.make_user_environment(tmp_path)
    result = wine.run_script(script, cwd=tmp_path, env=environment)

    assert re.search("art/villain.psd.* locked by bob", result.stderr)
    run_command(["weir", "sync"], cwd=tmp_path / "linux", env=bob_environment)
    assert (tmp_path / "linux/art/hero.psd").read_text() == "new\n"
    assert not (tmp_path / "artist/game/art/hero.psd").stat().st_mode & 0o200
    run_command(["weir", "fetch"], cwd=tmp_path / "linux", env=bob_environment)
    command = ["weir", "cat", "origin/fix-shadows:src/engine/shadows.cpp"]
    assert run_command(command, cwd=tmp_path / "linux", env=bob_environment).stdout == "new\n"

    script = prelude + "weir edit art/hero.psd; echo draft >art/hero.psd\n"
    script += read_guide("artists.md", "Give up an edit") + "grep -x new art/hero.psd\n"
    script += read_guide("artists.md", "Get a reverted edit back") + "grep -x draft art/hero.psd\n"
    script += read_guide("artists.md", "Give up an edit", "Undo a submit").replace("COMMIT", "HEAD")
    script += "weir log art/hero.psd; weir blame art/hero.psd\n"
    result = wine.run_script(script, cwd=tmp_path / "artist/game", env=environment)
    assert "Repaint the hero" in result.stdout
    assert (tmp_path / "artist/game/art/hero.psd").read_text() == "old\n"


def test_trusts_only_the_certificate_store(wine, secure, tmp_path):
    environment = wine.make_user_environment(tmp_path) | {"WEIR_TOKEN": secure.admin_token}
    command = ["weir", "admin", "--url", secure.cluster.nodes[0].url, "repo", "list"]
    assert "certificate" in wine.run(*command, env=environment, check=False).stderr

    certificate = ssl.PEM_cert_to_DER_cert(Path(secure.ca_file).read_text())
    digest = hashlib.sha1(certificate).hexdigest().upper()
    key = rf"HKCU\Software\Microsoft\SystemCertificates\Root\Certificates\{digest}"
    # A serialized property: its id, which is that of the certificate itself, and its length.
    blob = struct.pack("<III", 32, 1, len(certificate)) + certificate
    wine.run("reg", "add", key, "/v", "Blob", "/t", "REG_BINARY", "/d", blob.hex(), "/f")
    assert "game" in wine.run(*command, env=environment).stdout
    wine.run("reg", "delete", key, "/f")


def test_login_serves_weir_and_git(wine, tmp_path):
    with run_sign_in_cluster(tmp_path / "cluster", voters=1) as studio:
        claims = {"email": "ada@example.com", "email_verified": True, "groups": ["art"]}
        studio.provider.run_action("set_account", subject="ada", claims=claims)
        environment = wine.make_user_environment(tmp_path) | {"GIT_SSL_CAINFO": studio.ca_file}
        url = studio.cluster.get_url("game")
        prompt_file = tmp_path / "prompt"
        prompt_file.touch()
        with ThreadPoolExecutor(1) as pool:
            script = f"timeout {LOGIN_TIMEOUT_SECONDS} wine weir login {url} 2>>{prompt_file}"
            login = pool.submit(wine.run_script, script, tmp_path, environment)
            wait_until(lambda: login.done() or "\n" in prompt_file.read_text(), "weir prompts")
            prompt = re.match(r"Open (\S+) in a browser", prompt_file.read_text())
            assert prompt, prompt_file.read_text()
            studio.provider.confirm_device(prompt[1], "ada")
            assert "as ada@example.com" in login.result().stdout

        assert "game:write" in wine.run("weir", "whoami", env=environment).stdout
        wine.run("git", "ls-remote", url, env=environment)
        wine.run("weir", "logout", env=environment)
        assert wine.run("weir", "whoami", url, env=environment, check=False).returncode != 0


def test_command_without_a_console_opens_none(wine, secure, tmp_path):
    environment = wine.make_user_environment(tmp_path) | secure.make_environment(secure.admin_token)
    environment["WINEDEBUG"] = "-all,trace+process"
    # Git starts an alias without a console if it has none itself.
    alias = f"alias.run=!weir whoami {secure.cluster.nodes[0].url}"
    trace = wine.run("git", "-c", alias, "run", cwd=tmp_path, env=environment).stderr
    programs = re.findall(r'CreateProcessInternalW app L"[^"]*?([\w-]+)\.exe"', trace)
    assert "weir" in programs and "conhost" not in programs


def test_network_share_is_refused(wine, tmp_path):
    environment = wine.make_user_environment(tmp_path)
    share_path = wine.add_network_share(tmp_path)
    with Cluster(tmp_path / "cluster", voters=1) as cluster:
        url = cluster.get_url(cluster.create_repository())
        result = wine.run("weir", "clone", url, f"{share_path}/work", env=environment, check=False)
    assert "is on a network share" in result.stderr
    assert not (tmp_path / "work").exists()


def test_sync_survives_the_death_of_the_voter_in_the_url(wine, tmp_path):
    environment = wine.make_user_environment(tmp_path)
    with Cluster(tmp_path / "cluster") as cluster:
        name = cluster.create_repository()
        origin = Origin(Git(), tmp_path, cluster.get_url(name, 1))
        origin.commit({"file": "1"})
        wine.run("weir", "clone", cluster.get_url(name), tmp_path / "work", env=environment)
        origin.commit({"file": "2"})
        cluster.nodes[0].kill()
        wine.run("weir", "sync", cwd=tmp_path / "work", env=environment)
    assert read_files(tmp_path / "work") == {"file": "2"}


class WindowsHost(Host):
    def __init__(self, wine, origin, name):
        super().__init__(origin, name)
        self.wine = wine
        self.env = {key: wine.to_windows_path(Path(value)) for key, value in self.env.items()}

    def run_weir(self, *arguments):
        return json.loads(self.wine.run("weir", "--json", *arguments, env=self.env).stdout)


def test_hosts_of_both_systems_serve_each_other(wine, tmp_path):
    with Cluster(tmp_path / "cluster", voters=1) as cluster, contextlib.ExitStack() as stack:
        origin = Origin(Git(), tmp_path, cluster.get_url(cluster.create_repository()))
        linux = Host(origin, "linux")
        first, second = (WindowsHost(wine, origin, name) for name in ("first", "second"))
        for host in (linux, first, second):
            stack.callback(host.run_weir, "daemon", "stop")

        origin.commit(make_files(0))
        assert get_node_share(linux.clone()) == 1
        assert get_node_share(first.clone("--agent")) < 1
        linux.run_weir("daemon", "stop")
        assert get_node_share(second.clone("--agent")) < 1
        assert first.get_daemon_status()["peer_sent_bytes"] > 0

        files = make_files(1)
        origin.commit(files)
        assert get_node_share(first.sync()) == 1
        for host in (linux, second):
            assert get_node_share(host.sync()) < 1
            assert {path: (host.workspace.path / path).read_bytes() for path in files} == files
        assert first.run_weir("daemon", "stop")["stopped"]
        assert not first.get_daemon_status()["running"]


@pytest.mark.parametrize(
    "clone_option, sync_option, handles_per_file", [("--agent", "--force", 3), ("-q", "-q", 4)]
)
def test_sync_creates_each_file_once_and_starts_no_process_for_it(
    wine, tmp_path, clone_option, sync_option, handles_per_file
):
    file_count = int(os.environ.get("WEIR_COUNTED_FILES", 1000))
    environment = wine.make_user_environment(tmp_path)
    paths = [f"d{index // 50}/file-{index}" for index in range(file_count)]
    with Cluster(tmp_path / "cluster", voters=1) as cluster:
        origin = Origin(Git(), tmp_path, cluster.get_url(cluster.create_repository()))
        origin.commit({path: f"{path} 1" for path in paths})
        wine.run("weir", "clone", clone_option, origin.url, tmp_path / "work", env=environment)
        origin.commit({path: f"{path} 2" for path in paths})
        # A file whose time is not before the index's second would be read, to find a racy edit.
        index_time = time.time() + 2
        os.utime(tmp_path / "work/.git/index", (index_time, index_time))
        environment["WINEDEBUG"] = "-all,trace+file,trace+process"
        trace = wine.run("weir", "sync", sync_option, cwd=tmp_path / "work", env=environment).stderr
    assert read_files(tmp_path / "work") == {path: f"{path} 2" for path in paths}

    opens = re.findall(r'NtCreateFile .* name=L"(?:file-\d+|\.weir-...-\w+)".* disp=(\d)', trace)
    process_count = len(re.findall(r"CreateProcessInternalW app ", trace))
    print(f"{len(opens)} handles, {opens.count('2')} creations, {process_count} processes")
    assert opens.count("2") == file_count  # FILE_CREATE
    assert len(opens) == handles_per_file * file_count
    assert 0 < process_count < 20
