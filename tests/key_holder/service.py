"""The shipped key-holder leader on a record in memory."""

import asyncio
import contextlib
import copy
import io
import json
import time
from unittest import mock

import numpy as np

from fedlap.aggregation.masking.masked_format import compute_check_digest
from fedlap.key_holder import maintenance
from fedlap.key_holder.leader import KeyHolderLeader
from fedlap.key_holder.ledger_entries import sum_costs
from fedlap.key_holder.revocations import Revocations
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import NotFoundError, UnavailableError
from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.protocol.privacy import DEMO_POLICY
from fedlap.security.authority import create_authority
from fedlap.security.tokens import TokenVerifier
from tests.support.masking import (
    IDENTITY_KEY,
    IDENTITY_KEYS,
    UPDATE_RMS,
    MaskedJob,
    choose_norm_factor,
)


class MemoryRecord:
    """Stands for the replicas: it keeps a payload, and only the blobs that the payload's record lists."""

    def __init__(self):
        self.payload, self.blobs, self.is_failing = None, {}, False
        self.written_bytes = self.read_bytes = 0
        self.pinned_digests, self.peer_blobs = set(), {}

    def copy(self):
        return copy.deepcopy(self)

    async def write(self, payload, blobs, indexes=()):
        await self.confirm()
        live, pending = set(blobs), list(indexes)
        for digest in pending:
            links = json.loads(self.blobs[digest])
            live.update([digest, *links["blobs"]])
            pending += links["indexes"]
        self.pinned_digests -= live
        kept_digests = self.blobs.keys() & (live | self.pinned_digests)
        self.payload, self.blobs = payload, {digest: self.blobs[digest] for digest in kept_digests}
        self.written_bytes += len(payload)

    async def confirm(self):
        await asyncio.sleep(0)
        if self.is_failing:
            raise UnavailableError("no majority")

    async def write_blob(self, data, pin_seconds=None):
        if pin_seconds:
            self.pinned_digests.add(compute_digest(data))
        self.blobs[compute_digest(data)] = data
        self.written_bytes += len(data)
        return compute_digest(data)

    async def read_blob(self, digest):
        await self.ensure_blob(digest)
        return self.blobs[digest]

    async def write_chunks(self, chunks, pin_seconds):
        return await self.write_blob(b"".join(chunks), pin_seconds)

    async def ensure_blob(self, digest):
        if digest not in self.blobs or compute_digest(self.blobs[digest]) != digest:
            if digest not in self.peer_blobs:
                raise NotFoundError(f"no replica has blob {digest}")
            self.blobs[digest] = self.peer_blobs[digest]

    async def prefetch_blobs(self, digests):
        await self.confirm()

    def open_blob(self, digest):
        if digest not in self.blobs:
            raise FileNotFoundError(digest)
        return CountedFile(self, self.blobs[digest])


class CountedFile(io.BytesIO):
    def __init__(self, record, data):
        super().__init__(data)
        self._record = record

    def read(self, size):
        self._record.read_bytes += size
        return super().read(size)


class KeyHolders:
    def __init__(self, policy, record):
        self.record, self.policy, self.authority = record, policy, create_authority()
        self.task = None
        self.terms, self.get_time, self.cpu_count = (), time.time, 2

    async def restart(self):
        """Replace the leader with one that knows only the record."""
        if self.task:
            self.task.cancel()
            await asyncio.wait([self.task])  # MemoryRecord does not fence the writes of a former leader.
        verifier = TokenVerifier(
            self.authority.create_node_credentials("key_holder", "key-holder-1").token_keys
        )
        policy = api.PolicyReply(self.policy, IDENTITY_KEYS)
        revocations = Revocations(self.record)
        self.leader = KeyHolderLeader(
            self.record,
            self.record,
            self.cpu_count,
            verifier,
            revocations,
            IDENTITY_KEY,
            policy,
            lambda: api.EnrolledCount(0),
            lambda: self.get_time(),
            self.terms,
        )
        await self.leader.store.start_term()
        self._verifier = verifier
        self._revocation_log = await revocations.load_log(self.leader.store.state.revocation_log)
        verifier.set_revocations(self._revocation_log)
        self.task = asyncio.create_task(self.leader.run())

    async def wait_for_workers(self):
        """Return once all hinted and recorded masks are summed."""
        rounds = self.leader.rounds
        await rounds.load_recorded_rounds(self.leader.store.state)
        await rounds.pool.changed.wait_until(lambda: not rounds.pool.backlog_seconds)

    async def roll_back(self, snapshot):
        self.record = snapshot.copy()
        await self.restart()

    async def end_job(self, job=None):
        await self.leader.end_jobs(api.EndRequest(((job or self.job).masking.envelope_key,)))

    async def get_client_costs(self, account="job", client_count=8, prefix="client"):
        """Return the costs in the ledger by subject, without those of open rounds."""
        ledger = self.leader.store.cost_ledger
        subjects = {hash_client_id(f"{prefix}-{index}"): f"{prefix}-{index}" for index in range(client_count)}
        spendings = ledger.entry_set.sum_charges(await ledger.read_subjects(subjects))
        return {subjects[key]: sum_costs(spending, account) for key, spending in spendings.items()}

    async def add_revocation(self, entry):
        if entry not in self._revocation_log:
            self._revocation_log = self._revocation_log.append(entry)
            await self.leader.record_revocations(self._revocation_log)
            self._verifier.set_revocations(self._revocation_log)

    async def start_job(self, job_id="job", parameter_count=3000, **settings):
        key = await self.leader.create_key(api.KeyRequest(job_id))
        settings = {"clients_per_round": 8, "policy": self.policy} | settings
        self.job = MaskedJob(parameter_count, envelope_key=key, job_id=job_id, **settings)
        await self.leader.register_job(api.JobRegistration(encode_message(self.job.descriptor)))

    def create_update(self, index, delta=None, subject=None, **fields):
        if delta is None:
            delta = np.random.default_rng(index).normal(0, UPDATE_RMS, self.job.parameter_count).astype("f4")
        credential = self.authority.create_token_issuer().issue_token("device", subject or f"client-{index}")
        fields.setdefault(
            "norm_factor", choose_norm_factor(self.job.descriptor, fields.get("round_number", 1))
        )
        return self.job.encode_update(delta, index, **{"credential": credential} | fields)

    def get_reference(self, round_number=1):
        return api.RoundReference(self.job.digest, round_number)

    async def send_queries(self, queries, round_number=1):
        request = api.CheckRequest(self.get_reference(round_number), tuple(queries))
        return [result.verdict for result in (await self.leader.check_updates(request)).results]

    async def check_updates(self, updates, round_number=1):
        queries = [self.job.create_query(payload, item.digest) for payload, item in updates]
        return await self.send_queries(queries, round_number)

    async def accept_updates(self, count, round_number=1, **fields):
        updates = [self.create_update(index, round_number=round_number, **fields) for index in range(count)]
        assert await self.check_updates(updates, round_number) == ["accepted"] * count
        return updates

    def fold_updates(self, updates):
        scheme = self.job.scheme
        sums = np.zeros(scheme.count_sums(self.job.parameter_count), scheme.sum_dtype)
        scheme.fold_updates(sums, 0, [payload for payload, _ in updates])
        return sums

    async def release_round(self, updates, round_number=1, summed_updates=None):
        digest = compute_check_digest(
            self.fold_updates(summed_updates or updates), self.job.masking.ring_bits
        )
        request = api.ReleaseRequest(
            self.get_reference(round_number), api.create_selection([item for _, item in updates]), digest
        )
        return await self.leader.release_round(request)

    async def read_mask_sum(self, start=0, stop=None, round_number=1):
        stop = stop or self.job.scheme.count_sums(self.job.parameter_count)
        return await self.leader.read_mask_sum(
            api.MaskSumRequest(self.get_reference(round_number), start, stop)
        )

    async def compute_mean(self, updates, round_number=1):
        """Release `updates`, and return the mean of their trained values as the coordinator computes it."""
        await self.release_round(updates, round_number)
        mask_sums, contributions = (
            await self.read_mask_sum(round_number=round_number),
            [item for _, item in updates],
        )
        return self.job.scheme.unmask_round(
            round_number, contributions, self.fold_updates(updates), mask_sums
        ).mean


@contextlib.asynccontextmanager
async def run_key_holders(policy=DEMO_POLICY, record=None, compaction_interval_seconds=86_400.0, **settings):
    """By default no compaction runs, so the ledger's blobs do not depend on the duration of a test.

    MemoryRecord has no grace period: a write that overlaps a compaction deletes the compaction's new root.
    """
    with (
        mock.patch.object(maintenance, "COMPACTION_INTERVAL_SECONDS", compaction_interval_seconds),
    ):
        holders = KeyHolders(policy, record or MemoryRecord())
        await holders.restart()
        try:
            await holders.start_job(**settings)
            yield holders
        finally:
            holders.task.cancel()
            await asyncio.wait([holders.task])
