"""Devices that enrol, renew, use their tokens and are revoked, and the check of what they were answered."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import jwt

from benchmarks.promise_check.events import DeviceRevoked, EnrolmentEnded, Event, TokenUsed, write_event
from benchmarks.promise_check.http_requests import TIMEOUT_SECONDS, Requester
from fedlap.client import AttestationToken, load_bootstrap
from fedlap.client.bootstrap import request_profile
from fedlap.operations.cluster.provisioning import load_topology
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import ConflictError, ForbiddenError, UnauthenticatedError, UnavailableError
from fedlap.security.signing_keys import create_signing_key
from fedlap.security.tokens import read_unverified_claims
from fedlap.transport.config import AccessProfile

BOOTSTRAP_FILE_NAME = "fleet.toml"
# Short, so that tokens expire during a run.
LIFETIME_SECONDS = 30.0
_KEY_FILE_NAME = "attestation-key.pem"
_DEVICE_COUNT = 3
_REVOCATION_INTERVAL_SECONDS = 3.0
# A token's times are whole seconds.
_ROUNDING_SECONDS = 1.0


def create_issuer(cluster_directory: Path) -> Path:
    """Return the directory of an issuer that trusts a new attestation service."""
    directory, key = (
        issuers.create_issuer(cluster_directory, lifetime_seconds=LIFETIME_SECONDS),
        create_signing_key(),
    )
    (path := cluster_directory / _KEY_FILE_NAME).write_text(key.public)
    issuers.trust_attester(cluster_directory, "service", path)
    path.write_text(key.private)
    issuers.write_bootstrap_file(cluster_directory, cluster_directory / BOOTSTRAP_FILE_NAME)
    return directory


async def enrol_device(
    cluster_directory: Path, record_directory: Path, client_id: str
) -> AccessProfile | None:
    """Ask the issuer once, and record its answer."""
    key = jwt.Key.load((cluster_directory / _KEY_FILE_NAME).read_text(), "EdDSA")
    claims, start_time = {"sub": client_id, "aud": "fedlap-enrolment"}, time.time()
    attestation = AttestationToken(
        lambda nonce: jwt.encode(claims | {"nonce": nonce, "exp": int(start_time) + 600}, key)
    )
    bootstrap = load_bootstrap(cluster_directory / BOOTSTRAP_FILE_NAME, attestation)
    try:
        profile, _ = await asyncio.wait_for(request_profile(bootstrap), TIMEOUT_SECONDS)
    except (ForbiddenError, UnauthenticatedError) as error:
        write_event(record_directory, EnrolmentEnded(time.time(), start_time, client_id, None, str(error)))
        return None
    except (ConflictError, UnavailableError, TimeoutError):  # A restart ends the issuer's challenges.
        return None
    subject = read_unverified_claims(profile.token).sub
    write_event(record_directory, EnrolmentEnded(time.time(), start_time, client_id, subject))
    return profile


class EnrolledDevices:
    """A revoked device keeps trying, and a new one joins in its place."""

    def __init__(self, cluster_directory: Path, record_directory: Path) -> None:
        self._directories = cluster_directory, record_directory
        self._requester = Requester(cluster_directory / "operator.toml")
        self._urls = [peer.url for peer in load_topology(cluster_directory).aggregators]
        self._client_ids = [f"enrolled-{index}" for index in range(_DEVICE_COUNT)]
        self._tokens: list[tuple[str, str, float, float]] = []
        """Each with its client, and the start and the end of its request."""

    async def run_devices(self) -> None:
        """Run until cancelled."""
        await asyncio.gather(self._renew_tokens(), self._use_tokens(), self._revoke_devices())

    def _choose_client(self) -> str:
        return random.choice(self._client_ids[-random.choice((_DEVICE_COUNT, 2 * _DEVICE_COUNT, 1000)) :])

    async def _renew_tokens(self) -> None:
        while True:
            client_id, start_time = self._choose_client(), time.time()
            if profile := await enrol_device(*self._directories, client_id):
                self._tokens.append((profile.token, client_id, start_time, time.time()))
            await asyncio.sleep(0.3)

    async def _use_tokens(self) -> None:
        while True:
            await asyncio.sleep(0.15)
            if not self._tokens:
                continue
            token, client_id, *issue_times = random.choice(self._tokens[-random.choice((20, 100)) :])
            url, start_time = random.choice(self._urls), time.time()
            status, _ = await asyncio.to_thread(
                self._requester.send_request,
                "GET",
                f"{url}/v1/uploads/{'0' * 64}",
                headers={"Authorization": f"Bearer {token}"},
            )
            if status not in (0, 503):
                event = TokenUsed(time.time(), start_time, client_id, url, status, *issue_times)
                write_event(self._directories[1], event)

    async def _revoke_devices(self) -> None:
        for index in itertools.count():
            await asyncio.sleep(_REVOCATION_INTERVAL_SECONDS)
            client_id, start_time = self._client_ids[index], time.time()
            self._client_ids.append(f"enrolled-{index + _DEVICE_COUNT}")
            write_event(self._directories[1], DeviceRevoked(start_time, client_id, is_confirmed=False))
            while True:
                with contextlib.suppress(UnavailableError):
                    await issuers.revoke_devices(self._directories[0], [client_id])
                    break
                await asyncio.sleep(0.5)
            write_event(self._directories[1], DeviceRevoked(time.time(), client_id, is_confirmed=True))


def check_enrolments(events: Sequence[Event]) -> Iterator[str]:
    """Only revoked devices and expired tokens are refused, and all of them. The times are one host's."""
    revocations = [event for event in reversed(events) if isinstance(event, DeviceRevoked)]
    start_times = {item.client_id: item.time for item in revocations}
    end_times = {item.client_id: item.time for item in revocations if item.is_confirmed}
    for event in events:
        if not isinstance(event, EnrolmentEnded | TokenUsed):
            continue
        may_refuse = event.time > start_times.get(event.client_id, math.inf)
        must_refuse = event.start_time > end_times.get(event.client_id, math.inf)
        if isinstance(event, EnrolmentEnded):
            subject, is_refused = f"the enrolment of {event.client_id}", event.subject is None
            if event.subject not in (None, event.client_id):
                yield f"{subject} got a token of {event.subject}"
        else:
            subject, is_refused = f"a token of {event.client_id} at {event.url}", event.status != 403
            may_refuse |= event.time > event.issue_start_time + LIFETIME_SECONDS - _ROUNDING_SECONDS
            must_refuse |= event.start_time > event.issue_end_time + LIFETIME_SECONDS + _ROUNDING_SECONDS
        if is_refused and not may_refuse:
            yield f"{subject} was refused at {event.time}, before any revocation or expiry"
        elif must_refuse and not is_refused:
            yield f"{subject} was accepted at {event.time}, after a revocation or expiry"
