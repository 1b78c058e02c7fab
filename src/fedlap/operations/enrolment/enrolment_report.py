"""Sends the enrolment registry's summary to running key holders, and records their revocations in it."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedlap.operations.enrolment.enrolment_registry import (
    list_recorded_chunk_ids,
    load_enrolments,
    record_revocation,
)
from fedlap.operations.operator_client import ADVISORY_TIMEOUT_SECONDS, open_operator_client
from fedlap.protocol.errors import FedlapError

UNSENT_COUNT_WARNING = (
    "The key holders did not answer. They learn the number of enrolled clients when their "
    "directories are copied, or from `fedlap key-holder status`."
)


def send_enrolments(directory: Path, profile_path: Path) -> bool:
    """Return whether the key holders of `directory` have its summary. An event loop may be running."""
    if not (enrolled := load_enrolments(directory)).count:
        return True

    async def send_summary() -> None:
        async with asyncio.timeout(ADVISORY_TIMEOUT_SECONDS), open_operator_client(profile_path) as client:
            await client.send_enrolled_count(enrolled.count, enrolled.summary)

    try:
        with ThreadPoolExecutor(1) as executor:
            executor.submit(asyncio.run, send_summary()).result()
    except (FedlapError, TimeoutError):
        return False
    return True


async def record_missing_revocations(directory: Path, profile_path: Path) -> None:
    """Record the entries that reached the key holders without `directory`."""
    async with open_operator_client(profile_path) as client:
        async with asyncio.timeout(ADVISORY_TIMEOUT_SECONDS):
            chunk_ids = set(await client.list_revocation_chunks()) - list_recorded_chunk_ids(directory)
        entries = [entry for key in sorted(chunk_ids) for entry in await client.read_revocation_chunk(key)]
    if entries:
        record_revocation(directory, *entries, chunk_ids=chunk_ids)
