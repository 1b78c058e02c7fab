"""Finding the leader, against scripted coordinators."""

import asyncio
import ssl
from collections.abc import AsyncIterator

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from fedlap.client.check_in import LeaderConnection
from fedlap.protocol.device_messages import CHECK_IN_PATH, CheckIn, CheckInReply, JobAnnouncement
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import ErrorReply, UnauthenticatedError
from fedlap.transport.http_client import HttpClient


class Coordinator:
    """Answers with `answer`, or stays silent like a paused process while it is None."""

    def __init__(self) -> None:
        self.answer: CheckInReply | ErrorReply | None = None
        self.requests: list[CheckIn] = []
        application = web.Application()
        application.router.add_post(CHECK_IN_PATH, self._handle_check_in)
        self.server = TestServer(application)

    @property
    def url(self) -> str:
        return str(self.server.make_url("")).rstrip("/")

    async def _handle_check_in(self, request: web.Request) -> web.Response:
        self.requests.append(decode_message(await request.read(), CheckIn))
        if self.answer is None:
            await asyncio.Event().wait()
        status = 503 if isinstance(self.answer, ErrorReply) else 200
        response = web.Response(body=encode_message(self.answer), status=status)
        response.enable_compression()
        return response


def create_invitation(version: int) -> CheckInReply:
    announcement = JobAnnouncement("job", "0" * 64, version, "1" * 64)
    return CheckInReply(True, state_tag=f"tag-{version}", job=announcement, stall_timeout_seconds=0.2)


@pytest.fixture
async def coordinators() -> AsyncIterator[list[Coordinator]]:
    coordinators = [Coordinator() for _ in range(3)]
    async with coordinators[0].server, coordinators[1].server, coordinators[2].server:
        for follower in coordinators[1:]:
            follower.answer = ErrorReply("unavailable", "not the leader", leader_url=coordinators[0].url)
        coordinators[0].answer = create_invitation(5)
        yield coordinators


@pytest.fixture
async def leader(coordinators: list[Coordinator]) -> AsyncIterator[LeaderConnection]:
    """Its profile lists only the followers."""
    async with HttpClient(ssl.create_default_context(), "token") as http:
        yield LeaderConnection([follower.url for follower in coordinators[1:]], http, lambda event: None)


async def test_first_contact_follows_the_leader_url_and_polls_with_the_tag(coordinators, leader) -> None:
    assert await leader.check_in(CheckIn) == create_invitation(5)
    await leader.poll_leader(CheckIn, should_hold=True)
    assert any(request.state_tag == "tag-5" and request.wait_seconds for request in coordinators[0].requests)


@pytest.mark.parametrize("answer", [None, ErrorReply("unavailable", "recovering"), create_invitation(4)])
async def test_silent_failing_or_outdated_leader_is_replaced(coordinators, leader, answer) -> None:
    await leader.check_in(CheckIn)
    coordinators[0].answer, coordinators[2].answer = answer, create_invitation(6)
    assert await leader.poll_leader(CheckIn, should_hold=True) == create_invitation(6)
    assert coordinators[2].requests[-1].await_leadership


async def test_refused_token_ends_the_client(coordinators, leader) -> None:
    coordinators[0].answer = ErrorReply("unauthenticated", "the token is revoked")
    with pytest.raises(UnauthenticatedError, match="revoked"):
        await leader.check_in(CheckIn)
