"""Fixtures for the tests that drive real processes."""

import contextlib
import os
import shutil
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from support import Cluster, Git, run_weir  # noqa: E402
from support.installers import install_or_skip  # noqa: E402
from support.mounts import Daemon, list_mount_points  # noqa: E402
from support.network.site_cluster import SiteCluster  # noqa: E402
from support.network.sites import EmulatedNetwork, find_network_problem  # noqa: E402
from support.object_store import StoreProxy, run_minio, run_object_store  # noqa: E402
from support.ports import reserve_ports  # noqa: E402
from support.programs import run_command  # noqa: E402
from support.tiered_project import TieredProject  # noqa: E402
from support.users import HERO, User  # noqa: E402
from support.workspaces import Origin, make_submodule  # noqa: E402


@pytest.fixture(scope="session")
def git():
    return Git()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three voters that all tests share. Use `start_cluster` to inject faults or set options."""
    directory = tmp_path_factory.mktemp("cluster")
    with Cluster(directory) as running:
        yield running
    remove_data_directories(running)


@pytest.fixture
def repository(cluster):
    """The name of a new, empty SHA-1 repository in the shared cluster."""
    return cluster.create_repository()


@pytest.fixture
def origin(git, cluster, repository, tmp_path):
    """Commits to `repository`, and clones it with `weir`."""
    return Origin(git, tmp_path, cluster.get_url(repository))


@pytest.fixture
def make_user(git, cluster, repository, tmp_path):
    """Pushes three files to `repository`, and returns a function that clones it for an identity."""
    seed = git.init(tmp_path / "seed")
    seed.commit_files({HERO: "v1", "art/tree.psd": "v1", "src/main.c": "v1"})
    seed.run("push", "-q", cluster.get_url(repository), "HEAD:refs/heads/main")

    def make(name, node_index, directory=None):
        url = cluster.get_url(repository, node_index)
        return User(git, url, tmp_path / (directory or name), f"{name}:unused")

    return make


@pytest.fixture
def alice(make_user):
    return make_user("alice", 0)


@pytest.fixture
def bob(make_user):
    return make_user("bob", 1)


@pytest.fixture
def run_admin(cluster, repository):
    """Runs `weir admin NOUN VERB REPOSITORY ARGUMENT...` on `repository`."""

    def run(noun, verb, *arguments, **options):
        url = cluster.nodes[2].url
        return run_weir("admin", "--url", url, noun, verb, repository, *arguments, **options)

    return run


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that starts a private cluster. It takes the keyword arguments of `Cluster`."""
    with contextlib.ExitStack() as stack:

        def start(**options):
            private = Cluster(tmp_path_factory.mktemp("cluster"), **options)
            stack.callback(remove_data_directories, private)
            return stack.enter_context(private)

        yield start


@pytest.fixture
def first_port():
    """The first of a block of ports, for nodes that `dev-cluster` does not start."""
    with reserve_ports() as port:
        yield port


@pytest.fixture
def start_network():
    """A function that starts an `EmulatedNetwork`, and takes its arguments."""
    if problem := find_network_problem():
        pytest.skip(problem)
    with contextlib.ExitStack() as stack:
        yield lambda *names, **options: stack.enter_context(EmulatedNetwork(*names, **options))


@pytest.fixture
def start_site_cluster(start_network, tmp_path_factory):
    """A function that starts a `SiteCluster` on a network of its own, with the nodes' sites."""
    with contextlib.ExitStack() as stack:

        def start(site_names, **options):
            network = start_network(list(dict.fromkeys(site_names.values())))
            private = SiteCluster(tmp_path_factory.mktemp("sites"), network, site_names, **options)
            stack.callback(lambda: [shutil.rmtree(n.data_dir) for n in private.nodes.values()])
            return stack.enter_context(private)

        yield start


@pytest.fixture(scope="module")
def seaweedfs(tmp_path_factory):
    install_or_skip("install-object-store")
    directory = tmp_path_factory.mktemp("seaweedfs")
    with run_object_store(directory) as running:
        yield running
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    program = install_or_skip("install-object-store", "minio")
    directory = tmp_path_factory.mktemp("minio")
    with reserve_ports() as port, run_minio(program, directory, port) as running:
        yield running
    shutil.rmtree(directory)


@pytest.fixture
def store(minio):
    """The object store behind `start_project`. A module may override it."""
    return minio


@pytest.fixture
def start_project(git, store, start_cluster, tmp_path):
    """A function that starts a private cluster whose voters reach `store` through a proxy."""
    with StoreProxy(store) as proxy:

        def start(cache_size="2MiB", settings=(), **options):
            tier = [f"{key}={value}" for key, value in proxy.make_settings(cache_size).items()]
            cluster = start_cluster(settings=[*tier, *settings], **options)
            return TieredProject(git, cluster, proxy, tmp_path)

        yield start


@pytest.fixture(scope="session", autouse=True)
def private_daemon_directory(tmp_path_factory):
    """Keeps any daemon that a test starts apart from the user's, and stops it at the end."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))
    yield
    if any(Path(os.environ["XDG_STATE_HOME"]).iterdir()):
        Daemon().stop()


@pytest.fixture
def daemon(tmp_path_factory, tmp_path, monkeypatch):
    """A daemon for one test that mounts below `tmp_path`. It starts on demand."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("this user cannot open /dev/fuse")
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
    yield Daemon()
    Daemon().stop()
    for path in list_mount_points(tmp_path):
        run_command(["fusermount3", "-uz", path])


def remove_data_directories(stopped_cluster):
    """Frees the space that etcd preallocates. Logs and configs stay."""
    for node in stopped_cluster.nodes:
        shutil.rmtree(node.data_dir, ignore_errors=True)


@pytest.fixture
def library(git, cluster, origin, tmp_path):
    """A second repository, which `origin` has as the submodule `lib`."""
    (tmp_path / "library").mkdir()
    library = Origin(git, tmp_path / "library", cluster.get_url(cluster.create_repository()))
    modules = f'[submodule "lib"]\npath = lib\nurl = {library.url}\n'
    origin.commit({".gitmodules": modules, "lib": make_submodule(library.commit({"file": "1"}))})
    return library
