"""The leader's access to the replicated state, and to the blobs that it names. Calls must not overlap."""

import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from fedlap.aggregation.accounting import add_round, compute_max_cost, compute_round_cost
from fedlap.aggregation.masked import MaskedScheme
from fedlap.failpoints import reach_step
from fedlap.key_holder.ledger import CheckedEnvelope, RoundLedger, list_masks
from fedlap.key_holder.mask_sums import Mask
from fedlap.key_holder.rounds import RoundCache
from fedlap.key_holder.state import JobKeyRecord, KeyHolderState, RoundRecord, decode_state
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import RoundRanges
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.leadership import Leadership


@dataclass(frozen=True)
class ReleasedRound:
    release: api.Release
    masks: frozenset[Mask]
    released_count: int


class KeyHolderStore:
    def __init__(self, leadership: Leadership, blobs: ReplicaBlobs, cache: RoundCache) -> None:
        self.state = decode_state(leadership.payload)
        """Only ever what is durable on a majority."""
        self._leadership = leadership
        self._blobs = blobs
        self._cache = cache
        self._ledgers: dict[bytes, RoundLedger] = {}
        self._released_rounds: dict[bytes, ReleasedRound] = {}
        self._round_counts: dict[str, dict[str, tuple[float, RoundRanges]]] = {}

    async def write_state(self, state: KeyHolderState) -> None:
        """A write that fails or is cancelled ends the term."""
        if state == self.state:
            return await self._leadership.confirm()
        seeds, blobs = state.list_tag_keys(), state.list_blobs()
        await self._leadership.write(encode_message(state), blobs)
        self.state = state
        self._ledgers = {seed: item for seed, item in self._ledgers.items() if seed in seeds}
        self._released_rounds = {seed: item for seed, item in self._released_rounds.items() if seed in seeds}

    async def record_descriptor(self, job: JobKeyRecord, descriptor_bytes: bytes) -> None:
        digest = await self._blobs.write_blob(descriptor_bytes)
        await self.write_state(self.state.put_job(replace(job, descriptor_digest=digest)))

    async def open_round(self, job: JobKeyRecord, round_number: int) -> JobKeyRecord:
        """Return `job` with a durable record of the round."""
        if round_number not in job.rounds:
            record = RoundRecord(tag_key=secrets.token_bytes(32))
            job = job.replace_round(round_number, record)
            await self.write_state(self.state.put_job(job))
        return job

    async def record_envelopes(
        self, job: JobKeyRecord, round_number: int, envelopes: Sequence[CheckedEnvelope | None]
    ) -> list[api.CheckResult]:
        """Return the verdicts once they are durable. An error leaves a ledger ahead: end the term."""
        job = await self.open_round(job, round_number)
        record = job.rounds[round_number]
        ledger, has_budget = (
            await self._load_ledger(job, round_number),
            await self._create_budget_check(job, round_number),
        )
        recorded_count = len(ledger.envelopes)
        results = [ledger.admit_envelope(item, has_budget) for item in envelopes]
        if new_envelopes := list(islice(ledger.envelopes.values(), recorded_count, None)):
            digest = await self._blobs.write_blob(encode_message(new_envelopes))
            job = job.replace_round(round_number, replace(record, batches=(*record.batches, digest)))
            await self.write_state(self.state.put_job(job))
        return results

    async def record_release(
        self, job: JobKeyRecord, round_number: int, contributions: Sequence[Contribution], check_digest: str
    ) -> JobKeyRecord:
        if round_number not in job.rounds:
            raise ConflictError(f"the key holders have accepted no update of round {round_number}")
        release = (await self._load_ledger(job, round_number)).create_release(contributions, check_digest)
        await reach_step("key_holder.selection_checked", round_number)
        job = replace(
            job, round_counts=await self._blobs.write_blob(encode_message(await self._load_costs(job)))
        )
        job = job.record_release(round_number, await self._blobs.write_blob(encode_message(release)))
        await self.write_state(self.state.put_job(job))
        await reach_step("key_holder.release_recorded", round_number)
        return job

    async def load_released_round(self, job: JobKeyRecord, round_number: int) -> ReleasedRound:
        if (record := job.rounds.get(round_number)) is None or record.release is None:
            await self._leadership.confirm()
            raise ConflictError(f"the latest released round is {job.released_round}, not {round_number}")
        if record.tag_key not in self._released_rounds:
            release = decode_message(await self._blobs.read_blob(record.release), api.Release)
            envelopes = (await self._load_ledger(job, round_number)).get_envelopes(release.contributions)
            scheme = MaskedScheme(await self._cache.load_descriptor(job), job.descriptor_digest or "")
            self._released_rounds[record.tag_key] = ReleasedRound(
                release,
                frozenset(list_masks(envelopes)),
                scheme.count_released_sums(round_number, release.contributions),
            )
        return self._released_rounds[record.tag_key]

    async def _load_ledger(self, job: JobKeyRecord, round_number: int) -> RoundLedger:
        record = job.rounds[round_number]
        if record.tag_key not in self._ledgers:
            ledger = RoundLedger(await self._cache.load_descriptor(job), record.tag_key)
            for digest in record.batches:
                ledger.add_envelopes(await self._cache.load_batch(digest))
            self._ledgers[record.tag_key] = ledger
        return self._ledgers[record.tag_key]

    async def _load_costs(self, job: JobKeyRecord) -> dict[str, tuple[float, RoundRanges]]:
        if job.private_key not in self._round_counts:
            data = await self._blobs.read_blob(job.round_counts) if job.round_counts else b"{}"
            self._round_counts[job.private_key] = decode_message(data, dict[str, tuple[float, RoundRanges]])
            for number in job.rounds:
                charge_round = await self._create_budget_check(job, number)
                for subject in (await self._load_ledger(job, number)).envelope_counts:
                    charge_round(subject)
        return self._round_counts[job.private_key]

    async def _create_budget_check(self, job: JobKeyRecord, round_number: int) -> Callable[[str], bool]:
        descriptor, costs = await self._cache.load_descriptor(job), await self._load_costs(job)

        def charge_round(subject: str) -> bool:
            if descriptor.guarantee is not None:
                cost, rounds = costs.get(subject, (0.0, ()))
                cost += compute_round_cost(descriptor, rounds, round_number)
                if cost > compute_max_cost(descriptor.guarantee.epsilon):
                    return False
                costs[subject] = (cost, add_round(rounds, round_number))
            return True

        return charge_round
