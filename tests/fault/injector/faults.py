"""The faults. Each starts on a healthy cluster, and stays within what the guarantees tolerate."""

from fault.injector import (
    bundle_faults,
    client_faults,
    clock_faults,
    compound_faults,
    disk_faults,
    edge_faults,
    expiry_faults,
    handover_faults,
    history_faults,
    long_operations,
    lost_responses,
    network_faults,
    operations,
    overload,
    process_faults,
    site_faults,
    store_faults,
)
from fault.injector.injector import Fault
from fault.injector.machine import Machine
from fault.record import RECOVERY_FAULT

# A run with one of these has an object store, for its other faults too.
STORE_FAULTS: dict[str, Fault] = {
    "store-down": store_faults.make_store_fault("is_down", True, is_outage=False),
    "store-hung": store_faults.hang_store,
    "store-cuts": store_faults.make_store_fault("cuts_reads", True, is_outage=False),
    "store-slow": store_faults.make_store_fault("delay_seconds", 0.5, is_outage=False),
    "store-wrong-reads": store_faults.make_store_fault("damages_reads", True, is_outage=True),
    "store-wrong-writes": store_faults.make_store_fault("damages_writes", True, is_outage=False),
    "store-off-and-on": store_faults.turn_tier_off_and_on,
    "cloned-cluster": history_faults.clone_cluster,
    "store-overload": overload.overload_with_store,
}
# A run with one of these has sites and latency, for its other faults too.
SITE_FAULTS: dict[str, Fault] = {
    "lost-site": site_faults.lose_site,
    "cut-off-office": site_faults.cut_off_office,
    "slow-syncs": site_faults.delay_syncs,
    "starved-voter": site_faults.starve_voter,
    "lossy-link": site_faults.lose_packets,
    "flapping-link": site_faults.flap_link,
}
OVERLOAD_FAULTS = {"overload", "overload-pause", "store-overload"}
# These run only if named, so that a seed keeps its sequence of the default faults.
OPTIONAL_FAULTS: dict[str, Fault] = {
    "handover": handover_faults.make_handover_fault(handover_faults.hand_over),
    "handover-pause": handover_faults.make_handover_fault(handover_faults.hand_over_while_paused),
    "handover-cut": handover_faults.make_handover_fault(handover_faults.hand_over_while_cut_off),
    "handover-slow": handover_faults.congest_leaders,
    "lost-responses": lost_responses.drop_responses,
    "stopped-edge": edge_faults.make_returning_edge(Machine.kill, Machine.start),
    "paused-edge": edge_faults.make_returning_edge(Machine.pause, Machine.resume),
    "overload-pause": overload.overload_and_pause,
    "builder-death": bundle_faults.kill_builder,
    "damaged-pieces": bundle_faults.damage_pieces,
    "compacted-bundles": bundle_faults.compact_under_bundles,
    "expired-bundles": bundle_faults.expire_bundles,
}
FAULTS: dict[str, Fault] = {
    "kill": process_faults.apply_to_minority(Machine.kill, Machine.start),
    "pause": process_faults.apply_to_minority(Machine.pause, Machine.resume),
    "kill-etcd": process_faults.kill_etcd,
    "pause-etcd": process_faults.pause_etcd,
    "pause-leaders": process_faults.pause_leaders,
    "power-loss": process_faults.apply_to_minority(Machine.cut_power, process_faults.boot_machine),
    "leader-power-loss": process_faults.cut_leader_power,
    "cluster-power-loss": process_faults.cut_cluster_power,
    "cluster-power-and-disk-loss": process_faults.cut_cluster_power_and_lose_disk,
    "cluster-power-loss-and-resume": process_faults.cut_cluster_power_and_resume,
    "client-power-loss": client_faults.cut_client_power,
    "full-host-store": client_faults.fill_host_stores,
    "kill-majority": process_faults.kill_majority,
    "partition": network_faults.make_partition(blocks_incoming=True, blocks_outgoing=True),
    "partition-incoming": network_faults.make_partition(
        blocks_incoming=True, blocks_outgoing=False
    ),
    "partition-outgoing": network_faults.make_partition(
        blocks_incoming=False, blocks_outgoing=True
    ),
    "cut-link": network_faults.cut_one_link,
    "slow-link": network_faults.throttle_minority,
    "slow-leader": network_faults.throttle_leader,
    "empty-disk": disk_faults.erase_disk,
    "old-disk": disk_faults.roll_back_disk,
    "empty-disk-majority": disk_faults.make_stale_majority(is_empty=True),
    "old-disk-majority": disk_faults.make_stale_majority(is_empty=False),
    "flipped-bits": disk_faults.flip_bits,
    "flipped-metadata-bits": disk_faults.flip_metadata_bits,
    "full-disk": disk_faults.fill_disk,
    "failed-disk": disk_faults.fail_disk,
    "frozen-disk": disk_faults.freeze_disk,
    "clock-jump": clock_faults.jump_clocks,
    "interrupted-rejoin": compound_faults.interrupt_rejoin,
    "power-loss-in-rejoin": compound_faults.cut_power_during_rejoin,
    "leader-loss-in-rejoin": compound_faults.kill_leader_during_rejoin,
    "rolling-restart": operations.restart_all_nodes,
    "resize": operations.resize_cluster,
    "replace-voter": operations.replace_voter,
    RECOVERY_FAULT: history_faults.recover_cluster,
    "backup": operations.back_up_and_restore,
    "slow-push": long_operations.push_across_disk_losses,
    "slow-restore": long_operations.restore_across_disk_losses,
    "revocation-in-partition": expiry_faults.revoke_token_in_partition,
    "pinned-deletion": expiry_faults.pin_deleted_branch,
    "overload": overload.overload_cluster,
    **OPTIONAL_FAULTS,
    **STORE_FAULTS,
    **SITE_FAULTS,
}
# An overload needs admission limits that are too small for the other faults. A run that is killed
# while a disk is frozen leaves processes that end only after `fsfreeze --unfreeze`.
_NON_DEFAULT_FAULTS = {"overload", "frozen-disk", *OPTIONAL_FAULTS, *STORE_FAULTS, *SITE_FAULTS}
DEFAULT_FAULTS = [name for name in FAULTS if name not in _NON_DEFAULT_FAULTS]
