"""The issuer's process."""

import contextlib
import logging
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

from aiohttp import web
from prometheus_client import CollectorRegistry, Counter, Gauge

from fedlap.issuer.attestation import AttestationVerifier
from fedlap.issuer.challenges import Challenges
from fedlap.issuer.config import SETTINGS_FILE_NAME, IssuerCredentials, IssuerSettings, read_revoked_ids
from fedlap.issuer.profiles import decode_profiles, read_profile_list
from fedlap.issuer.registry import REGISTRY_FILE_NAME, DeviceRegistry
from fedlap.issuer.reporter import Reporter
from fedlap.protocol import issuer_messages as api
from fedlap.protocol.errors import ForbiddenError, UnauthenticatedError, UnavailableError
from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.protocol.revocation_messages import MAX_MESSAGE_SIZE_BYTES
from fedlap.runtime.config import CREDENTIALS_FILE_NAME
from fedlap.runtime.cpus import count_usable_cpus
from fedlap.runtime.node import create_expiry_gauge
from fedlap.runtime.server import create_monitoring_routes
from fedlap.runtime.tasks import run_all
from fedlap.security.certificates import get_expiry_unix_seconds
from fedlap.security.credentials import CredentialIssuer
from fedlap.security.machines import ISSUER_NAME
from fedlap.security.pem_files import read_server_chain
from fedlap.security.roles import USER_ROLES
from fedlap.security.signing_keys import encode_public_key, load_signing_key
from fedlap.security.tokens import TokenIssuer, TokenKey, TokenVerifier, create_token_id
from fedlap.storage.locks import lock_directory
from fedlap.storage.toml_files import load_toml_file
from fedlap.transport.access import PUBLIC, protect_route
from fedlap.transport.server import create_response, read_message, serve_https
from fedlap.transport.tls.session import create_server_context

_MAX_REQUEST_SIZE_BYTES = 32 * 2**10
# A problem's text names internal hosts, and anyone can send a request.
_PUBLIC_PROBLEM = "the issuer is not ready for this device; `fedlap issuer status` says why"

logger = logging.getLogger(__name__)


async def run_issuer(directory: Path) -> None:
    settings = load_toml_file(directory / SETTINGS_FILE_NAME, IssuerSettings)
    credentials = load_toml_file(directory / CREDENTIALS_FILE_NAME, IssuerCredentials)
    context = create_server_context(directory / "certificate.pem", directory / "key.pem")
    with (
        lock_directory(data_directory := directory / "data", f"an issuer is running on {data_directory}"),
        contextlib.closing(
            DeviceRegistry(data_directory / REGISTRY_FILE_NAME, settings, read_profile_list(directory))
        ) as registry,
        ThreadPoolExecutor(1, "registry") as executor,
    ):
        earlier_ids, later_ids = read_revoked_ids(directory)
        registry.revoke_hashes(map(hash_client_id, earlier_ids), is_upgraded=True)
        registry.revoke_hashes(map(hash_client_id, later_ids))
        issuer, address = (
            Issuer(settings, credentials, registry, executor),
            (settings.listen_host, settings.port),
        )
        chain = read_server_chain(directory / "certificate.pem", directory / "key.pem")
        create_expiry_gauge(issuer.metrics).labels("certificate").set(get_expiry_unix_seconds(chain))
        async with serve_https(issuer.create_routes(), address, context, count_usable_cpus(), issuer.metrics):
            logger.info("listening", extra={"node_id": ISSUER_NAME, "url": settings.url})
            await run_all(
                issuer.reporter.run(), *(item.refresh_continuously() for item in issuer.status_lists)
            )


def _create_verifier(credentials: IssuerCredentials) -> TokenVerifier:
    public_key = encode_public_key(load_signing_key(credentials.administration_key).public_key())
    own_key = TokenKey(name=ISSUER_NAME, public_key=public_key, roles=("device", "operator"))
    return TokenVerifier([own_key, *credentials.token_keys])


class Issuer:
    def __init__(
        self,
        settings: IssuerSettings,
        credentials: IssuerCredentials,
        registry: DeviceRegistry,
        executor: Executor,
    ) -> None:
        self._settings, self._credentials, self._registry = settings, credentials, registry
        self.reporter = Reporter(settings, credentials, registry, executor)
        self._challenges = Challenges()
        self._attestations = AttestationVerifier(settings.trusted)
        self.status_lists = list(self._attestations.status_lists.values())
        self._signers = {
            scope: TokenIssuer(party.private_key) for scope, party in credentials.parties.items()
        }
        self._verifier = _create_verifier(credentials)
        self._verifier.set_revocations(self.reporter.viewers.entries, self.reporter.viewers.confirm_identity)
        self._credential_verifier = TokenVerifier(
            TokenKey(name=ISSUER_NAME, public_key=key, roles=("device",))
            for key in credentials.list_credential_keys()
        )
        self.metrics = CollectorRegistry()
        self._replies = Counter("fedlap_issuer_replies", "Enrolments and renewals.", registry=self.metrics)
        Gauge("fedlap_issuer_devices", "Devices ever enrolled.", registry=self.metrics).set_function(
            lambda: registry.counters.device_count
        )
        Gauge("fedlap_issuer_problems", "Problems in `issuer status`.", registry=self.metrics).set_function(
            lambda: len(self._list_problems())
        )

    def create_routes(self) -> list[web.RouteDef]:
        routes = [
            web.post(api.CHALLENGE_PATH, self._send_challenge, roles=PUBLIC),
            web.post(api.ENROLMENT_PATH, self._enrol_device, roles=PUBLIC),
            web.get(api.STATUS_PATH, self._send_status, roles=USER_ROLES),
            web.post(api.REVOKED_DEVICES_PATH, self._revoke_devices),
            web.post(api.PROFILES_PATH, self._record_profiles),
            *create_monitoring_routes(
                ISSUER_NAME, self.metrics, lambda: not self.reporter.find_renewal_problem()
            ),
        ]
        return [protect_route(route, self._verifier) for route in routes]

    async def _send_challenge(self, request: web.Request) -> web.Response:
        return create_response(api.Challenge(self._challenges.create_challenge()))

    async def _enrol_device(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.EnrolmentRequest, _MAX_REQUEST_SIZE_BYTES)
        if not self._signers.keys() >= set(message.scopes):
            raise ForbiddenError(f"this issuer has only the scope {min(self._signers)}")
        if self.reporter.find_renewal_problem():
            raise UnavailableError(_PUBLIC_PROBLEM)
        self._challenges.validate_challenge(message.challenge)
        statement = api.create_statement(self._settings.url, message.scopes, message.challenge)
        try:
            device = self._attestations.verify_request(message, statement)
        except UnauthenticatedError as error:
            if self.reporter.find_clock_problem():  # A client exits after a 401, and retries after a 503.
                raise UnavailableError(_PUBLIC_PROBLEM) from error
            raise
        self._challenges.record_use(message.challenge)
        await self.reporter.call_registry(
            self._registry.admit_device,
            device,
            bool(self._registry.counters.lost_count) and self._was_enrolled(device.client_id, message),
            self.reporter.find_enrolment_problem() and _PUBLIC_PROBLEM,
        )
        self._replies.inc()
        return create_response(self._create_reply(device.client_id, message.scopes))

    def _was_enrolled(self, client_id: str, message: api.EnrolmentRequest) -> bool:
        try:
            return self._credential_verifier.verify_token(message.previous_credential, 0).subject == client_id
        except UnauthenticatedError:
            return False

    def _create_reply(self, client_id: str, scopes: tuple[api.Scope, ...]) -> api.EnrolmentReply:
        credentials, seconds, token, privacy = self._credentials, self._settings.lifetime_seconds, "", None
        token_id = create_token_id()
        if "token" in scopes:
            token = self._signers["token"].issue_token("device", client_id, seconds, token_id)
        if "credential" in scopes:
            issuer = CredentialIssuer(
                self._signers["credential"], credentials.sample_key, credentials.enrolment
            )
            privacy = issuer.enrol_client(client_id, seconds, token_id)
        return api.EnrolmentReply(seconds, token, privacy)

    async def _revoke_devices(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.RevokedDevices, MAX_MESSAGE_SIZE_BYTES)
        registry, call_registry = self._registry, self.reporter.call_registry
        await call_registry(registry.revoke_hashes, map(hash_client_id, message.client_ids))
        unknown_count = await call_registry(registry.count_unknown_devices, message.client_ids)
        return create_response(await self._get_status(unknown_count))

    async def _record_profiles(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.ChangedProfiles, MAX_MESSAGE_SIZE_BYTES)
        await self.reporter.call_registry(self._registry.record_profiles, decode_profiles(message.records))
        return create_response(await self._get_status())

    async def _send_status(self, request: web.Request) -> web.Response:
        return create_response(await self._get_status())

    async def _get_status(self, unknown_count: int = 0) -> api.IssuerStatus:
        counts, settings = await self.reporter.count_devices(), self._settings
        return api.IssuerStatus(
            counts.device_count,
            counts.active_count,
            self._registry.counters.revoked_count,
            self._registry.counters.lost_count,
            settings.max_devices,
            settings.max_devices_per_hour,
            settings.lifetime_seconds,
            self._list_problems(),
            unknown_count,
            self._registry.counters.profile_record_count,
        )

    def _list_problems(self) -> tuple[str, ...]:
        problems = (
            self.reporter.find_renewal_problem() or self.reporter.find_enrolment_problem(),
            self.reporter.find_clock_problem(),
            *(item.find_problem() for item in self.status_lists),
            self._registry.find_exceeded_cap(),
            self._registry.find_shared_ids(),
            None if self._settings.trusted else "the issuer trusts nobody: run `fedlap issuer trust`",
        )
        return tuple(filter(None, problems))
