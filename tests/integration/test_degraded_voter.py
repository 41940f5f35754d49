"""One voter's slow disk delays nobody's writes."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from support import wait_until
from support.programs import list_children, run_weir


@contextlib.contextmanager
def delay_syncs(node, seconds=1.5, file_name="disk-probe"):
    """Delays the server's syncs of one file, by default that of its measurements, or of all."""
    calls = "fsync,fdatasync"
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.pid), f"--trace={calls}"]
    command += ["-P", node.data_dir / file_name] if file_name else []
    command += [f"--inject={calls}:delay_exit={seconds}s"]
    with subprocess.Popen(command) as process:
        try:
            status = Path(f"/proc/{node.pid}/status")
            wait_until(lambda: "TracerPid:\t0" not in status.read_text(), "strace has attached")
            yield
        finally:
            process.terminate()


def push_first_commit(git, url, directory):
    source = git.init(directory / "source")
    source.commit_files({"file": "content"})
    source.run("push", "-q", url, "main")
    return source


def submit_commit(git, source, url):
    tip = source.commit_files({})
    source.run("push", "-q", url, "HEAD:refs/submit/main")
    assert git.list_remote_refs(url) == {"refs/heads/main": tip}


def test_a_voter_with_a_slow_disk_executes_no_write_and_is_not_ready(git, start_cluster, tmp_path):
    cluster = start_cluster()
    slow, *others = cluster.voters
    url = cluster.get_url(cluster.create_repository())
    source = push_first_commit(git, url, tmp_path)

    def count_writes():
        return slow.get_metric("weir_pushes_total") + slow.get_metric("weir_submit_batches_total")

    def submits_elsewhere():
        count = count_writes()
        submit_commit(git, source, url)
        return count_writes() == count

    with delay_syncs(slow):
        wait_until(
            lambda: not slow.is_ready() and "disk syncs" in str(slow.call_admin("GET", "status")),
            "the voter is not ready, and the status names the cause",
        )
        wait_until(submits_elsewhere, "the other voters store and land a submit")
        for node in others:
            node.wait_until_ready()
        others[0].kill()
        slow.wait_until_ready()  # No majority is healthier now.


def test_other_nodes_answer_the_reads_of_a_voter_with_a_slow_disk(git, start_cluster, tmp_path):
    cluster = start_cluster(settings=["log.level=debug"])
    slow, *others = cluster.voters
    url = cluster.get_url(cluster.create_repository())
    source = push_first_commit(git, url, tmp_path)
    run_weir("clone", url, tmp_path / "workspace")
    clone = git.clone(url, tmp_path / "clone")

    def count_other_requests():
        return sum(node.log.read_text().count("/git-upload-pack'") for node in others)

    def fetches_elsewhere():
        count = count_other_requests()
        clone.run("fetch", "-q")
        assert clone.resolve_revision("origin/main") == tip
        return count_other_requests() > count

    def syncs_after_refusal():
        run_weir("-C", tmp_path / "workspace", "sync")
        assert git.open(tmp_path / "workspace").resolve_revision() == tip
        return "Weir-If-Healthy" in slow.log.read_text()

    tip = source.commit_files({"file": "new content"})
    source.run("push", "-q", url, "main")
    with delay_syncs(slow):
        wait_until(fetches_elsewhere, "the voter forwards a fetch of stock Git")
        wait_until(syncs_after_refusal, "the voter refuses a sync, which another then answers")


def test_a_waiting_submit_leaves_a_queue_whose_voter_becomes_degraded(git, start_cluster, tmp_path):
    cluster = start_cluster()
    slow, receiver, _ = cluster.voters
    url = cluster.get_url(cluster.create_repository(), 1)
    source = push_first_commit(git, url, tmp_path)

    # The voter answers its liveness probes throughout, so only its degradation gives this message.
    # An attempt has none if the degradation precedes the call, or follows the call's timeout.
    def leaves_during_call():
        slow.wait_until_ready()
        with delay_syncs(slow, seconds=600, file_name=None):
            submit_commit(git, source, url)
        message = f"did not finish a submit: {slow.url}: the server does not answer"
        return message in receiver.log.read_text()

    wait_until(leaves_during_call, "a submit leaves the queue while it waits there")


def test_a_voter_that_lags_behind_the_log_refuses_submits(git, start_cluster, tmp_path):
    cluster = start_cluster()
    lagging, receiver, other = cluster.voters
    url = cluster.get_url(cluster.create_repository(), 1)
    source = push_first_commit(git, url, tmp_path)
    (etcd_pid,) = list_children(lagging.pid)
    os.kill(etcd_pid, signal.SIGSTOP)
    receiver.wait_until_ready()
    other.wait_until_ready()

    def is_refused():
        submit_commit(git, source, url)
        return f"voter {lagging.name} is degraded, or lags behind" in receiver.log.read_text()

    wait_until(is_refused, "the first voter refuses a submit, which the next one lands")
    os.kill(etcd_pid, signal.SIGCONT)
    wait_until(lagging.is_ready, "the first voter has caught up")
    assert lagging.get_metric("weir_submit_batches_total") == 0


def test_the_retry_hint_grows_during_a_loss_of_the_quorum(start_cluster):
    cluster = start_cluster()
    path = f"/{cluster.create_repository()}.git/info/refs?service=git-upload-pack"
    survivor, *others = cluster.voters
    for node in others:
        node.kill()

    def has_hint():
        response = survivor.send_request("GET", path)
        return response.status == 503 and int(response.headers["Retry-After"]) > 0

    wait_until(has_hint, "a refusal has a retry hint")
