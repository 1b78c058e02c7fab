"""Gets and renews a client's profile at the issuers that the fleet's bootstrap file names."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from fedlap.client.access import TokenSource
from fedlap.client.attestation import AndroidKeystore, Attestation, DeviceKey, LoadedAttestation
from fedlap.client.store.checked_files import encode_with_checksum, read_checked_file
from fedlap.protocol import issuer_messages as api
from fedlap.protocol.encoding import MessageT, compute_digest, encode_message
from fedlap.protocol.errors import FedlapError, ForbiddenError, InvalidInputError, UnauthenticatedError
from fedlap.protocol.periods import contains_whole_periods
from fedlap.protocol.privacy import Enrolment, PrivacyPolicy
from fedlap.runtime.retry import Backoff
from fedlap.security.tokens import read_unverified_claims
from fedlap.storage.durable import SECRET_FILE_MODE, write_file_durably
from fedlap.storage.toml_files import load_toml_file
from fedlap.transport.config import (
    AccessProfile,
    BootstrapFile,
    IssuerAddress,
    KeyHolderSection,
    OperatorSection,
)
from fedlap.transport.http_client import HttpClient, create_client_context, read_reply

PROFILE_FILE_NAME = "issued_profile.json"
_REFUSALS = (UnauthenticatedError, ForbiddenError, InvalidInputError)
_RETRY_RANGE_SECONDS = (1.0, 600.0)
_TIMEOUT_SECONDS = 30.0
_MAX_REPLY_SIZE_BYTES = 2**16
# A timer stops while the device sleeps.
_POLL_SECONDS = 60.0

logger = logging.getLogger(__name__)


class Bootstrap(NamedTuple):
    """Takes the place of an access profile."""

    key_holders: KeyHolderSection
    operator: OperatorSection
    attestation: Attestation


class _IssuedProfile(msgspec.Struct, frozen=True):
    profile: AccessProfile
    source_digest: str
    """Of the bootstrap file and the device's certificates."""
    received_at: float
    """On the device's clock, so that a wrong one shifts no renewal."""
    lifetime_seconds: float

    def compute_renewal_delay(self) -> float:
        age_seconds = time.time() - self.received_at
        return max(self.lifetime_seconds / 2 - age_seconds, 0.0) if age_seconds >= 0 else 0.0


def load_bootstrap(path: Path, attestation: Attestation) -> Bootstrap:
    content = load_toml_file(path, BootstrapFile)
    if content.key_holders is None or content.operator is None:
        raise InvalidInputError(f"{path} {content.describe_missing_part()}")
    return Bootstrap(content.key_holders, content.operator, attestation)


def restrict_enrolment(enrolment: Enrolment, limit: PrivacyPolicy) -> Enrolment:
    """Return `enrolment` with the stricter value of each term."""
    is_period_stricter = contains_whole_periods(enrolment.budget_period, limit.budget_period)
    policy = PrivacyPolicy(
        min_sum_size=max(enrolment.min_sum_size, limit.min_sum_size),
        min_noise=max(enrolment.min_noise, limit.min_noise),
        max_epsilon=min(enrolment.job_epsilon, limit.job_epsilon),
        max_total_epsilon=min(enrolment.total_epsilon, limit.total_epsilon),
        budget_period=enrolment.budget_period if is_period_stricter else limit.budget_period,
        budget_start=limit.budget_start
        and enrolment.budget_start
        and max(limit.budget_start, enrolment.budget_start),
    )
    return replace(enrolment, **asdict(policy))


async def _load_attestation(attestation: Attestation) -> LoadedAttestation:
    return await asyncio.to_thread(attestation) if callable(attestation) else attestation


def _create_profile(bootstrap: Bootstrap, token: str, enrolment: Enrolment | None) -> AccessProfile:
    privacy = restrict_enrolment(enrolment or Enrolment(), bootstrap.key_holders.policy)
    operator = bootstrap.operator
    return AccessProfile(operator.coordinator_urls, operator.ca_certificate, token, privacy=privacy)


async def request_profile(bootstrap: Bootstrap, previous_credential: str = "") -> tuple[AccessProfile, float]:
    """Attest the device to each issuer. Return the profile, and its lifetime in seconds."""
    key_holders, operator = bootstrap[:2]
    attestation = await _load_attestation(bootstrap.attestation)
    is_shared = key_holders.issuer == operator.issuer
    scopes: tuple[api.Scope, ...] = ("credential", "token") if is_shared else ("credential",)
    reply = await _request_scopes(key_holders.issuer, scopes, attestation, previous_credential)
    token_reply = reply if is_shared else await _request_scopes(operator.issuer, ("token",), attestation, "")
    enrolment = reply.privacy or Enrolment()
    subjects = {read_unverified_claims(token).sub for token in (token_reply.token, enrolment.credential)}
    if len(subjects) > 1:
        raise InvalidInputError(
            f"the issuers need one id_field, but call this device {' and '.join(subjects)}"
        )
    profile = _create_profile(bootstrap, token_reply.token, enrolment)
    return profile, min(reply.lifetime_seconds, token_reply.lifetime_seconds)


async def _request_scopes(
    issuer: IssuerAddress,
    scopes: tuple[api.Scope, ...],
    attestation: LoadedAttestation,
    previous_credential: str,
) -> api.EnrolmentReply:
    async def post_message(path: str, message: object, reply_type: type[MessageT]) -> MessageT:
        headers = {"Content-Type": "application/json"}
        async with (
            asyncio.timeout(_TIMEOUT_SECONDS),
            http.request(
                "POST", issuer.url + path, data=encode_message(message), headers=headers
            ) as response,
        ):
            return await read_reply(response, reply_type, _MAX_REPLY_SIZE_BYTES)

    async with HttpClient(create_client_context(issuer.ca_certificate), "none") as http:
        challenge = (await post_message(api.CHALLENGE_PATH, None, api.Challenge)).challenge
        statement = api.create_statement(issuer.url, scopes, challenge)
        request = api.EnrolmentRequest(challenge, scopes, previous_credential=previous_credential)
        if isinstance(attestation, AndroidKeystore):
            digest = bytes.fromhex(compute_digest(statement))
            attestation = await asyncio.to_thread(attestation.generate_key, digest)
        if isinstance(attestation, DeviceKey):
            signature = await asyncio.to_thread(attestation.sign, statement)
            request = replace(request, certificate_chain=attestation.certificate_chain, signature=signature)
        else:
            token = await asyncio.to_thread(attestation.fetch_token, compute_digest(statement))
            request = replace(request, attestation_token=token)
        return await post_message(api.ENROLMENT_PATH, request, api.EnrolmentReply)


class ProfileRenewer:
    """It keeps the latest profile in the client's directory, so that a start needs no issuer."""

    def __init__(self, bootstrap: Bootstrap, directory: Path) -> None:
        self._bootstrap, self._path = bootstrap, directory.absolute() / PROFILE_FILE_NAME
        self._issued: _IssuedProfile | None = None
        """It may have another source, and then only shows the issuer that the device is not new."""

    async def load_profile(self) -> AccessProfile:
        """Return the stored profile, or else wait for a new one. Raise an issuer's refusal."""
        self._issued = await asyncio.to_thread(self._read_stored_profile)
        with contextlib.suppress(Exception):  # The renewal calls a failed callback again, and reports it.
            if self._issued and self._issued.source_digest == (await self._load_source())[1]:
                return self._issued.profile
        return await self._retry_renewal(_REFUSALS)

    def _read_stored_profile(self) -> _IssuedProfile | None:
        try:
            issued, has_checksum = read_checked_file(self._path, _IssuedProfile)
            read_unverified_claims(token := issued.profile.token)
        except (OSError, FedlapError):
            return None
        if has_checksum:
            return issued
        # Release 0.5.0 wrote none. Such a profile serves until an immediate renewal has succeeded.
        profile = _create_profile(self._bootstrap, token, issued.profile.privacy)
        return replace(issued, profile=profile, lifetime_seconds=0.0)

    async def _load_source(self) -> tuple[Bootstrap, str]:
        """Return the bootstrap with the device's current certificates, and its digest."""
        attestation = await _load_attestation(self._bootstrap.attestation)
        chain = attestation.certificate_chain if isinstance(attestation, DeviceKey) else ""
        digest = compute_digest(encode_message((*self._bootstrap[:2], chain)))
        return self._bootstrap._replace(attestation=attestation), digest

    async def renew_profile(self) -> AccessProfile:
        """The TokenHook of the client."""
        privacy = self._issued.profile.privacy if self._issued else None
        bootstrap, source_digest = await self._load_source()
        try:
            profile, seconds = await request_profile(bootstrap, privacy.credential if privacy else "")
        except ForbiddenError as error:
            raise UnauthenticatedError(str(error)) from error
        self._issued = _IssuedProfile(profile, source_digest, time.time(), seconds)
        logger.info("enrolled as %s for %g h", read_unverified_claims(profile.token).sub, seconds / 3600)
        try:
            data = encode_with_checksum(self._issued)
            await asyncio.to_thread(write_file_durably, self._path, data, mode=SECRET_FILE_MODE)
        except OSError as error:
            logger.warning("the next start needs the issuer, because the profile is not saved: %s", error)
        return profile

    async def renew_continuously(self, tokens: TokenSource) -> None:
        while True:
            while self._issued and (seconds := self._issued.compute_renewal_delay()):
                await asyncio.sleep(min(seconds, _POLL_SECONDS))
            tokens.adopt_profile(await self._retry_renewal(()))

    async def _retry_renewal(self, final_errors: tuple[type[Exception], ...]) -> AccessProfile:
        backoff = Backoff(*_RETRY_RANGE_SECONDS)
        while True:
            try:
                return await self.renew_profile()
            except final_errors:
                raise
            except Exception as error:  # A callback may raise anything, as while the keystore is locked.
                seconds = backoff.compute_delay(getattr(error, "retry_after_seconds", None))
                logger.warning("the enrolment failed, and is retried in %.0f s: %r", seconds, error)
                await asyncio.sleep(seconds)
