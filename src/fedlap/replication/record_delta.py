"""A record as its difference from the receiver's. No I/O.

Only whole comma-separated fields match. With a compressor, a chosen job id would reveal a key that shares
its record, one byte at a time, through the length of the message.
"""

from msgspec.structs import replace

from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.replication.messages import Record, RecordDelta

_MIN_MATCH_BYTES = 16


def create_delta(base: Record, record: Record) -> RecordDelta:
    base_bytes = _encode_record(base)
    base_fields = base_bytes.split(b",")
    indexes = {field: index for index, field in enumerate(base_fields)}
    fields = _encode_record(record).split(b",")
    parts: list[bytes | tuple[int, int]] = []
    literal_start = index = 0
    while index < len(fields):
        start = stop = indexes.get(fields[index], len(base_fields))
        max_stop = min(len(base_fields), start + len(fields) - index)
        while stop < max_stop and base_fields[stop] == fields[index + stop - start]:
            stop += 1
        if sum(map(len, base_fields[start:stop])) < _MIN_MATCH_BYTES:
            index += 1
            continue
        if literal_start < index:
            parts.append(b",".join(fields[literal_start:index]))
        parts.append((start, stop))
        literal_start = index = index + stop - start
    if literal_start < index:
        parts.append(b",".join(fields[literal_start:]))
    return RecordDelta(compute_digest(base_bytes), tuple(parts))


def apply_delta(base: Record, delta: RecordDelta) -> Record:
    """Raise ConflictError if `delta` has another base."""
    base_bytes = _encode_record(base)
    if compute_digest(base_bytes) != delta.base_digest:
        raise ConflictError(f"record {base.position} is not the base of the delta")
    fields = base_bytes.split(b",")
    parts = (part if isinstance(part, bytes) else b",".join(fields[slice(*part)]) for part in delta.parts)
    header, separator, payload = b",".join(parts).partition(b"\n")
    return replace(decode_message(header, Record), payload=payload if separator else None)


def _encode_record(record: Record) -> bytes:
    header = encode_message(replace(record, payload=None))
    return header if record.payload is None else header + b"\n" + record.payload
