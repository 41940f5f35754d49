"""Runs a command, and pauses the voter that serves it as soon as etcd has its large log entry.

Usage: pause_on_proposal.py CLUSTER_JSON MIN_BYTES COMMAND...
Prints the process id of the paused weir-server, and exits with the command's exit code.
"""
import glob
import json
import os
import signal
import subprocess
import sys

server_pids = [
    node["pid"] for node in json.load(open(sys.argv[1]))["nodes"] if node["role"] == "voter"
]
min_bytes = int(sys.argv[2])


def list_child_pids(pid):
    return [
        int(word)
        for path in glob.glob(f"/proc/{pid}/task/*/children")
        for word in open(path).read().split()
    ]


def read_written_bytes(pid):
    return int(open(f"/proc/{pid}/io").read().split("wchar:")[1].split()[0])


def read_cpu_ticks(pid):
    return sum(map(int, open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[11:13]))


initial_bytes = {
    pid: read_written_bytes(pid)
    for server_pid in server_pids
    for pid in list_child_pids(server_pid)
}
initial_ticks = {pid: read_cpu_ticks(pid) for pid in server_pids}
command = subprocess.Popen(sys.argv[3:], stdout=sys.stderr)
while command.poll() is None:
    if any(read_written_bytes(pid) - count >= min_bytes for pid, count in initial_bytes.items()):
        busiest_pid = max(server_pids, key=lambda pid: read_cpu_ticks(pid) - initial_ticks[pid])
        os.kill(busiest_pid, signal.SIGSTOP)
        print(busiest_pid)
        break
sys.exit(command.wait())
