"""The issuer's requests to the leader of the key holders or of the coordinators."""

from fedlap.issuer.config import Party
from fedlap.protocol.encoding import MessageT
from fedlap.runtime.leader_finder import LeaderFinder
from fedlap.security.machines import ISSUER_NAME
from fedlap.security.tokens import TokenIssuer
from fedlap.transport.http_client import HttpClient, create_client_context

_TIMEOUT_SECONDS = 5.0
_RETRY_SECONDS = 1.0


class LeaderClient:
    def __init__(self, party: Party, name: str) -> None:
        self.name = name
        issuer = TokenIssuer(party.private_key)
        self.http = HttpClient(
            create_client_context(party.ca_certificate),
            lambda origin: issuer.issue_token("issuer", ISSUER_NAME, 86_400),
            uses_proxy=False,
        )
        self._finder = LeaderFinder(party.urls, name)

    async def post_message(
        self,
        path: str,
        message: object,
        reply_type: type[MessageT],
        timeout_seconds: float = _TIMEOUT_SECONDS,
    ) -> MessageT:
        async def send_request(url: str) -> MessageT:
            return await self.http.request_json(
                "POST", url + path, message, reply_type, timeout_seconds=timeout_seconds
            )

        return await self._finder.run_on_leader(send_request, _RETRY_SECONDS)
