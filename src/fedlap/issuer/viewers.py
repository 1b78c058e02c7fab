"""Asks the party that issued a viewer's token whether it is revoked. The issuer has no list of users."""

import asyncio

from fedlap.issuer.leader_client import LeaderClient
from fedlap.protocol.errors import FedlapError, UnconfirmedRevocationsError
from fedlap.protocol.revocation_messages import VIEWER_STATUS_PATH, ViewerQuery, ViewerStatus
from fedlap.security.tokens import Identity

# Shorter than a scraper's timeout, so that it still gets the health.
_TIMEOUT_SECONDS = 3.0
_RETRY_AFTER_SECONDS = 1.0


class ViewerRevocations:
    def __init__(self, client: LeaderClient) -> None:
        self._client = client
        self.entries: set[str] = set()
        """The tokens that a reply has called revoked. They get no health fallback either."""

    async def confirm_identity(self, identity: Identity) -> None:
        """Other roles have the issuer's own key, which only a rotation excludes."""
        if identity.role != "viewer":
            return
        query = ViewerQuery(identity.subject, identity.token_id)
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                status = await self._client.post_message(VIEWER_STATUS_PATH, query, ViewerStatus)
        except (FedlapError, TimeoutError) as error:
            raise UnconfirmedRevocationsError(
                "the issuer cannot know which tokens are revoked: no node with a lease has answered",
                _RETRY_AFTER_SECONDS,
            ) from error
        if status.is_revoked:
            self.entries.add(f"token:{identity.token_id}")
