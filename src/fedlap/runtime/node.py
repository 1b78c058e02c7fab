"""What every server process has: configuration, credentials, an HTTP client and metrics."""

import asyncio
import contextlib
import dataclasses
import functools
import gc
import resource
import shutil
import signal
import sys
from collections.abc import AsyncIterator, Coroutine
from pathlib import Path
from typing import IO, Any

import uvloop
from prometheus_client import CollectorRegistry, Gauge

from fedlap.runtime.config import NodeConfig, load_node_config
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.logs import configure_logging, flush_logs
from fedlap.security.authority import NodeCredentials
from fedlap.security.certificates import encode_certificates, get_expiry_unix_seconds, load_certificates
from fedlap.security.files import load_node_credentials
from fedlap.security.pem_files import read_certificates, read_server_chain
from fedlap.security.tokens import TokenVerifier, bind_token, read_unverified_claims
from fedlap.storage.locks import lock_directory
from fedlap.transport.config import load_access_profile
from fedlap.transport.http_client import NODE_KEEPALIVE_SECONDS, HttpClient, create_client_context, get_origin
from fedlap.transport.server_identity import IDENTITY_PATH, create_request_class

_MAX_OPEN_FILES = 2**20
_MAX_CACHED_PROOFS = 1024
# A busy event loop keeps the interpreter lock this long from a thread that returns from a kernel or from I/O.
# At the default of 5 ms, it can starve the thread. See journal/commit-pipeline.md.
_SWITCH_INTERVAL_SECONDS = 0.0005


@dataclasses.dataclass(frozen=True)
class NodeContext:
    config: NodeConfig
    credentials: NodeCredentials
    verifier: TokenVerifier
    http: HttpClient
    """Sends the node's token."""
    key_holders: KeyHolderClient
    metrics: CollectorRegistry


@contextlib.asynccontextmanager
async def open_node(directory: Path) -> AsyncIterator[NodeContext]:
    """Load the node in `directory` and lock its data directory against a second process."""
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    config = load_node_config(directory)
    credentials = load_node_credentials(config.credentials_path)
    profile_path = config.key_holder_profile_path
    profile = load_access_profile(profile_path) if profile_path.exists() else None
    verifier = _create_verifier(config, credentials)
    key_holders = KeyHolderClient(
        profile,
        credentials.sample_key,
        bool(config.operator_holds_keys),
        verifier,
        bool(config.site),
        credentials.sample_key_fingerprint,
    )
    with lock_data_directory(config):
        async with (
            create_node_client(config, credentials, verifier) as http,
            contextlib.aclosing(key_holders),
        ):
            yield NodeContext(
                config,
                credentials,
                verifier,
                http,
                key_holders,
                _create_registry(config, credentials),
            )


def create_node_client(
    config: NodeConfig, credentials: NodeCredentials, verifier: TokenVerifier | None = None
) -> HttpClient:
    """The client refuses the servers that `verifier`, or else `credentials`, knows to be revoked."""
    verifier = verifier or _create_verifier(config, credentials)
    node_ids = {url: peer.node_id for peer in config.coordinators for url in (peer.url, peer.replication_url)}
    return HttpClient(
        create_client_context(
            credentials.authority_certificates + encode_certificates(read_certificates(config.ca_path))
        ),
        functools.lru_cache(_MAX_CACHED_PROOFS)(
            functools.partial(bind_token, credentials.token, credentials.proof_private_key)
        ),
        request_class=create_request_class(verifier, credentials.authority_certificates, node_ids),
        uses_proxy=False,
        keepalive_seconds=NODE_KEEPALIVE_SECONDS,
        reconnection_path=IDENTITY_PATH if config.site else None,
    )


def lock_data_directory(config: NodeConfig) -> IO[str]:
    return lock_directory(config.data_directory, f"{config.node_id} is running on {config.data_directory}")


def run_until_signalled(coroutine: Coroutine[Any, Any, object]) -> None:
    """Run `coroutine` as the main task of the process. SIGTERM, SIGINT and SIGHUP cancel it."""

    async def run_main_task() -> None:
        task = asyncio.ensure_future(coroutine)

        def cancel_once() -> None:
            # A second cancellation would interrupt the task's clean-up.
            if not task.cancelling():
                task.cancel()

        # nohup sets SIGHUP to be ignored, and that must stay so.
        hangup_signals = [] if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN else [signal.SIGHUP]
        for signal_number in (signal.SIGTERM, signal.SIGINT, *hangup_signals):
            asyncio.get_running_loop().add_signal_handler(signal_number, cancel_once)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    configure_logging()
    raise_open_file_limit()
    gc.freeze()  # Full collections, which stop the event loop, then skip the imported modules.
    try:
        uvloop.run(run_main_task())
    finally:
        flush_logs()  # The caller's error message is then the last line.


def raise_open_file_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = _MAX_OPEN_FILES if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def _create_verifier(config: NodeConfig, credentials: NodeCredentials) -> TokenVerifier:
    own_urls = [config.url, *((peer.url, peer.replication_url) if (peer := config.own_peer) else ())]
    return TokenVerifier(
        credentials.token_keys,
        origins=sorted(set(map(get_origin, own_urls))),
        revocations=credentials.revocations,
    )


def create_expiry_gauge(registry: CollectorRegistry) -> Gauge:
    return Gauge(
        "fedlap_credential_expiry_timestamp_seconds",
        "When a credential that this process loaded expires.",
        ["credential"],
        registry=registry,
    )


def _create_registry(config: NodeConfig, credentials: NodeCredentials) -> CollectorRegistry:
    expiry = create_expiry_gauge(registry := CollectorRegistry())
    expiry.labels("authority").set(get_expiry_unix_seconds(read_certificates(config.ca_path)))
    expiry.labels("certificate").set(
        get_expiry_unix_seconds(read_server_chain(config.certificate_path, config.key_path))
    )
    expiry.labels("token").set(read_unverified_claims(credentials.token).exp)
    if config.role == "coordinator" and credentials.manifest_key:
        signing_chain = load_certificates(credentials.manifest_key.public)
        expiry.labels("signing_certificate").set(get_expiry_unix_seconds(signing_chain[:1]))
    if config.key_holder_profile_path.exists():
        grant_token = load_access_profile(config.key_holder_profile_path).token
        expiry.labels("key_holder_grant").set(read_unverified_claims(grant_token).exp)
    free_bytes = Gauge("fedlap_disk_free_bytes", "Free space for the data directory.", registry=registry)
    free_bytes.set_function(lambda: shutil.disk_usage(config.data_directory).free)
    return registry
