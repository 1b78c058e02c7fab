"""When each fault of a scenario fires and which servers it hits. No I/O: every host decides alike."""

import math
import random
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from fedlap.failpoints import STEPS_BY_PHASE
from fedlap.protocol.operator_messages import JobStatus
from fedlap.simulation.host.launcher import Trigger
from fedlap.simulation.scenario import Fault, FaultTarget
from fedlap.simulation.scenario.plan import PHONE_NETWORK, RunPlan, ServerRole

_ANY_ADDRESS = "0.0.0.0/0"
_LEADER_ROLES: dict[str | None, ServerRole] = {
    "leader": "coordinator",
    "follower": "coordinator",
    "key_holder": "key_holder",
    "site": "coordinator",
}
_TARGET_ROLES = {
    "leader": ("coordinator",),
    "follower": ("coordinator",),
    "all_coordinators": ("coordinator",),
    "aggregator": ("aggregator",),
    "all_aggregators": ("aggregator",),
    "key_holder": ("key_holder",),
    "all_key_holders": ("key_holder",),
    "all_servers": ("coordinator", "aggregator", "key_holder"),
    "site": ("coordinator", "aggregator", "key_holder"),
    "clients": (),
}


@dataclass(frozen=True)
class FaultGroup:
    """The faults of one round and phase, which fire together."""

    fault_indices: tuple[int, ...]
    round: int
    phase: str
    trigger: Trigger
    reporter_role: ServerRole
    reporter_ids: tuple[str, ...]
    """Servers that stop at `trigger`. Empty if targets and step are on different hosts: see `is_due`."""

    def is_due(self, status: JobStatus) -> bool:
        """Return whether `status` shows the group's phase: its first delivery, or else its version."""
        if self.phase == "upload" and any(
            open_round.round == self.round and open_round.delivered_count for open_round in status.open_rounds
        ):
            return True
        return status.latest_version >= self.round


def create_fault_groups(plan: RunPlan) -> list[FaultGroup]:
    faults = plan.scenario.faults
    groups = []
    for round_number, phase in dict.fromkeys((fault.round, fault.phase) for fault in faults):
        indices = [
            index for index, fault in enumerate(faults) if (fault.round, fault.phase) == (round_number, phase)
        ]
        generator = random.Random(f"{plan.scenario.seed}/{round_number}/{phase}")
        step = generator.choice(STEPS_BY_PHASE[phase])
        role: ServerRole = "coordinator"
        local_target, occurrence = "leader", 1
        if phase == "release" and all(faults[index].target == "key_holder" for index in indices):
            step = generator.choice(STEPS_BY_PHASE["key_holder_release"])
            role = local_target = "key_holder"
        if phase in ("upload", "download"):
            # At least one aggregator serves this many of the round's phones.
            share = math.ceil(plan.create_job_descriptor().min_updates / plan.scenario.cluster.aggregators)
            role, local_target, occurrence = "aggregator", "aggregator", generator.randint(1, share)
        reporters = [server.node_id for server in plan.servers if server.role == role]
        if plan.host_addresses:
            if [(faults[index].target, faults[index].count) for index in indices] != [(local_target, 1)]:
                reporters = []
            elif role == "aggregator":
                reporters = [generator.choice(reporters)]
        trigger = Trigger(step, round_number, occurrence)
        groups.append(FaultGroup(tuple(indices), round_number, phase, trigger, role, tuple(reporters)))
    return groups


def create_generator(plan: RunPlan, fault_index: int) -> random.Random:
    return random.Random(f"{plan.scenario.seed}/{fault_index}")


def list_candidates(plan: RunPlan, target: FaultTarget) -> list[str]:
    """Return every server that `target` could name."""
    return [server.node_id for server in plan.servers if server.role in _TARGET_ROLES[target]]


def list_required_leaders(faults: Sequence[Fault]) -> set[ServerRole]:
    """Return the roles whose leader decides the targets or the peers of `faults`."""
    return {
        _LEADER_ROLES[name] for fault in faults for name in {fault.target, fault.peer} & _LEADER_ROLES.keys()
    }


def choose_targets(
    plan: RunPlan,
    fault_index: int,
    leader_ids: Collection[str],
    reporter_id: str | None,
    faulty_ids: Collection[str],
) -> list[str]:
    """Return the servers that a fault hits. Healthy ones go first, then the one that reached the step."""
    fault = plan.scenario.faults[fault_index]
    node_ids = _list_eligible_servers(plan, fault_index, fault.target, leader_ids)
    node_ids.sort(key=lambda node_id: (node_id in faulty_ids, node_id != reporter_id))
    return node_ids if _is_group(fault.target) else node_ids[: fault.count]


def choose_peer_addresses(
    plan: RunPlan, fault_index: int, leader_ids: Collection[str], target_ids: Collection[str]
) -> list[str]:
    """Return the addresses or networks whose traffic with the targets a partition or a slow link affects."""
    peer = plan.scenario.faults[fault_index].peer
    if peer is None and plan.scenario.faults[fault_index].target == "site":
        own_indices = {server.site_index for server in plan.servers if server.node_id in target_ids}
        sites = [site for index, site in enumerate(plan.list_site_addresses()) if index not in own_indices]
        return [address for site in sites for address in (*site.servers, site.phone_network)]
    if peer is None or peer == "clients":
        return [str(PHONE_NETWORK) if peer else _ANY_ADDRESS]
    addresses = {server.node_id: server.address for server in plan.servers}
    node_ids = _list_eligible_servers(plan, fault_index, peer, leader_ids)
    # Two targets can be each other's peers.
    other_ids = [node_id for node_id in node_ids if [node_id] != list(target_ids)]
    return [addresses[node_id] for node_id in (other_ids if _is_group(peer) else other_ids[:1])]


def _is_group(target: FaultTarget) -> bool:
    return target == "site" or target.startswith("all_")


def _list_eligible_servers(
    plan: RunPlan, fault_index: int, target: FaultTarget, leader_ids: Collection[str]
) -> list[str]:
    node_ids = list_candidates(plan, target)
    if target == "site":
        sites = {x.site_index for x in plan.servers if x.role == "coordinator" and x.node_id in leader_ids}
        node_ids = [server.node_id for server in plan.servers if server.site_index in sites]
    elif target in _LEADER_ROLES:
        node_ids = [node_id for node_id in node_ids if (node_id in leader_ids) != (target == "follower")]
    create_generator(plan, fault_index).shuffle(node_ids)
    return node_ids
