"""The stored form of the service state: a payload of bounded size, and the index blobs that it names.

Any field of type `Log[...]` in the state is a durable log. The payload holds only its `LogReference`.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar, get_args, get_origin

import msgspec
from msgspec.structs import replace

from fedlap.coordinator.state.service_state import Cohort, JobRecord, ServiceState
from fedlap.protocol.encoding import Digest, compute_digest, decode_message, encode_message
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.log import IndexBlob, Log, LogLoader, LogReference

ValueT = TypeVar("ValueT")


class _Header(msgspec.Struct):
    format_version: Literal[1, 2, 3]


class _Payload(msgspec.Struct, kw_only=True):
    format_version: Literal[2, 3] = 3
    state: ServiceState
    """Its `jobs` has only the running and paused jobs."""
    other_jobs: Digest
    """Index blob of the queued and ended jobs, which no round changes."""
    job_indexes: tuple[int, ...] = ()
    """The index of each of `state.jobs` among all jobs."""
    current_job_index: int | msgspec.UnsetType = msgspec.UNSET
    """In format 2, whose `state` has at most one job."""


class _JobsPayload(msgspec.Struct):
    other_jobs: Digest | None = None


class _RevocationState(msgspec.Struct):
    revocations: LogReference[str] = LogReference()
    awaited_aggregator_ids: tuple[str, ...] | None = None


class _RevocationPayload(msgspec.Struct):
    state: _RevocationState


@dataclass
class EncodedState:
    payload: bytes = b""
    blobs: list[str] = field(default_factory=list)
    indexes: list[str] = field(default_factory=list)
    new_indexes: list[bytes] = field(default_factory=list)
    """Index blobs that must be written before the record."""


def is_format_1(payload: bytes) -> bool:
    return decode_message(payload, _Header).format_version == 1


def decode_other_jobs_digest(payload: bytes) -> str | None:
    return decode_message(payload, _JobsPayload).other_jobs


def decode_awaited_aggregator_ids(payload: bytes | None) -> tuple[str, ...] | None:
    return decode_message(payload, _RevocationPayload).state.awaited_aggregator_ids if payload else None


class StateCodec:
    """Encodes and decodes successive states at the cost of what differs between them."""

    def __init__(self, read_blob: Callable[[str], Awaitable[bytes]]) -> None:
        self._read_blob = read_blob
        self._logs = LogLoader(read_blob, keeps_data=True)
        self._other_jobs: tuple[str | None, tuple[JobRecord, ...]] = (None, ())
        self._other_jobs_data = b""
        self._decoded_state = ServiceState()
        """Keeps the segments of the latest state in the loader."""

    def encode_state(self, state: ServiceState, is_stored: Callable[[str], bool]) -> EncodedState:
        started_jobs = tuple(job for job in state.jobs if job.is_started)
        other_jobs = tuple(job for job in state.jobs if not job.is_started)
        encoded = EncodedState()
        digest, stored_jobs = self._other_jobs
        if digest is None or other_jobs != stored_jobs or not is_stored(digest):
            nested = EncodedState(new_indexes=encoded.new_indexes)
            content = msgspec.Raw(_encode_value(other_jobs, other_jobs, nested, is_stored))
            index = IndexBlob(indexes=tuple(nested.indexes), blobs=tuple(nested.blobs), content=content)
            encoded.new_indexes.append(encode_message(index))
            digest = compute_digest(encoded.new_indexes[-1])
            self._other_jobs, self._other_jobs_data = (digest, other_jobs), encoded.new_indexes[-1]
        encoded.indexes.append(digest)
        payload = _Payload(
            state=replace(state, jobs=tuple(map(_join_cohorts, started_jobs))),
            other_jobs=digest,
            job_indexes=tuple(index for index, job in enumerate(state.jobs) if job.is_started),
        )
        encoded.payload = _encode_value(payload, started_jobs, encoded, is_stored)
        return encoded

    def encode_decoded_indexes(self) -> list[bytes]:
        """Return the index blobs of the latest decoded state as they were stored. A thread may call this."""
        encoded = EncodedState(new_indexes=[self._other_jobs_data])
        _encode_value(self._decoded_state, (), encoded, lambda digest: False)
        return encoded.new_indexes

    async def decode_state(self, payload: bytes | None) -> ServiceState:
        if not payload:
            return ServiceState()
        if is_format_1(payload):
            state = await self._decode_value(payload, ServiceState)
            # Format 1 lacks this setting, whose default does not describe its jobs.
            jobs = tuple(
                replace(job, spec=replace(job.spec, revision_precision="full")) for job in state.jobs
            )
            return replace(state, jobs=jobs, ended_job_ids=Log(job.job_id for job in jobs if job.has_ended))
        stored = await self._decode_value(payload, _Payload)
        digest, jobs = self._other_jobs
        if digest != stored.other_jobs:
            data = await self._read_blob(stored.other_jobs)
            jobs = (await self._decode_value(data, IndexBlob[tuple[JobRecord, ...]])).content
            self._other_jobs, self._other_jobs_data = (stored.other_jobs, jobs), data
        all_jobs, only_index = list(jobs), stored.current_job_index
        indexes = stored.job_indexes if only_index is msgspec.UNSET else (only_index,)
        for index, job in zip(indexes, stored.state.jobs, strict=False):
            all_jobs.insert(index, _split_cohorts(job))
        self._decoded_state = replace(stored.state, jobs=tuple(all_jobs))
        return self._decoded_state

    async def decode_revocations(self, payload: bytes) -> Log[str]:
        """Return those of a payload of the current format, without the cost of its jobs' histories."""
        return await self._logs.load_log(decode_message(payload, _RevocationPayload).state.revocations, str)

    async def _decode_value(self, data: bytes, value_type: type[ValueT]) -> ValueT:
        unlinked_logs: list[tuple[Log[Any], str | None, Any]] = []

        def decode_log(log_type: Any, value: object) -> Log[Any]:
            (entry_type,) = get_args(log_type) or (str,)
            # Format 1 stored all entries as a list.
            fields = {"tail": value} if isinstance(value, list) else value
            reference = msgspec.convert(fields, LogReference[entry_type])  # type: ignore[valid-type]
            log: Log[Any] = (get_origin(log_type) or log_type)(reference.tail)
            if reference.head is not None:
                unlinked_logs.append((log, reference.head, entry_type))
            return log

        try:
            value = msgspec.json.decode(data, type=value_type, dec_hook=decode_log)
        except msgspec.DecodeError as error:
            raise IntegrityError(f"the stored service state is invalid: {error}") from error
        for log, head_digest, entry_type in unlinked_logs:
            log.head = await self._logs.load_segments(head_digest, entry_type)
        return value


def _join_cohorts(job: JobRecord) -> JobRecord:
    """Make each cohort one field, so that a record's delta takes no time per client. No id has a space."""
    return replace(
        job, cohorts=tuple(Cohort(item.round, (" ".join(item.client_ids),)) for item in job.cohorts)
    )


def _split_cohorts(job: JobRecord) -> JobRecord:
    """Releases until 0.5.0 stored one field per client, which this leaves as it is."""
    cohorts = (Cohort(item.round, tuple(" ".join(item.client_ids).split())) for item in job.cohorts)
    return replace(job, cohorts=tuple(cohorts))


def _encode_value(
    value: object, jobs: tuple[JobRecord, ...], encoded: EncodedState, is_stored: Callable[[str], bool]
) -> bytes:
    """Return `value` as JSON, and add the references of its logs and of `jobs` to `encoded`."""

    def encode_log(log: Log[Any]) -> LogReference[Any]:
        if log.head is not None:
            encoded.indexes.append(log.head.digest)
        if log.references_blobs:
            encoded.blobs += log.tail
        encoded.new_indexes += log.encode_new_segments(is_stored)
        return log.reference

    encoded.blobs += [digest for job in jobs for digest in job.list_working_blobs()]
    return msgspec.json.encode(value, enc_hook=encode_log)
