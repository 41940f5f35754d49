"""Installed programs run the main job on a cluster that `weir-server init` configured."""

import re
import ssl

import pytest
from support import Node, find_program, run_command
from support.deployment import PORTS_PER_NODE
from support.markdown import list_broken_links
from support.programs import get_binary_directory


def install_with_cmake(prefix):
    run_command(["cmake", "--install", get_binary_directory().parent, "--prefix", prefix])
    return prefix


def install_from_packages(root):
    config = get_binary_directory().parent / "CPackConfig.cmake"
    run_command(["cpack", "--config", config, "-B", root / "packages"])
    (client,) = (root / "packages").glob("weir_*.deb")
    (server,) = (root / "packages").glob("weir-server_*.deb")
    client_dependencies = run_command(["dpkg-deb", "--field", client, "Depends"]).stdout
    assert all(name in client_dependencies for name in ("git (>=", "libcurl4", "libfuse3"))
    assert "etcd" not in client_dependencies and "rocksdb" not in client_dependencies
    for package in (client, server):
        run_command(["dpkg-deb", "--extract", package, root])
    return root / "usr"


def check_manual_pages(prefix):
    pages = prefix / "share" / "man"
    assert list(pages.glob("man1/git-remote-weir.1*"))
    for program, page in (("weir", "man1/weir.1"), ("weir-server", "man8/weir-server.8")):
        usage = run_command([find_program(program), "--help"]).stdout
        listed = re.findall(r"^  ([a-z][a-z-]+)  ", usage.partition("Subcommands:")[2], re.M)
        section = (pages / page).read_text().partition(".SH SUBCOMMANDS")[2].partition(".SH")[0]
        documented = re.findall(r"[a-z-]+", " ".join(re.findall(r"\.TP\n(.*)", section)))
        assert listed and set(listed) <= set(documented)


def check_completion(prefix):
    script = 'source "$0"; COMP_WORDS=(weir admin ru); COMP_CWORD=2; _weir; echo "${COMPREPLY[@]}"'
    path = prefix / "share" / "bash-completion" / "completions" / "weir"
    assert run_command(["bash", "-c", script, path]).stdout == "rule\n"


def check_documentation(prefix):
    pages = list((prefix / "share" / "doc" / "weir").glob("**/*.md"))
    assert {"CHANGELOG.md", "operations.md"} <= {page.name for page in pages}
    assert not any("journal" in page.parts for page in pages)
    assert list_broken_links(pages) == []
    assert "Usage:" in run_command([find_program("weir-import-repository")], check=False).stderr


@pytest.mark.parametrize("install", [install_with_cmake, install_from_packages])
def test_installed_programs_run_the_main_job(
    install, git, first_port, tmp_path, monkeypatch, request
):
    prefix = install(tmp_path / "root")
    monkeypatch.setenv("WEIR_BIN_DIR", str(prefix / "bin"))
    check_manual_pages(prefix)
    check_completion(prefix)
    check_documentation(prefix)
    server, weir = find_program("weir-server"), find_program("weir")
    directory = tmp_path / "cluster"
    addresses = {
        name: f"127.0.0.1:{first_port + index * PORTS_PER_NODE}"
        for index, name in enumerate(["a", "b", "c", "edge"])
    }
    *voters, edge = [f"{name}={address}" for name, address in addresses.items()]
    init = [server, "init", "--dir", directory, "--data-directory", "data"]
    run_command([*init, "--voter", *voters])
    run_command([*init, "--edge", edge])

    nodes = []
    for name, address in addresses.items():
        home = directory / name
        entry = {"name": name, "role": "", "url": f"https://{address}", "pid": None}
        nodes.append(Node({**entry, "data_dir": home / "data", "config": home / "node.toml"}, home))
        nodes[-1].start(wait=False)
        request.addfinalizer(nodes[-1].kill)
    for node in nodes:
        node.wait_until_ready()

    token = run_command([server, "token", "--config", nodes[0].config, "ops"]).stdout.strip()
    environment = {"GIT_SSL_CAINFO": str(directory / "ca.pem"), "WEIR_TOKEN": token}
    run_command([weir, "admin", "--url", nodes[1].url, "repo", "create", "game"], env=environment)
    source = git.init(tmp_path / "source")
    push_url = f"https://ops:{token}@{addresses['c']}/game.git"
    source.commit_files({"file": "old"})
    source.run("push", push_url, "main", env=environment)
    workspace = tmp_path / "workspace"
    run_command([weir, "clone", nodes[3].get_repository_url("game"), workspace], env=environment)
    source.commit_files({"file": "new"})
    source.run("push", push_url, "main", env=environment)
    run_command([weir, "sync"], cwd=workspace, env=environment)
    assert (workspace / "file").read_text() == "new"
    # Stock Git finds the installed git-remote-weir, and fetches through it.
    assert git.open(workspace).get_output("config", "remote.origin.vcs") == "weir"
    git.open(workspace).run("config", "--unset", "alias.remote-weir")
    newest = source.commit_files({"file": "newest"})
    source.run("push", push_url, "main", env=environment)
    git.open(workspace).run("pull", "--ff-only", env=environment)
    assert git.open(workspace).resolve_revision() == newest


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--voter", "host"], "NAME=HOST"),
        (["--voter", "a=host", "b=host"], "shares a name or a URL"),
        (["--voter", "a=host:7000", "b=host:7002"], "share a port"),
        (["--voter", "a=host:7002", "b=HOST:7000"], "share a port"),
        (["--voter", "a=127.0.0.1", "b=127.0.0.2"], "share a port"),
        (["--voter", "a=127.0.0.1", "--edge", "b=localhost"], "share a port"),
        (["--voter", "a=host:65535"], "also needs the 2 ports after"),
        (["--voter", "../a=host"], "letters"),
        (["--edge", "a=host"], "needs --voter"),
    ],
)
def test_init_refuses_bad_nodes_and_writes_nothing(arguments, message, tmp_path):
    command = [find_program("weir-server"), "init", "--dir", tmp_path / "cluster", *arguments]
    assert message in run_command(command, check=False).stderr
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == []


def test_init_gives_existing_nodes_a_later_alias(tmp_path):
    command = [find_program("weir-server"), "init", "--dir", tmp_path]
    run_command([*command, "--voter", "a=a.example.com", "--edge", "e=e.example.com"])
    assert "new certificate" in run_command([*command, "--alias", "git.example.com"]).stdout
    for name in ("a", "e"):
        text = run_command(["openssl", "x509", "-text", "-in", tmp_path / name / "node.pem"]).stdout
        assert "DNS:git.example.com" in text and f"DNS:{name}.example.com" in text
    assert "new certificate" not in run_command([*command, "--alias", "git.example.com"]).stdout


def test_init_gives_later_nodes_the_aliases_of_earlier_runs(tmp_path):
    command = [find_program("weir-server"), "init", "--dir", tmp_path]
    run_command([*command, "--voter", "a=a.example.com", "--alias", "git.example.com"])
    run_command([*command, "--edge", "b=b.example.com"])
    certificate = ssl.PEM_cert_to_DER_cert((tmp_path / "b" / "node.pem").read_text())
    assert b"git.example.com" in certificate


@pytest.mark.parametrize(
    "node", [["--voter", "b=host"], ["--edge", "b=host:7444"], ["--edge", "b=host:7445"]]
)
def test_init_refuses_a_later_node_on_a_port_of_an_earlier_one(tmp_path, node):
    command = [find_program("weir-server"), "init", "--dir", tmp_path]
    run_command([*command, "--voter", "a=host"])
    assert "share a port with node 'a'" in run_command([*command, *node], check=False).stderr
    assert not (tmp_path / "b").exists()
