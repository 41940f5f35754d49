"""Measures small pushes by stock Git with and without a stream of first sign-ins at their voter.

Periods with and without sign-ins alternate, so that both see the same machine. The provider signs
the ID tokens beforehand, each with 200 groups. Every sign-in opens a new TLS connection.
"""

import argparse
import json
import multiprocessing
import os
import ssl
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from harness.context import Context, parse_count
from harness.results import compute_percentile
from support.git import Git
from support.http import send_request
from support.identity_provider import SignInCluster, run_sign_in_cluster

PERIOD_SECONDS = 2.0
THREAD_COUNT = 64
SIGNING_BATCH_SIZE = 500
GROUPS = ["art", *(f"directory-group-{index}" for index in range(199))]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--accounts", type=parse_count, default=9000)
    parser.add_argument("--rate", type=parse_count, default=150, help="sign-ins a second")
    parser.add_argument("--server-cores", type=int, default=0, help="cores that only servers use")


def sign_tokens(studio: SignInCluster, count: int) -> list[str]:
    claim_sets = [
        studio.provider.make_claims(sub=str(index), email=f"{index}@example.com", groups=GROUPS)
        for index in range(count)
    ]
    tokens = []
    for index in range(0, count, SIGNING_BATCH_SIZE):
        batch = claim_sets[index:][:SIGNING_BATCH_SIZE]
        tokens += studio.provider.run_action("sign", claim_sets=batch)
    return tokens


def send_sign_ins(url: str, ca_file: str, schedule: list[tuple[float, str]]) -> list[float]:
    """Exchanges each token at its monotonic time, and returns the seconds since those times."""
    tls_context = ssl.create_default_context(cafile=ca_file)

    def sign_in(due_time: float, token: str) -> float:
        time.sleep(max(0.0, due_time - time.monotonic()))
        body = json.dumps({"provider_token": token}).encode()
        response = send_request("POST", f"{url}/auth/v1/exchange", body, tls_context=tls_context)
        assert response.status == 200 and response.parse_json()["groups"] == ["artists"], response
        return time.monotonic() - due_time

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        return list(pool.map(lambda entry: sign_in(*entry), schedule))


def measure_run(context: Context, studio: SignInCluster) -> None:
    voter = studio.cluster.voters[0]
    pusher_token, *tokens = sign_tokens(studio, context.options.accounts + 1)
    url = studio.get_url("game", studio.exchange_token(pusher_token).parse_json()["token"])
    source = Git().init(studio.cluster.directory / "source")
    start_time = time.monotonic() + PERIOD_SECONDS
    offsets = [index / context.options.rate for index in range(len(tokens))]
    due_times = [start_time + o + o // PERIOD_SECONDS * PERIOD_SECONDS for o in offsets]
    push_seconds: tuple[list[float], list[float]] = ([], [])
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        load = pool.submit(send_sign_ins, voter.url, studio.ca_file, list(zip(due_times, tokens)))
        time.sleep(max(0.0, start_time - time.monotonic()))
        while not load.done():
            source.commit_files({"file": str(time.monotonic())})
            push_time = time.monotonic()
            source.run("push", "-q", url, "HEAD:main", env={"GIT_SSL_CAINFO": studio.ca_file})
            period_index = int((push_time - start_time) // PERIOD_SECONDS)
            push_seconds[period_index % 2].append(time.monotonic() - push_time)
    assert len(voter.call_admin("GET", "users")["users"]) == len(tokens) + 1
    cases = ("push beside sign-ins", "push alone", "sign-in")
    for case, seconds in zip(cases, (*push_seconds, load.result())):
        metrics = {f"p{rank}_seconds": compute_percentile(seconds, rank) for rank in (50, 99)}
        context.results.add_sample(case, "weir", {**metrics, "count": len(seconds)})


def run_benchmark(context: Context) -> None:
    cores, server_core_count = sorted(os.sched_getaffinity(0)), context.options.server_cores
    for _ in range(context.options.runs):
        os.sched_setaffinity(0, cores[:server_core_count] or cores)
        with context.make_server_directory() as path, run_sign_in_cluster(path) as studio:
            os.sched_setaffinity(0, cores[server_core_count:])
            measure_run(context, studio)
