"""A real OpenID Connect provider on loopback, and a cluster that trusts it."""

import contextlib
import json
import ssl
import subprocess
import time
import urllib.parse
import urllib.request
from html.parser import HTMLParser
from pathlib import Path
from typing import Any, Iterator, Optional

from support.cluster import Cluster, Node
from support.http import REQUEST_TIMEOUT_SECONDS, Response, send_request
from support.installers import run_installer
from support.secure_cluster import SecureCluster

CLIENT_ID = "weir"
MAX_FORM_COUNT = 8


class FormParser(HTMLParser):
    """Reads the action and the fields of a page's first form."""

    def __init__(self, page: str) -> None:
        super().__init__()
        self.action: Optional[str] = None
        self.fields: dict[str, str] = {}
        self.feed(page.partition("</form>")[0])

    def handle_starttag(self, tag: str, attrs: list[tuple[str, Optional[str]]]) -> None:
        attributes = dict(attrs)
        if tag == "form":
            self.action = attributes["action"]
        elif tag == "input" and (name := attributes.get("name")):
            self.fields[name] = attributes.get("value") or ""


class IdentityProvider:
    """Controls a running server.mjs."""

    def __init__(self, issuer: str, ca_file: Path) -> None:
        self.issuer = issuer
        self.tls_context = ssl.create_default_context(cafile=ca_file)

    def run_action(self, action: str, **fields: Any) -> Any:
        body = json.dumps({"action": action, **fields}).encode()
        url = f"{self.issuer}/control"
        return send_request("POST", url, body, tls_context=self.tls_context).parse_json()

    def make_claims(self, **claims: Any) -> dict[str, Any]:
        """Returns `claims` with the defaults of a valid ID token. None removes a claim."""
        now = int(time.time())
        defaults = {"iss": self.issuer, "aud": CLIENT_ID, "iat": now, "exp": now + 3600}
        return {name: value for name, value in (defaults | claims).items() if value is not None}

    def sign_token(self, uses_foreign_key: bool = False, **claims: Any) -> str:
        claim_sets = [self.make_claims(**claims)]
        return self.run_action("sign", claim_sets=claim_sets, uses_foreign_key=uses_foreign_key)[0]

    def confirm_device(self, url: str, subject: str) -> None:
        """Submits the provider's forms from `url` on, as the user's browser does."""
        browser = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPCookieProcessor(),
            urllib.request.HTTPSHandler(context=self.tls_context),
        )
        body = None
        for _ in range(MAX_FORM_COUNT):
            with browser.open(url, body, REQUEST_TIMEOUT_SECONDS) as response:
                page = response.read().decode()
            form = FormParser(page)
            if form.action is None:
                assert "Sign-in Success" in page, page
                return
            if "login" in form.fields:
                form.fields.update(login=subject, password="unused")
            url = urllib.parse.urljoin(url, form.action)
            body = urllib.parse.urlencode(form.fields).encode()
        raise AssertionError(f"the provider shows more than {MAX_FORM_COUNT} forms: {page}")


def install_identity_provider() -> Path:
    """Returns the directory of its packages."""
    return run_installer("install-npm-packages", str(Path(__file__).parent), "identity-provider")


@contextlib.contextmanager
def run_identity_provider(
    tls_directory: Path, urls: list[str], address: str = "127.0.0.1"
) -> Iterator[IdentityProvider]:
    """Serves with the node certificate in `tls_directory`. `urls` belong to its client."""
    command = ["node", Path(__file__).with_name("server.mjs"), address, install_identity_provider()]
    command += [tls_directory / "node.pem", tls_directory / "node-key.pem"]
    command += [f"{url}/" for url in urls]
    with subprocess.Popen(
        list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            assert process.stdout is not None
            line = next(line for line in process.stdout if line.startswith("issuer "))
            yield IdentityProvider(line.split()[1], tls_directory / "ca.pem")
        finally:
            process.kill()


def format_sign_in_config(issuer: str, ca_file: Path, token_lifetime: str) -> str:
    """Returns a voter's TOML tables. The workload rule accepts the subjects repo:game:*."""
    return f"""
        [sign_in]
        issuer = "{issuer}"
        client_id = "{CLIENT_ID}"
        token_lifetime = "{token_lifetime}"
        ca = "{ca_file}"
        [[sign_in.workloads]]
        issuer = "{issuer}"
        audience = "weir-ci"
        subject = "repo:game:*"
        identity = "ci"
        """


class SignInCluster(SecureCluster):
    """The provider's group `art` may write `game`, and so may the workload identity `ci`."""

    def __init__(self, cluster: Cluster, provider: IdentityProvider) -> None:
        super().__init__(cluster)
        self.provider = provider
        self.run_admin("group", "create", "artists", "oidc:art", "--write", "game")
        self.run_admin("group", "create", "agents", "ci", "--write", "game")

    def exchange_token(self, provider_token: str, node: Optional[Node] = None) -> Response:
        body = json.dumps({"provider_token": provider_token}).encode()
        return (node or self.cluster.nodes[0]).send_request(
            "POST", "/auth/v1/exchange", body=body, tls_context=self.tls_context
        )


@contextlib.contextmanager
def run_sign_in_cluster(
    directory: Path, token_lifetime: str = "1h", **options: Any
) -> Iterator[SignInCluster]:
    """`options` are those of `Cluster`."""
    with Cluster(directory, has_authentication=True, **options) as cluster:
        assert cluster.tls_directory is not None
        urls = [node.url for node in cluster.nodes]
        with run_identity_provider(cluster.tls_directory, urls) as provider:
            cluster.stop()
            ca_file = cluster.tls_directory / "ca.pem"
            for voter in cluster.voters:
                with voter.config.open("a") as config:
                    config.write(format_sign_in_config(provider.issuer, ca_file, token_lifetime))
            cluster.start()
            yield SignInCluster(cluster, provider)
