"""The remote helper repeats a forwarded fetch that fails after its response has begun."""

import pytest
from support.metering_proxy import ScriptedProxy


@pytest.mark.parametrize(
    "message",
    [
        b"the node is overloaded [overloaded]",
        b"no quorum [unavailable]",
        b"no intact copy [corruption]",
    ],
)
def test_a_shallow_fetch_is_repeated_after_an_error_on_the_side_band(cluster, origin, message):
    origin.commit({"file": "1"})
    origin.commit({"file": "2"})
    workspace = origin.clone("--depth", "1")
    commit = origin.commit({"file": "3"})
    errors = [b"\x03upload-pack: %s\n" % message]

    def answer(request, forward):
        status, body = forward()
        start, separator, _ = body.partition(b"000dpackfile\n")
        if not (request.path.endswith("/git-upload-pack") and separator and errors):
            return status, body
        error = errors.pop()
        return status, start + separator + b"%04x" % (len(error) + 4) + error

    with ScriptedProxy(cluster, answer) as proxy:
        workspace.run("-c", f"http.proxy={proxy.url}", "fetch", "-q")
    assert not errors
    assert workspace.resolve_revision("origin/main") == commit
