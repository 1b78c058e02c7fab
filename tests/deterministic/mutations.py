"""Planted bugs: edits of the shipped source, each of which one check of the simulation must catch."""

from fedlap.aggregation.masking import masked
from fedlap.aggregator.exchange import ExchangeService
from fedlap.client.state.check_ins import CheckIns
from fedlap.client.state.job import JobState
from fedlap.coordinator.allocation.allocator import ClientAllocator
from fedlap.coordinator.api.operator_api import OperatorApi
from fedlap.coordinator.commit import preparer, selection
from fedlap.key_holder.leader import KeyHolderLeader
from fedlap.key_holder.ledger import RoundLedger
from fedlap.key_holder.store import KeyHolderStore
from fedlap.protocol.device_messages import RecordPosition
from fedlap.replication.leadership import Leadership
from tests.replication.simulation.mutations import Mutation

MUTATIONS = {
    "resumed_job_keeps_its_members": Mutation(
        ClientAllocator, "add_job", "self.withdraw_shared_members(descriptor.job_id, job.member_ids)", "pass"
    ),
    "commit_without_majority": Mutation(
        Leadership, "write", "await self._store_on_majority(record,", "self.payload = payload; ("
    ),
    "sum_omits_a_contributor": Mutation(
        selection,
        "assign_contributions",
        "for contribution in selection:",
        "for contribution in selection[1:]:",
    ),
    "contributors_omit_a_counted_update": Mutation(
        preparer, "compress_contributors", "for item in contributions", "for item in contributions[1:]"
    ),
    "client_skips_a_manifest": Mutation(
        JobState,
        "apply_reply",
        "self._report_event(events.Man",
        "not manifest.version or self._report_event(events.Man",
    ),
    "client_ignores_the_order": Mutation(
        CheckIns, "_check_order", "reply.position.precedes(self.position)", "False"
    ),
    "contributors_name_another_base": Mutation(
        preparer, "encode_contributors", "chain.descriptor.get_base_version(round_number)", "-1"
    ),
    "unconfirmed_reads": Mutation(
        OperatorApi, "_confirm_leader", "await leader.store.confirm_state()", "pass"
    ),
    "leader_ignores_its_progress": Mutation(Leadership, "run", "self._watch_progress(),", ""),
    "second_release": Mutation(
        KeyHolderLeader,
        "release_round",
        "if is_new := number > job.released_round:",
        "self.store._released_rounds.clear()\n"
        "        if is_new := bool(job := replace(job, released_round=number - 1)):",
    ),
    "release_is_not_durable": Mutation(
        KeyHolderStore,
        "record_release",
        "await self._stage_state(replace(state.put_job(job), released_enrolled_count=enrolled_count))",
        "self.state = self.state.put_job(job)",
    ),
    "stripe_below_the_minimum": Mutation(masked, "count_released_stripes", "[min_sum_size - 1]", "[0]"),
    "release_below_the_minimum": Mutation(
        RoundLedger,
        "check_selection",
        "if len({envelope.subject",
        "return\n    if len({envelope.subject",
    ),
}

LINEAGE_MUTATIONS = {
    "aggregator_orders_lineages": Mutation(
        ExchangeService,
        "_handle_exchange",
        "self._state.lineage_id not in (None, message.lineage_id)",
        "False",
    ),
    "client_orders_lineages": Mutation(RecordPosition, "precedes", "other.lineage_id", "self.lineage_id"),
}
