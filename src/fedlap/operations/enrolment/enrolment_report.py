"""Sends the enrolment registry's changes to running key holders and their issuer, and records revocations."""

import asyncio
import contextlib
import logging
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedlap.issuer.profiles import encode_profiles
from fedlap.operations.enrolment.enrolment_registry import (
    get_received_count,
    list_recorded_chunk_ids,
    list_unsent_expiries,
    load_enrolments,
    record_revocation,
    record_sent_expiries,
)
from fedlap.operations.enrolment.issuer_files import call_issuer
from fedlap.operations.operator_client import ADVISORY_TIMEOUT_SECONDS, open_operator_client
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.issuer_messages import PROFILES_PATH, ChangedProfiles
from fedlap.protocol.revocation_messages import MAX_BATCH_LENGTH
from fedlap.security.authority import Authority

UNSENT_COUNT_WARNING = (
    "The key holders did not answer. They learn the number of enrolled clients when their "
    "directories are copied, or from `fedlap key-holder status`."
)

logger = logging.getLogger(__name__)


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


def send_changed_profiles(directory: Path, issuer_directory: Path, authority: Authority) -> None:
    """Tell the issuer which clients the key holders of `directory` count. An event loop may be running."""

    async def send_batch(expiries: list[tuple[str, float]]) -> None:
        previous_count, message = get_received_count(directory), ChangedProfiles(encode_profiles(expiries))
        status = await call_issuer(
            issuer_directory, authority, "POST", PROFILES_PATH, message, ADVISORY_TIMEOUT_SECONDS
        )
        record_sent_expiries(directory, expiries, previous_count, status.profile_record_count)

    async def send_batches() -> None:
        if get_received_count(directory) and not list_unsent_expiries(directory, 1):
            with contextlib.suppress(FedlapError):  # The next command checks again.
                await send_batch([])  # The reply shows whether the issuer has lost earlier batches.
        while expiries := list_unsent_expiries(directory, MAX_BATCH_LENGTH):
            await send_batch(expiries)

    try:
        with ThreadPoolExecutor(1) as executor:
            executor.submit(asyncio.run, send_batches()).result()
    except FedlapError as error:
        logger.warning(
            "The issuer lacks the latest profiles, so a device that it also enrols counts twice in "
            "the default fleet_size until `fedlap key-holder status` reaches it: %s",
            error,
        )


async def record_missing_revocations(directory: Path, profile_path: Path) -> None:
    """Record the entries that reached the key holders without `directory`."""
    async with open_operator_client(profile_path) as client:
        async with asyncio.timeout(ADVISORY_TIMEOUT_SECONDS):
            chunk_ids = set(await client.list_revocation_chunks()) - list_recorded_chunk_ids(directory)
        entries = [entry for key in sorted(chunk_ids) for entry in await client.read_revocation_chunk(key)]
    if entries:
        record_revocation(directory, *entries, chunk_ids=chunk_ids)
