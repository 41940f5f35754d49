"""Clients whose tokens come from the identity provider."""

import collections
import http.client
import json
import re
import subprocess
from typing import Any, Callable

from fault.checker.tokens import MAX_REVOCATION_SECONDS
from fault.record import SIGN_IN_ACTION, Event, Kind, Outcome
from fault.workload.connection import RequestError
from fault.workload.context import MAIN_REF, Context
from fault.workload.host import ClientHost
from fault.workload.light_client import LightClient
from fault.workload.virtual_client import VirtualClient
from fault.workload.weir_client import WeirClient
from support.http import send_request
from support.identity_provider import IdentityProvider

TOKEN_LIFETIME_SECONDS = 60
PROVIDER_GROUP = "art"

_HOLDER_COUNT = 4
_LEAVER_INTERVAL_SECONDS = 3.0
_TIMEOUT_SECONDS = 2.0
_EXCHANGE_TIMEOUT_SECONDS = 10.0


def make_account_claims(name: str) -> dict[str, Any]:
    return {"email": f"{name}@example.com", "email_verified": True, "groups": [PROVIDER_GROUP]}


class LoginClient(WeirClient):
    """Runs `weir login` for all clients of a host."""

    def __init__(self, context: Context, host: ClientHost, provider: IdentityProvider) -> None:
        super().__init__(context, f"{host.name}-login")
        host.is_signed_in = True
        self.join_host(host)
        self.directory.mkdir()
        self._provider = provider
        self._command_prefix = host.command_prefix

    def log_in_user(self) -> None:
        """Uses the device flow. The provider replaces the refresh token at each renewal."""
        claims = make_account_claims(self.name)
        self._provider.run_action("set_account", subject=self.name, claims=claims)
        command = [*self._command_prefix, self.weir_program, "login", self.choose_node()]
        with subprocess.Popen(
            command, env=self._environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        ) as process:
            assert process.stderr is not None
            prompt = process.stderr.readline().decode()
            assert (url := re.search(r"Open (\S+) in a browser", prompt)), prompt
            self._provider.confirm_device(url[1], self.name)
            errors = process.stderr.read()
        assert process.returncode == 0, errors

    def log_in_job(self) -> None:
        self.write_workload_token()
        options = ["--workload-token-file", str(self.directory / "token")]
        self.run_weir("login", self.choose_node(), *options)

    def write_workload_token(self) -> None:
        staged_file = self.directory / "token.new"
        subject = f"repo:game:{self.name}"
        staged_file.write_text(self._provider.sign_token(aud="weir-ci", sub=subject))
        staged_file.replace(self.directory / "token")


class SignedInUserClient(WeirClient):
    """Is never killed: that could lose the refresh token that the provider has just replaced."""

    def kill_weir(self, *arguments: str) -> bool:
        return False


class SignedInVirtualClient(VirtualClient):
    """Likewise. Its daemon renews the token too."""

    def kill_daemon(self) -> None:
        pass


class LeaverClient(WeirClient):
    """Signs accounts in, and goes on using their tokens after `user disable` or their expiry."""

    tool = "admin"
    interval_factor = 0.15

    def __init__(
        self, context: Context, name: str, provider: IdentityProvider, is_disabling: bool
    ) -> None:
        super().__init__(context, name)
        self._provider = provider
        self._is_disabling = is_disabling
        self._holders: collections.deque[LightClient] = collections.deque(
            maxlen=_HOLDER_COUNT if is_disabling else 1
        )
        self._account_count = 0
        self._replacement_time = 0.0

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.use_token: 1}

    def use_token(self) -> None:
        if self.context.recorder.get_time() > self._replacement_time:
            self._replace_account()
        if not self._holders:
            return
        holder, commit_id = self.random.choice(self._holders), self.context.first_commit_id
        node = self.random.choice(self.context.options.node_urls)
        operations: dict[Callable[[], object], float] = {
            lambda: holder.fetch_objects(commit_id, commit_id, node=node): 6,
            lambda: holder.read_refs([MAIN_REF], node): 2,
            holder.create_branch: 1,
            lambda: self._sign_in_again(holder): 1 if self._is_disabling else 0,
        }
        self.random.choices(list(operations), list(operations.values()))[0]()

    def _replace_account(self) -> None:
        if self._holders and self._is_disabling:
            name = self._holders[-1].name
            with self.record(Kind.REVOKE, action="disable", identity=name) as event:
                event.node, identity = self.choose_node(), make_account_claims(name)["email"]
                self.run_weir("admin", "--url", event.node, "user", "disable", identity)
        self._account_count += 1
        name = f"{self.name}-{self._account_count}"
        with self.record(Kind.GRANT, action=SIGN_IN_ACTION, identity=name) as grant:
            self._holders.append(LightClient(self.context, name, self._exchange_token(name, grant)))
            self._holders[-1].timeout_seconds = _TIMEOUT_SECONDS
        self._replacement_time = grant.end + _LEAVER_INTERVAL_SECONDS
        if grant.outcome != Outcome.OK:
            return
        # The cluster's time may differ from the clients' by as much as a revocation may take.
        start = grant.start + TOKEN_LIFETIME_SECONDS - MAX_REVOCATION_SECONDS
        end = grant.end + TOKEN_LIFETIME_SECONDS
        self.context.recorder.append(Event(Kind.REVOKE, start, end, action="expiry", identity=name))
        if not self._is_disabling:
            self._replacement_time = end + 3 * MAX_REVOCATION_SECONDS

    def _sign_in_again(self, holder: LightClient) -> None:
        """A disabled account gets no token, so this counts as a use of its access."""
        with holder.record(Kind.FETCH, action=SIGN_IN_ACTION) as event:
            self._exchange_token(holder.name, event)

    def _exchange_token(self, name: str, event: Event) -> str:
        event.node = self.choose_node()
        body = {"provider_token": self._provider.sign_token(sub=name, **make_account_claims(name))}
        try:
            response = send_request(
                "POST",
                f"{event.node}/auth/v1/exchange",
                json.dumps(body).encode(),
                timeout_seconds=_EXCHANGE_TIMEOUT_SECONDS,
                tls_context=self.context.tls_context,
            )
        except (OSError, http.client.HTTPException) as error:
            raise RequestError(Outcome.FAILED, repr(error)) from error
        if response.status != http.client.OK:
            is_denied = response.status in (http.client.UNAUTHORIZED, http.client.FORBIDDEN)
            outcome = Outcome.DENIED if is_denied else Outcome.SERVER_ERROR
            raise RequestError(outcome, f"{response.status} {response.text}")
        return str(response.parse_json()["token"])
