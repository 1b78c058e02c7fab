"""Settings that each replica's files repeat, and that a leader applies only from a majority.

A replica's files are outdated after a rollback or a missed deployment. A majority includes a current replica.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable

from aiohttp import web

from fedlap.protocol.encoding import Message, compute_digest, encode_message
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.runtime.config import PeerConfig
from fedlap.runtime.node import NodeContext
from fedlap.runtime.tasks import run_all, run_until_first_exit
from fedlap.transport.http_client import HttpClient
from fedlap.transport.server import create_response

SETTINGS_PATH = "/node/v1/settings"  # GET -> SharedSettings

_POLL_SECONDS = 2.0
_QUERY_TIMEOUT_SECONDS = 5.0  # A new connection to the farthest site takes 2 s.


class SharedSettings(Message, frozen=True):
    retained_job_count: int | None = None
    key_holder_policy: PrivacyPolicy | None = None


ApplySettings = Callable[[SharedSettings], Awaitable[None]]
"""It gets the settings of a majority after every query, or empty ones if there is no majority."""


class _Votes:
    def __init__(self, own_settings: SharedSettings, replica_count: int) -> None:
        self._replica_count = replica_count
        self._counts = Counter[SharedSettings]()
        self.has_majority = asyncio.Event()
        self.add_vote(own_settings)

    def add_vote(self, settings: SharedSettings) -> None:
        self._counts[settings] += 1
        if 2 * self._counts[settings] > self._replica_count:
            self.has_majority.set()

    async def apply_majority(self, apply_settings: ApplySettings) -> None:
        settings = self._counts.most_common(1)[0][0]
        await apply_settings(settings if self.has_majority.is_set() else SharedSettings())


class SettingsQuorum:
    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self.own_settings = (
            SharedSettings(key_holder_policy=node.config.key_holder_policy)
            if node.config.role == "key_holder"
            else SharedSettings(retained_job_count=node.config.retained_job_count)
        )
        values = {
            "retained_job_count": self.own_settings.retained_job_count,
            "key_holder_policy": self.own_settings.key_holder_policy,
            "token_keys": sorted(map(encode_message, node.credentials.token_keys)),
            "identity_public_keys": node.credentials.identity_public_keys,
        }
        self.digests = {name: compute_digest(encode_message(value))[:16] for name, value in values.items()}
        """For ReplicaStatus.settings_digests."""
        self.route = web.get(SETTINGS_PATH, self._handle_request, roles=[node.config.role])

    async def apply_majority(
        self, apply_settings: ApplySettings, timeout_seconds: float = _QUERY_TIMEOUT_SECONDS
    ) -> None:
        """For a takeover: do not wait for the replies that follow those of a majority."""
        votes = _Votes(self.own_settings, len(self._node.config.coordinators))
        async with self._node.http.clone() as http:
            await run_until_first_exit(
                votes.has_majority.wait(), self._query_peers(http, votes, timeout_seconds)
            )
        await votes.apply_majority(apply_settings)

    async def follow_majority(self, apply_settings: ApplySettings) -> None:
        """Run until cancelled, because restarts of the followers can change the majority during a term."""
        # With a shared client, a heartbeat could lose its connection to these requests.
        async with self._node.http.clone() as http:
            while self.own_settings != SharedSettings() and self._node.config.other_coordinators:
                await asyncio.sleep(_POLL_SECONDS)
                votes = _Votes(self.own_settings, len(self._node.config.coordinators))
                await self._query_peers(http, votes, _QUERY_TIMEOUT_SECONDS)
                await votes.apply_majority(apply_settings)
        await asyncio.Event().wait()

    async def _query_peers(self, http: HttpClient, votes: _Votes, timeout_seconds: float) -> None:
        async def query_peer(peer: PeerConfig) -> None:
            url = peer.replication_url + SETTINGS_PATH
            with contextlib.suppress(FedlapError):
                votes.add_vote(
                    await http.request_json("GET", url, None, SharedSettings, timeout_seconds=timeout_seconds)
                )

        await run_all(*map(query_peer, self._node.config.other_coordinators))

    async def _handle_request(self, request: web.Request) -> web.Response:
        return create_response(self.own_settings)
