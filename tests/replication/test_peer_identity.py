"""Which requests a replica sends to the machine at a peer's address."""

import contextlib
import re

import pytest
from aiohttp import web
from cryptography import x509
from prometheus_client import CollectorRegistry

from fedlap.operations.changes import renew_credentials, replace_node
from fedlap.operations.provisioning import get_node_directory, load_authority
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.seal_messages import SENDER_TOKEN_HEADER
from fedlap.replication.messages import REPLICA_PATH, Accept, Query, Record, ReplicaState
from fedlap.replication.network import HttpNetwork
from fedlap.runtime.config import load_node_config
from fedlap.runtime.node import open_node
from fedlap.security import certificates
from fedlap.security.files import load_node_credentials
from fedlap.storage.blobs import BlobStore
from fedlap.transport.server import create_response, create_server_context, serve_https
from tests.support.cluster import provision_cluster

PEER_ID = "coordinator-2"
ACCEPT = Accept(Record(1, 1, (), b"private keys"))


def load_server_context(directory):
    config = load_node_config(get_node_directory(directory, PEER_ID))
    return create_server_context(config.certificate_path, config.key_path)


@contextlib.asynccontextmanager
async def serve_peer(directory, context):
    """Yield the received requests. Replies have the peer's current token, which a thief can relay."""
    config, requests = load_node_config(get_node_directory(directory, PEER_ID)), []

    async def handle_request(request):
        requests.append(await request.read())
        response = create_response(ReplicaState("", "", True, "", 0, (0, 0), None))
        response.headers[SENDER_TOKEN_HEADER] = load_node_credentials(config.credentials_path).token
        return response

    address = "127.0.0.1", config.own_peer.replication_port
    async with serve_https(
        [web.post(REPLICA_PATH, handle_request)], address, context, 1, CollectorRegistry()
    ):
        yield requests


@pytest.mark.parametrize("is_redeployed", [False, True])
async def test_a_revoked_machine_that_takes_over_its_replacements_address_gets_no_record(
    tmp_path, is_redeployed
):
    provision_cluster(tmp_path, 3)
    stolen_context, token_id = load_server_context(tmp_path), load_authority(tmp_path).get_token_id(PEER_ID)
    if is_redeployed:
        replace_node(tmp_path, PEER_ID)
    async with open_node(get_node_directory(tmp_path, "coordinator-1")) as node:
        if not is_redeployed:
            replace_node(tmp_path, PEER_ID)
            node.verifier.set_revocations({f"token:{token_id}"})
        network = HttpNetwork(node, BlobStore(tmp_path / "blobs"))
        async with serve_peer(tmp_path, load_server_context(tmp_path)):
            await network.send_request(PEER_ID, ACCEPT)
        await node.http.close_connections()

        async with serve_peer(tmp_path, stolen_context) as requests:
            # A query has no record, but its token would let the thief request one from the replacement.
            for request in (ACCEPT, Query()):
                with pytest.raises(UnavailableError, match="revoked"):
                    await network.send_request(PEER_ID, request)
        assert not requests


async def test_a_connection_from_before_the_revocation_gets_no_record(tmp_path):
    provision_cluster(tmp_path, 3)
    stolen_context, token_id = load_server_context(tmp_path), load_authority(tmp_path).get_token_id(PEER_ID)
    async with open_node(get_node_directory(tmp_path, "coordinator-1")) as node:
        replace_node(tmp_path, PEER_ID)
        network = HttpNetwork(node, BlobStore(tmp_path / "blobs"))
        async with serve_peer(tmp_path, stolen_context) as requests:
            await network.send_request(PEER_ID, Query())
            node.verifier.set_revocations({f"token:{token_id}"})

            with pytest.raises(UnavailableError, match="revoked"):
                await network.send_request(PEER_ID, ACCEPT)
        assert len(requests) == 1


def install_certificate_without_id(directory, issuer):
    """Return the server context of the peer's new certificate, which has no OU."""
    config = load_node_config(get_node_directory(directory, PEER_ID))
    certificate = certificates.issue_certificate(issuer, PEER_ID, ["127.0.0.1"])
    config.certificate_path.write_text(certificate.public)
    config.key_path.write_text(certificate.private)
    return load_server_context(directory)


def list_printed_revocations(steps):
    return set(re.findall(r"revoke (token:[^`]+)`", " ".join(steps)))


async def is_record_sent(node, directory, context):
    await node.http.close_connections()
    async with serve_peer(directory, context) as requests:
        with contextlib.suppress(UnavailableError):
            await HttpNetwork(node, BlobStore(directory / "blobs")).send_request(PEER_ID, ACCEPT)
    return bool(requests)


@pytest.mark.parametrize("is_redeployed", [False, True])
async def test_a_replaced_machine_with_a_certificate_of_release_0_3_0_gets_no_record(tmp_path, is_redeployed):
    provision_cluster(tmp_path, 3)
    authority = load_authority(tmp_path)
    stolen_context = install_certificate_without_id(tmp_path, authority.rings["certificate"].active_key)
    if is_redeployed:
        replace_node(tmp_path, PEER_ID)
    async with open_node(get_node_directory(tmp_path, "coordinator-1")) as node:
        if not is_redeployed:
            # A replacement that 0.3.0 made has such a certificate too, and must stay reachable.
            node.verifier.set_revocations({f"token:{PEER_ID}.0"})
            assert await is_record_sent(node, tmp_path, stolen_context)
            replace_node(tmp_path, PEER_ID)
            node.verifier.set_revocations(list_printed_revocations(replace_node(tmp_path, PEER_ID)))
        assert await is_record_sent(node, tmp_path, load_server_context(tmp_path))
        assert not await is_record_sent(node, tmp_path, stolen_context)


_NO_TOKEN_ID = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the operator's own certificate has no token id to revoke"
)


@pytest.mark.parametrize("is_stolen", [False, pytest.param(True, marks=_NO_TOKEN_ID)])
async def test_only_the_replacements_own_certificate_gets_a_record(tmp_path, monkeypatch, is_stolen):
    provision_cluster(tmp_path, 3)
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_create_name", lambda _: x509.Name.from_rfc4514_string("CN=Example"))
        issuer = certificates.create_certificate_authority()
    for path in tmp_path.glob("nodes/*/ca.pem"):
        path.write_text(path.read_text() + issuer.public)
    stolen_context = install_certificate_without_id(tmp_path, issuer)
    renew_credentials(tmp_path)
    entries = list_printed_revocations(replace_node(tmp_path, PEER_ID))
    new_context = install_certificate_without_id(tmp_path, issuer)
    async with open_node(get_node_directory(tmp_path, "coordinator-1")) as node:
        node.verifier.set_revocations({*entries, f"token:{PEER_ID}.legacy"})
        assert await is_record_sent(node, tmp_path, stolen_context if is_stolen else new_context) != is_stolen
