"""A site of client hosts that serve each other and sign in, and the faults of both features."""

from fault.injector.injector import Fault, FaultInjector
from fault.injector.network import Host, create_distant_bridge
from fault.studio.farm_clients import GAME_REF, AgentClient, GamePushingClient
from fault.studio.sign_in_clients import (
    PROVIDER_GROUP,
    LeaverClient,
    LoginClient,
    SignedInUserClient,
    SignedInVirtualClient,
)
from fault.workload.git_client import GitClient
from fault.workload.host import ClientHost
from fault.workload.process_client import ProcessClient, get_branch_name
from fault.workload.runner import Workload
from support.identity_provider import IdentityProvider

_NETWORK = "10.0.0.128/26"
_FIRST_HOST_NUMBER = 129
_DELAY_SECONDS = 0.01  # So the nearest node is over 15 ms away, and the hosts share downloads.
_FOLLOW = ["--follow", get_branch_name(GAME_REF)]
# For each host of agents, the clone options of its workspaces.
_AGENT_HOSTS: list[list[list[str]]] = [
    [["--agent"], ["--agent"]],
    [["--agent"], []],
    [["--agent"], ["--agent", *_FOLLOW]],
    [["--agent", "--keep-blobs"], _FOLLOW],
    [["--agent"]],
]
_USER_HOST_COUNT = 2
_USER_TYPES: list[type[ProcessClient]] = [SignedInUserClient, SignedInVirtualClient, GitClient]


class Farm:
    """Needs format level 6, and voters that trust `provider`."""

    def __init__(
        self, injector: FaultInjector, workload: Workload, provider: IdentityProvider
    ) -> None:
        self._workload = workload
        self._provider = provider
        self._link = create_distant_bridge("farm", _DELAY_SECONDS)
        self._hosts: list[Host] = []
        self._job_logins: list[LoginClient] = []
        cluster, context = injector.cluster, workload.context
        repository = context.options.repository
        cluster.run_admin("site", "add", "farm", "--network", _NETWORK, "--peers")
        cluster.run_admin("group", "create", "agents", "ci", "--read", repository)
        member = f"oidc:{PROVIDER_GROUP}"
        cluster.run_admin("group", "create", "users", member, "--write", repository)
        # The other clients do not learn the values of its branch, whose history is large.
        game_context = context.copy_for_repository(repository)
        game_context.stop_event, game_context.pushed_refs = context.stop_event, context.pushed_refs
        pusher = GamePushingClient(game_context, "game-pusher")
        cluster.wait_until(pusher.push_edits, f"the first push to {GAME_REF}")
        workload.start_client(pusher)
        for workspaces in _AGENT_HOSTS:
            self._start_agents(pusher, workspaces)
        for _ in range(_USER_HOST_COUNT):
            self._start_user()
        workload.start_client(LeaverClient(context, "leaver", provider, is_disabling=True))
        workload.start_client(LeaverClient(context, "expiring", provider, is_disabling=False))

    def list_faults(self) -> dict[str, Fault]:
        return {
            "host-partition": self._partition_hosts,
            "slow-host": self._throttle_host,
            "cut-off-farm": self._cut_off_farm,
            "provider-outage": self._stop_provider,
            "provider-key-rotation": self._rotate_key,
        }

    def _add_host(self) -> ClientHost:
        number = _FIRST_HOST_NUMBER + len(self._hosts)
        host = ClientHost(self._workload.context.options.scratch_directory, number, settings="")
        self._hosts.append(Host(host.name, number, bridge="farm"))
        host.command_prefix = ["nsenter", f"--net={self._hosts[-1].namespace_file}"]
        return host

    def _start_agents(self, pusher: GamePushingClient, workspaces: list[list[str]]) -> None:
        host = self._add_host()
        self._job_logins.append(LoginClient(pusher.context, host, self._provider))
        self._job_logins[-1].log_in_job()
        for index, options in enumerate(workspaces):
            agent = AgentClient(pusher, f"{host.name}-{index}", options)
            self._workload.start_client(agent.join_host(host))
        self._workload.start_host_faults(host, has_mount=False)

    def _start_user(self) -> None:
        host, context = self._add_host(), self._workload.context
        LoginClient(context, host, self._provider).log_in_user()
        for index, client_type in enumerate(_USER_TYPES):
            client = client_type(context, f"{host.name}-{index}")
            self._workload.start_client(client.join_host(host))
        self._workload.start_host_faults(host, has_mount=True)

    def _partition_hosts(self, injector: FaultInjector) -> None:
        """A third of the paths between hosts lose every packet. All hosts reach the nodes."""
        pairs = [(one, other) for one in self._hosts for other in self._hosts if one is not other]
        for one, other in injector.random.sample(pairs, len(pairs) // 3):
            one.drop_packets_to(other)
        self._hold_and_heal(injector)

    def _throttle_host(self, injector: FaultInjector) -> None:
        for host in injector.random.sample(self._hosts[: len(_AGENT_HOSTS)], 2):
            host.limit_rate(injector.random.choice([500, 2000]), is_outgoing=True)
        self._hold_and_heal(injector)

    def _hold_and_heal(self, injector: FaultInjector) -> None:
        """Lasts long enough for some syncs."""
        for _ in range(3):
            injector.hold()
        for host in self._hosts:
            host.heal()

    def _cut_off_farm(self, injector: FaultInjector) -> None:
        """The hosts reach each other, and neither a node nor the provider."""
        injector.mark_outage()
        self._link.set_loss(1)
        injector.hold()
        injector.hold()
        self._link.set_loss(0)

    def _stop_provider(self, injector: FaultInjector) -> None:
        """It ends within half of a token's lifetime, so no command may fail."""
        self._provider.run_action("set_outage", is_down=True)
        injector.hold()
        injector.hold()
        self._provider.run_action("set_outage", is_down=False)

    def _rotate_key(self, injector: FaultInjector) -> None:
        self._provider.run_action("rotate_key")
        for login in self._job_logins:
            login.write_workload_token()
