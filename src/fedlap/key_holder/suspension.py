"""The deletion of a key that its cluster can undo. See journal/bugs/new-copy-deletes-live-keys.md.

Only the coordinators' own disks hold a job's recovery key, and no backup does. So the ciphertext is as good
as deleted if those disks are lost, and the job continues if they return.
"""

import secrets

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedlap.key_holder.state import JobKeyRecord, SuspendedJob
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import IntegrityError
from fedlap.replication.blobs import ReplicaBlobs

_NONCE_SIZE_BYTES = 12


class _Plaintext(msgspec.Struct, frozen=True):
    job: JobKeyRecord
    blobs: list[bytes]
    cost_digests: tuple[str, ...]


async def encrypt_job(blobs: ReplicaBlobs, job: JobKeyRecord, cost_digests: tuple[str, ...]) -> SuspendedJob:
    """`cost_digests` identify the link that archives the costs of `job`, if it has any."""
    contents = [await blobs.read_blob(digest) for digest in job.list_blobs() if digest]
    nonce, plaintext = (
        secrets.token_bytes(_NONCE_SIZE_BYTES),
        encode_message(_Plaintext(job, contents, cost_digests)),
    )
    return SuspendedJob(
        job_id=job.job_id,
        envelope_key=job.envelope_key,
        ciphertext=await blobs.write_blob(nonce + AESGCM(job.recovery_key).encrypt(nonce, plaintext, None)),
        spending=job.spending,
        has_rounds=bool(job.rounds),
    )


async def decrypt_job(
    blobs: ReplicaBlobs, job: SuspendedJob, recovery_key: bytes
) -> tuple[JobKeyRecord, tuple[str, ...]]:
    """Write the blobs of `job` again, and return the arguments of encrypt_job."""
    data = await blobs.read_blob(job.ciphertext)
    try:
        plaintext = AESGCM(recovery_key).decrypt(data[:_NONCE_SIZE_BYTES], data[_NONCE_SIZE_BYTES:], None)
    except (InvalidTag, ValueError):
        raise IntegrityError(f"recovery_key does not decrypt the key of job {job.job_id}") from None
    content = decode_message(plaintext, _Plaintext)
    for blob in content.blobs:
        await blobs.write_blob(blob)
    return content.job, content.cost_digests
