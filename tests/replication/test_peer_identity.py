"""Which requests a replica sends to the machine at a peer's address."""

import contextlib
from types import SimpleNamespace

import pytest

from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.seal_messages import SENDER_TOKEN_HEADER
from fedlap.replication import network
from fedlap.security.tokens import Identity
from fedlap.storage.blobs import BlobStore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a reply identifies the machine")
async def test_a_revoked_machine_that_takes_over_its_replacements_address_gets_no_record(
    tmp_path, monkeypatch
):
    received_bodies, headers = [], {SENDER_TOKEN_HEADER: "valid"}

    async def read_body():
        return b""

    @contextlib.asynccontextmanager
    async def answer_request(method, url, data, **options):
        received_bodies.append(data)
        yield SimpleNamespace(read=read_body, headers=headers)

    peer = SimpleNamespace(node_id="peer", url="", replication_url="")
    node = SimpleNamespace(
        config=SimpleNamespace(coordinators=[peer], role="coordinator"),
        http=SimpleNamespace(request=answer_request),
        verifier=SimpleNamespace(
            identify_holder=lambda token: Identity("coordinator", "peer", token),
            is_revoked=lambda identity: identity.token_id == "revoked",
        ),
    )
    monkeypatch.setattr(network, "decode_message", lambda body, message_type: None)
    sender = network.HttpNetwork(node, BlobStore(tmp_path))
    await sender.send_request("peer", "first record")
    headers[SENDER_TOKEN_HEADER] = "revoked"
    with pytest.raises(UnavailableError):
        await sender.send_request("peer", "second record")
    assert not any(b"second record" in body for body in received_bodies)
