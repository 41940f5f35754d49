#!/usr/bin/env python3
"""The benchmarks' peer: stock Git behind nginx and fcgiwrap on loopback, with a response cache.

`prepare` makes a fully packed copy of a repository, with bitmaps and a commit-graph. `serve` runs
in the foreground on a disposable copy of that, and writes a cluster.json for weir-bench.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterator, Mapping

PEER_FILES = Path(__file__).resolve().parent / "peer"
REPOSITORY_NAME = "bench"
CGI_WORKERS_PER_CORE = 8
CGI_BACKLOG = 4096
MULTI_PACK_REUSE_VERSION = (2, 44)
PACK_CACHE_LIMIT_BYTES = 4 << 30
POLL_INTERVAL_SECONDS = 0.2


def read_git_version(git: str) -> str:
    return subprocess.check_output([git, "--version"], text=True).strip()


def link_repository(source: Path, destination: Path) -> None:
    """Copies a bare repository. Objects are hard links where the file system allows it."""

    def link_or_copy(source_file: str, destination_file: str) -> None:
        if source / "objects" in Path(source_file).parents:
            with contextlib.suppress(OSError):
                return os.link(source_file, destination_file)
        shutil.copy(source_file, destination_file)

    shutil.copytree(source, destination, copy_function=link_or_copy)


def pack_repository(git: str, repository: Path) -> None:
    command = [git, "--git-dir", str(repository), "-c", "core.bigFileThreshold=16m"]
    subprocess.check_call([*command, "pack-refs", "--all"])
    subprocess.check_call([*command, "commit-graph", "write", "--reachable"])
    subprocess.check_call([*command, "repack", "-adq", "--write-midx", "--write-bitmap-index"])


def prepare_repository(git: str, source: Path, destination: Path) -> None:
    partial = destination.with_name(destination.name + ".partial")
    shutil.rmtree(partial, ignore_errors=True)
    link_repository(source, partial)
    pack_repository(git, partial)
    partial.rename(destination)


def write_template(name: str, directory: Path, values: Mapping[str, object]) -> Path:
    text = (PEER_FILES / f"{name}.in").read_text()
    for key, value in values.items():
        text = text.replace(f"@{key}@", str(value))
    (directory / name).write_text(text)
    return directory / name


@contextlib.contextmanager
def run_process_group(command: list[str], **options: Any) -> Iterator[subprocess.Popen]:
    """Starts `command` in a new process group, and kills that group on exit."""
    process = subprocess.Popen(command, process_group=0, **options)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def find_system_program(name: str) -> str:
    program = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    if program is None:
        sys.exit(f"{name} is not installed; run scripts/install-dependencies test")
    return program


@contextlib.contextmanager
def run_fcgiwrap(git: str, directory: Path) -> Iterator[subprocess.Popen]:
    exec_path = subprocess.check_output([git, "--exec-path"], text=True).strip()
    version = tuple(map(int, re.findall(r"\d+", read_git_version(git))))
    settings = {
        "PACK_HOOK": PEER_FILES / "cache-pack-objects",
        "PACK_REUSE": "multi" if version >= MULTI_PACK_REUSE_VERSION else "true",
    }
    environment = {
        "PATH": f"{exec_path}:{os.defpath}",
        "GIT_CONFIG_GLOBAL": write_template("gitconfig", directory, settings),
        "GIT_CONFIG_NOSYSTEM": "1",
        "GIT_HTTP_EXPORT_ALL": "1",
        "GIT_PROJECT_ROOT": directory,
        "PEER_CPU_LOG": directory / "cpu.log",
        "PEER_HTTP_BACKEND": f"{exec_path}/git-http-backend",
        "PEER_PACK_CACHE": directory / "pack-cache",
    }
    worker_count = CGI_WORKERS_PER_CORE * len(os.sched_getaffinity(0))
    command = [find_system_program("fcgiwrap"), "-f", "-c", str(worker_count)]
    # fcgiwrap's own listener has a short backlog. The path is relative because it has a size limit.
    with socket.socket(socket.AF_UNIX) as listener, contextlib.chdir(directory):
        listener.bind("fcgiwrap.socket")
        listener.listen(CGI_BACKLOG)
        with run_process_group(command, stdin=listener, env=environment) as process:
            yield process


def create_certificate(directory: Path) -> str:
    """Creates a self-signed certificate and returns the nginx directives that use it."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    command = "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -days 7"
    command += " -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1"
    arguments = [*command.split(), "-out", str(certificate), "-keyout", str(key)]
    subprocess.run(arguments, check=True, capture_output=True)
    return f"ssl_certificate {certificate}; ssl_certificate_key {key}; ssl_protocols TLSv1.3;"


@contextlib.contextmanager
def run_nginx(directory: Path, port: int, use_tls: bool) -> Iterator[subprocess.Popen]:
    values = {
        "CERTIFICATE": create_certificate(directory) if use_tls else "",
        "CGI_PROGRAM": PEER_FILES / "run-http-backend",
        "DIRECTORY": directory,
        "PORT": port,
        "SSL": "ssl" if use_tls else "",
        "USER": "user root;" if os.geteuid() == 0 else "",
    }
    config = write_template("nginx.conf", directory, values)
    command = [find_system_program("nginx"), "-e", "stderr", "-c", str(config)]
    with run_process_group(command, cwd=directory) as process:
        # nginx writes its pid file once it is listening.
        while not (directory / "nginx.pid").exists():
            if process.poll() is not None:
                sys.exit(f"nginx exited with status {process.returncode}")
            time.sleep(POLL_INTERVAL_SECONDS)
        yield process


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def evict_oldest_packs(cache_directory: Path) -> None:
    packs = [(path.stat(), path) for path in cache_directory.glob("*.pack")]
    kept_bytes = 0
    for status, path in sorted(packs, key=lambda pack: -pack[0].st_mtime):
        kept_bytes += status.st_size
        if kept_bytes > PACK_CACHE_LIMIT_BYTES:
            path.unlink()


def serve_repository(git: str, source: Path, directory: Path, use_tls: bool) -> None:
    (directory / "pack-cache").mkdir(parents=True)
    (directory / "cpu.log").touch()
    link_repository(source, directory / f"{REPOSITORY_NAME}.git")
    port = find_free_port()
    with run_fcgiwrap(git, directory) as fcgiwrap, run_nginx(directory, port, use_tls) as nginx:
        url = f"{'https' if use_tls else 'http'}://127.0.0.1:{port}"
        manifest = {
            "nodes": [{"name": "nginx", "url": url, "pid": nginx.pid}],
            "ca_file": str(directory / "certificate.pem") if use_tls else "",
            "git_peer": {
                "version": read_git_version(git),
                "fcgiwrap_pid": fcgiwrap.pid,
                "access_log": str(directory / "access.log"),
                "cpu_log": str(directory / "cpu.log"),
            },
        }
        (directory / "cluster.partial").write_text(json.dumps(manifest, indent=2))
        (directory / "cluster.partial").rename(directory / "cluster.json")
        print(f"Serving {url}/{REPOSITORY_NAME}.git", file=sys.stderr)
        while nginx.poll() is None:
            evict_oldest_packs(directory / "pack-cache")
            time.sleep(POLL_INTERVAL_SECONDS)
        sys.exit(f"nginx exited with status {nginx.returncode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["prepare", "serve"])
    parser.add_argument("source", type=Path, help="a bare repository, which is not changed")
    parser.add_argument("directory", type=Path, help="the directory to create")
    parser.add_argument("--git", required=True, help="see scripts/install-newest-git")
    parser.add_argument("--tls", action="store_true", help="serve HTTPS")
    arguments = parser.parse_args()
    source, directory = arguments.source.resolve(), arguments.directory.resolve()
    if not (source / "objects").is_dir():
        parser.error(f"source {source} is not a bare repository")
    if directory.exists():
        parser.error(f"directory {directory} already exists")
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    if arguments.command == "prepare":
        prepare_repository(arguments.git, source, directory)
    else:
        serve_repository(arguments.git, source, directory, arguments.tls)


if __name__ == "__main__":
    main()
