"""The emulated network of the tests of sites."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.network.links import Links


def test_routes_of_a_site_share_its_uplink_and_its_queue_drops_the_excess():
    links = Links()
    links.set_rate(0, 1000, max_wait_seconds=1.5)
    links.change_route(0, 2, {"delay_seconds": 10})

    arrivals = [links.schedule_packet(0, target, 1000, now=0) for target in (1, 2, 1)]

    assert arrivals == [1, 12, None]
    assert links.schedule_packet(1, 0, 500, now=0) == 0.5, "each direction has its own queue"
    assert links.schedule_packet(1, 2, 500, now=0) == 0
    assert links.get_byte_counts() == {(0, 1): 1000, (0, 2): 1000, (1, 0): 500, (1, 2): 500}


def test_a_route_loses_its_fraction_of_the_packets():
    links = Links()
    links.change_route(0, 1, {"loss_fraction": 0.25})
    links.change_route(0, 1, {"delay_seconds": 1})

    arrivals = [links.schedule_packet(0, 1, 1, now=0) for _ in range(1000)]

    assert 200 < arrivals.count(None) < 300


def test_tcp_has_the_latency_and_the_rate_of_its_link(start_network):
    network = start_network(["main", "office", "other"])
    network.set_round_trip("office", 0.1)
    network.set_rate("office", 16)
    size_bytes = 1_000_000
    with network.sites["main"].enter():
        listener = socket.create_server((network.sites["main"].address, 0))

    def send_content():
        with listener.accept()[0] as connection:
            connection.sendall(bytes(size_bytes))

    with listener, ThreadPoolExecutor() as pool, network.sites["office"].enter():
        start_time = time.monotonic()
        with socket.create_connection(listener.getsockname(), timeout=60) as client:
            assert time.monotonic() - start_time >= 0.1
            pool.submit(send_content)
            assert len(client.makefile("rb").read()) == size_bytes
        assert time.monotonic() - start_time >= 0.6

        assert size_bytes < network.count_bytes("main", "office") < 2 * size_bytes
        assert network.count_bytes(target="other") == 0
        network.set_loss("office", 1)
        with pytest.raises(TimeoutError):
            socket.create_connection(listener.getsockname(), timeout=0.5)
