"""Edits of the protocol's source that each remove one safety rule. The simulation must catch every one."""

import inspect
import textwrap
from contextlib import contextmanager
from typing import NamedTuple

from fedlap.replication import exclusion, lineage, participant, recovery, superseded_blobs
from fedlap.replication.leadership import Leadership
from fedlap.replication.replica import Replica
from fedlap.replication.storage.blob_graph import BlobGraph
from fedlap.replication.storage.blob_leases import BlobLeases


class Mutation(NamedTuple):
    owner: object
    function_name: str
    original_text: str
    mutated_text: str
    replica_count: int = 3


MUTATIONS = {
    "no_locally_first": Mutation(
        Leadership,
        "write",
        "await self._store_locally(record, self._replica.membership.own_id)",
        "await asyncio.gather(self._store_locally(record, self._replica.membership.own_id), "
        "self._store_on_majority(record)); return",
    ),
    # These two spare a replica without a record, since a first start needs every peer.
    "no_recovery": Mutation(
        recovery,
        "recover_replica",
        "    while not",
        "    replica.is_recovered = replica.record.epoch > 0\n    while not",
    ),
    "recovery_counts_own_disk": Mutation(
        recovery,
        "recover_replica",
        "_can_recover(replica, replies)",
        "_can_recover(replica, replies) or "
        "replica.record.epoch > 0 and any(reply.is_recovered for reply in replies.values())",
    ),
    "recovery_counts_recovering_peers": Mutation(
        recovery, "is_recovery_quorum", " if reply.is_recovered", "", replica_count=5
    ),
    "recovery_skips_promise": Mutation(participant, "recover_replica", "reply.promised_epoch for", "0 for"),
    "no_commit_confirmation": Mutation(
        Leadership, "_collect_majority", "self._required_peer_count > 1", "False", replica_count=5
    ),
    "recovery_keeps_the_token": Mutation(Replica, "handle_request", "+= includes_record", "+= 0"),
    "recovery_of_five_keeps_the_token": Mutation(
        Replica, "handle_request", "+= includes_record", "+= 0", replica_count=5
    ),
    "minority_commits": Mutation(
        Leadership, "_collect_majority", "return applied_count", "return 1 + applied_count", replica_count=5
    ),
    "takeover_ignores_peers": Mutation(
        Leadership, "_take_over", "self._replica, promises", "self._replica, {}"
    ),
    "acknowledges_without_blobs": Mutation(
        Replica, "_store_record", "await self._find_missing_blobs(change)", "set()"
    ),
    "trusts_inherited_blobs": Mutation(
        Replica, "_store_record", "await self._disk.verify_inherited_blobs(change.added)", "pass"
    ),
    "read_without_a_majority": Mutation(Leadership, "confirm", "self._lost.is_set()", "True"),
    "stored_counts_as_committed": Mutation(
        Replica, "_store_record", "self.record = record", "self.record = self.committed_record = record"
    ),
    "index_blobs_are_not_followed": Mutation(
        BlobGraph,
        "plan_change",
        "pending_indexes = [*root.indexes, *self.unread_indexes]",
        "pending_indexes = []",
    ),
    "no_discard_of_lost_record": Mutation(
        participant, "backfill_blobs", "if await _is_un", "if False and await _is_un"
    ),
    "any_lost_blob_discards_a_record": Mutation(
        recovery, "_is_uncommitted", "reply.has_unreferenced_blob", "True"
    ),
}

_HAS_FINAL_STAGE = "reply.exclusion.stage == FINAL_STAGE"
EXCLUSION_MUTATIONS = {
    "any_recovered_peer_suffices": Mutation(exclusion, "has_final_exclusion", _HAS_FINAL_STAGE, "True"),
    "any_leader_suffices": Mutation(
        exclusion,
        "has_final_exclusion",
        _HAS_FINAL_STAGE,
        "reply.leader_epoch == reply.promised_epoch == reply.position[0]",
    ),
    "first_stage_suffices": Mutation(exclusion, "has_final_exclusion", "== FINAL_STAGE", "> 0"),
    "recovering_member_suffices": Mutation(exclusion, "has_final_exclusion", "reply.is_recovered", "True"),
    "exclusion_in_one_step": Mutation(exclusion, "plan_next_stage", "stage + 1", "stage + 2"),
    "readmission_in_one_step": Mutation(exclusion, "plan_next_stage", "stage - 1", "stage - 2"),
    "members_answer_the_excluded": Mutation(Replica, "_is_excluded", "self.record.exclusion.node_ids", "()"),
    "leader_counts_the_excluded": Mutation(
        Leadership, "_collect_majority", "self._record.exclusion.node_ids", "()"
    ),
    "own_stage_suffices": Mutation(exclusion, "do_members_agree", "reply.exclusion == exclusion", "True"),
}

PARTIAL_EXCLUSION_MUTATIONS = {
    "one_of_four_members_suffices": Mutation(
        exclusion, "count_spare_members", "if exclusion.node_ids", "if False"
    ),
    "majority_of_members_completes_a_stage": Mutation(
        exclusion, "plan_next_stage", "member_ids.issubset(current_ids)", "True"
    ),
}

DELETION_MUTATIONS = {
    "uncommitted_record_supersedes": Mutation(
        superseded_blobs, "is_superseded", "reply.committed_position == reply.position", "True"
    ),
    "earlier_record_supersedes": Mutation(
        superseded_blobs, "is_superseded", "reply.position > replica.record.position", "True"
    ),
    "other_lineage_supersedes": Mutation(
        superseded_blobs, "is_superseded", "reply.lineage_id == replica.record.lineage.id", "True"
    ),
    "outdated_record_supersedes_an_empty_one": Mutation(
        superseded_blobs, "is_superseded", "reply.position >= chosen.position", "True"
    ),
    "any_lineage_supersedes_an_empty_record": Mutation(
        superseded_blobs, "is_superseded", "reply.lineage_id == chosen.lineage.id", "True"
    ),
    "disk_with_space_deletes": Mutation(
        superseded_blobs, "release_superseded_blobs", "replica.write_error not in _NO_SPACE_ERRORS", "False"
    ),
    "superseded_blob_counts_as_stored": Mutation(
        Replica, "_plan_change", "record is not self.record", "False"
    ),
}

LOST_BLOB_MUTATIONS = {
    "uncommitted_reference_excuses_a_blob": Mutation(
        Replica, "_are_committed_elsewhere", "reply.committed_position == reply.position", "True"
    ),
    "any_commit_excuses_a_blob": Mutation(
        Replica, "_are_committed_elsewhere", "not reply.has_unreferenced_blob", "True"
    ),
}

LEASE_MUTATIONS = {
    "slow_recovery_skips_deleted_blobs": Mutation(
        Replica, "_store_record", "if absent_blobs := ", "if absent_blobs := not is_recovery and "
    ),
    "readmission_ignores_promises": Mutation(
        recovery,
        "_copy_leader_record",
        "replica.accept_record(reply.record), wait_for_later_epoch()",
        "replica.store_record(reply.record, leader_id, is_recovery=True)",
    ),
    "lease_never_expires": Mutation(BlobLeases, "expire_leases", "now < lease.expiry_time", "True"),
    "lease_keeps_later_blobs": Mutation(BlobLeases, "observe_change", " - lease.later_blobs", ""),
    "lease_ignores_free_space": Mutation(BlobLeases, "expire_leases", "free_bytes is None", "True"),
    "lease_ignores_write_errors": Mutation(BlobLeases, "end_leases", "self._leases, {}", "{}, self._leases"),
    "lease_keeps_secret_blobs": Mutation(Replica, "_update_leases", "not self._has_secret_blobs", "True"),
}

LINEAGE_MUTATIONS = {
    "highest_position_decides": Mutation(
        lineage,
        "choose_record",
        "    if (choice :=",
        "    holder_id = max(records, key=lambda node_id: records[node_id].position)\n"
        "    if records[holder_id].payload:\n"
        "        return Choice(records[holder_id], holder_id, tuple(records))\n"
        "    if (choice :=",
    ),
    "majority_overwrites_another_lineage": Mutation(
        lineage, "choose_record", "contains_record(chosen, own)", "True"
    ),
    "promise_counts_as_a_record": Mutation(
        recovery,
        "_choose_record",
        "membership.majority_count",
        "membership.majority_count - sum("
        "each.promised_epoch > 0 and each.record == EMPTY_RECORD for each in (replica, *replies.values()))",
    ),
    "minority_continues": Mutation(
        lineage, "choose_record", "_find_majority(records, majority_count)", "_find_majority(records, 1)"
    ),
    "restore_contains_later_records": Mutation(
        lineage, "contains_record", " and origin.position >= latest.position", ""
    ),
    "terms_are_ignored": Mutation(lineage, "lacks_commit", "bool(terms)", "False"),
    "salvaged_record_is_ignored": Mutation(lineage, "choose_record", "{**records, **salvaged}", "records"),
    "lost_records_start_an_empty_cluster": Mutation(recovery, "_choose_record", "> UNUSED_PROMISE", "< 0"),
}


@contextmanager
def apply_mutation(mutation):
    """Replace the code of the function itself, so that the edit also reaches modules that imported it."""
    function = getattr(mutation.owner, mutation.function_name)
    source = textwrap.dedent(inspect.getsource(function))
    assert mutation.original_text in source, f"{function.__qualname__} lacks {mutation.original_text!r}"
    definitions, original_code = {}, function.__code__
    exec(source.replace(mutation.original_text, mutation.mutated_text), function.__globals__, definitions)
    function.__code__ = definitions[mutation.function_name].__code__
    try:
        yield
    finally:
        function.__code__ = original_code
