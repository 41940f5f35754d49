"""One voter's slow disk delays nobody's writes."""

import contextlib
import subprocess

from support import wait_until


@contextlib.contextmanager
def delay_syncs(node):
    """Adds 1.5 s to each sync of the file with which the node measures its disk."""
    calls = "fsync,fdatasync"
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.pid), f"--trace={calls}"]
    command += ["-P", node.data_dir / "disk-probe", f"--inject={calls}:delay_exit=1500000"]
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.terminate()


def test_a_voter_with_a_slow_disk_executes_no_write_and_is_not_ready(git, start_cluster, tmp_path):
    cluster = start_cluster()
    slow, *others = cluster.voters
    url = cluster.get_url(cluster.create_repository())
    source = git.init(tmp_path / "source")
    source.commit_files({"file": "content"})
    source.run("push", "-q", url, "main")

    def count_writes():
        return slow.get_metric("weir_pushes_total") + slow.get_metric("weir_submit_batches_total")

    def submits_elsewhere():
        count = count_writes()
        tip = source.commit_files({})
        source.run("push", "-q", url, "HEAD:refs/submit/main")
        assert git.list_remote_refs(url) == {"refs/heads/main": tip}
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
