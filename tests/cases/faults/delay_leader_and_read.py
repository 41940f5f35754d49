#!/usr/bin/env python3
"""Delays the packets that reach the leading voter from the others, until Weir hands the leadership
over. It then creates a tag on the new leader, sees it in that voter's listing, and then lists the
refs on the former leader. During the push the former leader's link stalls, and its packets then
arrive in a burst, in their order. It repeats this with each new leader.

Usage: delay_leader_and_read.py WORK_DIRECTORY COMMIT SECONDS NEAR_DELAY FAR_DELAY NAMESPACE_PID...
Exit codes: 0 no stale listing, 3 a stale listing; any other, the set-up failed.
"""
import collections
import fcntl
import hashlib
import http.client
import json
import os
import random
import re
import select
import ssl
import struct
import subprocess
import sys
import threading
import time
from multiprocessing import Array, Process

work_directory, commit, duration, near_delay, far_delay = (
    sys.argv[1],
    sys.argv[2],
    *map(float, sys.argv[3:6]),
)
namespace_pids = dict(enumerate(sys.argv[6:], 1))
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
ETCD_PEER_PORT = 7444
LISTING_PATH = "/game.git/info/refs?service=git-upload-pack"
delays = Array("d", 16, lock=False)  # By 4 * source index + destination index.
cutoff_times = Array(
    "d", 16, lock=False
)  # If not 0, a link delivers exactly the packets that were sent before this time.
etcd_message_times = Array("d", 16, lock=False)


def create_tunnel(index):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(
        descriptor, TUNSETIFF, struct.pack("16sH", b"tunnel%d" % index, IFF_TUN_WITHOUT_HEADER)
    )
    subprocess.run(
        ["ip", "link", "set", f"tunnel{index}", "netns", namespace_pids[index]], check=True
    )
    subprocess.run(
        ["nsenter", "-t", namespace_pids[index], "-n", "ip", "link", "set", f"tunnel{index}", "up"],
        check=True,
    )
    return descriptor


def route_packets(descriptors):
    queues = collections.defaultdict(collections.deque)
    while True:
        for descriptor in select.select(list(descriptors.values()), [], [], 0.002)[0]:
            packet = os.read(descriptor, 65536)
            if packet[0] >> 4 == 4 and packet[15] in descriptors and packet[19] in descriptors:
                link = 4 * packet[15] + packet[19]
                queues[link].append((time.monotonic(), packet))
                if ETCD_PEER_PORT in struct.unpack(">HH", packet[20:24]) and len(packet) > 60:
                    etcd_message_times[link] = time.monotonic()
        for link, queue in queues.items():
            while queue and queue[0][0] <= (cutoff_times[link] or time.monotonic() - delays[link]):
                os.write(descriptors[link % 4], queue.popleft()[1])


def send_request(index, path, body=None):
    connections[index].request(
        "POST" if body else "GET",
        path,
        body,
        {
            "Authorization": f"Bearer {os.environ['WEIR_TOKEN']}",
            "Content-Type": "application/x-git-receive-pack-request",
        },
    )
    response = connections[index].getresponse()
    return response.status, response.read().decode("latin-1")


def create_tag(index, name):
    line, pack = f"{'0' * 40} {commit} {name}\0report-status".encode(), b"PACK" + struct.pack(
        ">II", 2, 0
    )
    body = b"%04x%s0000%s%s" % (len(line) + 4, line, pack, hashlib.sha1(pack).digest())
    return f"ok {name}" in send_request(index, "/game.git/git-receive-pack", body)[1]


def find_leader():
    status, text = send_request(1, "/admin/v1/status")
    rows = json.loads(text)["nodes"] if status == 200 else []
    leaders = [int(row["name"][-1]) for row in rows if row.get("is_leader")]
    return leaders[0] if len(leaders) == 1 else None


def release_packets(links, cutoff_time):
    for link in links:
        time.sleep(0.015)
        cutoff_times[link] = cutoff_time
    time.sleep(0.1)
    cutoff_times[:] = [0] * 16


def wait_for_election(leader, successor):
    """Returns the time of the successor's first etcd message to the other follower, which is its
    request for a vote."""
    start, link = time.monotonic(), 4 * successor + 6 - leader - successor
    while etcd_message_times[link] < start - 0.003 and time.monotonic() < start + 0.7:
        time.sleep(0.0005)
    return etcd_message_times[link]


def wait_for_handover(leader, links):
    with open(f"{work_directory}/voter{leader}.log") as log:
        log.seek(0, os.SEEK_END)
        delays[links[0]], delays[links[1]] = near_delay, far_delay
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline:
            if match := re.search(r"handing the leadership over to voter voter(\d)", log.read()):
                return int(match[1])
            time.sleep(0.002)


descriptors = {index: create_tunnel(index) for index in namespace_pids}
Process(target=route_packets, args=(descriptors,), daemon=True).start()
for index, pid in namespace_pids.items():
    routes = "".join(
        f" && ip route add 10.9.0.{peer}/32 dev tunnel{index} src 10.9.0.{index}"
        for peer in namespace_pids
        if peer != index
    )
    subprocess.run(["nsenter", "-t", pid, "-n", "sh", "-c", f"true{routes}"], check=True)
context = ssl.create_default_context(cafile=os.environ["GIT_SSL_CAINFO"])
connections = {
    index: http.client.HTTPSConnection(f"10.9.0.{index}", 7443, context=context, timeout=40)
    for index in namespace_pids
}
end, handover_count = time.monotonic() + duration, 0
while time.monotonic() < end:
    delays[:] = cutoff_times[:] = [0] * 16
    time.sleep(0.7 + random.random() * 0.5)
    leader = find_leader()
    for index in connections:
        send_request(index, "/healthz")
    links = leader and random.sample(
        [4 * index + leader for index in namespace_pids if index != leader], 2
    )
    if not leader or not (successor := wait_for_handover(leader, links)):
        continue
    handover_count += 1
    start, name = wait_for_election(leader, successor), f"refs/tags/t{handover_count}x"
    for link in links:
        cutoff_times[link] = 1
    time.sleep(0.01)
    if not create_tag(successor, name):
        continue
    if name not in send_request(successor, LISTING_PATH)[1]:
        continue
    acknowledged = time.monotonic()
    threading.Thread(target=release_packets, args=(links, start - 0.005)).start()
    status, listing = send_request(leader, LISTING_PATH)
    is_stale = status == 200 and "refs/heads/main" in listing and name not in listing
    print(
        f"handover {handover_count}, voter{leader} to voter{successor}: the push and the first "
        f"listing took {acknowledged - start:.3f} s, "
        f"and the later listing {time.monotonic() - acknowledged:.3f} s, with status {status}"
        + " and WITHOUT the tag" * is_stale,
        flush=True,
    )
    if is_stale:
        sys.exit(3)
print(f"no stale listing in {handover_count} handovers")
sys.exit(0 if handover_count else 2)
