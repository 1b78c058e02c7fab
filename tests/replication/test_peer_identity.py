"""Which requests a node sends to the machine at another node's address."""

import contextlib
import re
import shutil

import pytest
from aiohttp import web
from prometheus_client import CollectorRegistry

from fedlap.operations.cluster.changes import renew_credentials, replace_node
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.errors import UnavailableError
from fedlap.replication.messages import REPLICA_PATH, Query
from fedlap.replication.network import HttpNetwork
from fedlap.runtime.config import load_node_config
from fedlap.runtime.node import open_node
from fedlap.security.certificates import create_certificate_authority
from fedlap.security.files import load_node_credentials
from fedlap.security.pem_files import read_certificates
from fedlap.storage.blobs import BlobStore
from fedlap.transport.server import create_response, serve_https
from fedlap.transport.server_identity import create_identity_route
from fedlap.transport.tls.session import create_server_context
from tests.support.certificates import install_own_certificate
from tests.support.cluster import provision_cluster

PEER_ID = "coordinator-2"


@contextlib.asynccontextmanager
async def serve_machine(node_directory, proof_directory=None, port=None):
    """Yield the received requests. The identity proof is relayed from `proof_directory`, if that is given."""
    config, requests = load_node_config(node_directory), []
    source = load_node_config(proof_directory or node_directory)
    machine_key = load_node_credentials(source.credentials_path).machine_key
    route = create_identity_route(machine_key, read_certificates(source.certificate_path)[0])

    async def send_proof(request):
        assert "Authorization" not in request.headers
        return await route.handler(request)

    async def record_request(request):
        requests.append(await request.read())
        return create_response()

    routes = [web.get(route.path, send_proof), web.post(REPLICA_PATH, record_request)]
    context = create_server_context(config.certificate_path, config.key_path)
    async with serve_https(routes, ("127.0.0.1", port or config.port), context, 1, CollectorRegistry()):
        yield requests


async def send_record(http, node_directory):
    url = load_node_config(node_directory).url + REPLICA_PATH
    await http.request_json("POST", url, "private keys", timeout_seconds=60)


def replace_machine(directory, node_id=PEER_ID):
    """Return the printed revocation entries."""
    return re.findall(r"revoke ([^`]+)`", " ".join(replace_node(directory, node_id)))


@pytest.mark.parametrize("is_redeployed", [False, True])
@pytest.mark.parametrize("certificate", ["issued", "own and replaced", "own and kept"])
async def test_a_replaced_machine_at_its_replacements_address_gets_nothing(
    tmp_path, certificate, is_redeployed
):
    provision_cluster(tmp_path, 3)
    peer_directory, company = get_node_directory(tmp_path, PEER_ID), create_certificate_authority()
    if certificate != "issued":
        install_own_certificate(peer_directory, company)
        renew_credentials(tmp_path)
    stolen_directory = shutil.copytree(peer_directory, tmp_path / "stolen")
    caller_directory = get_node_directory(tmp_path, "coordinator-1")
    if not is_redeployed:
        caller_directory = shutil.copytree(caller_directory, tmp_path / "caller")
    entries = replace_machine(tmp_path)
    if certificate == "own and replaced":
        install_own_certificate(peer_directory, company)
    async with open_node(caller_directory) as node:
        node.verifier.machines.record_entries([] if is_redeployed else entries)
        for _ in range(2):
            async with serve_machine(stolen_directory) as requests:
                with pytest.raises(UnavailableError, match="revoked"):
                    await send_record(node.http, peer_directory)
            assert not requests
            async with serve_machine(peer_directory):
                await send_record(node.http, peer_directory)
                await node.http.close_connections()
        if certificate != "own and kept":
            async with serve_machine(stolen_directory, proof_directory=peer_directory) as requests:
                with pytest.raises(UnavailableError, match="refused"):
                    await send_record(node.http, peer_directory)
            assert not requests


async def test_a_connection_from_before_the_revocation_gets_nothing(tmp_path):
    provision_cluster(tmp_path, 3)
    peer_directory = get_node_directory(tmp_path, PEER_ID)
    async with (
        open_node(get_node_directory(tmp_path, "coordinator-1")) as node,
        serve_machine(peer_directory) as requests,
    ):
        await send_record(node.http, peer_directory)
        node.verifier.machines.record_entries(replace_machine(tmp_path))
        with pytest.raises(UnavailableError, match="revoked"):
            await send_record(node.http, peer_directory)
    assert len(requests) == 1


@pytest.mark.parametrize("node_id", ["aggregator-1", "coordinator-3"])
async def test_another_node_at_a_replicas_address_gets_nothing(tmp_path, node_id):
    provision_cluster(tmp_path, 3)
    port = load_node_config(get_node_directory(tmp_path, PEER_ID)).own_peer.replication_port
    async with (
        open_node(get_node_directory(tmp_path, "coordinator-1")) as node,
        serve_machine(get_node_directory(tmp_path, node_id), port=port) as requests,
    ):
        with pytest.raises(UnavailableError, match=f"it is {node_id}, not {PEER_ID}"):
            await HttpNetwork(node, BlobStore(tmp_path / "blobs")).send_request(PEER_ID, Query())
    assert not requests


@pytest.mark.parametrize("has_new_grant", [False, True])
async def test_a_clusters_node_sends_nothing_to_a_replaced_key_holder(tmp_path, has_new_grant):
    provision_cluster(tmp_path)
    holder_directory = get_node_directory(tmp_path, "key-holder-1")
    stolen_directory = shutil.copytree(holder_directory, tmp_path / "stolen")
    replace_node(tmp_path / "key-holders", "key-holder-1")
    if has_new_grant:
        renew_credentials(tmp_path)
    async with open_node(get_node_directory(tmp_path, "aggregator-1")) as node:
        http = node.key_holders.get_http_client()
        if not has_new_grant:
            async with serve_machine(holder_directory):
                await send_record(http, holder_directory)
                await http.close_connections()
        async with serve_machine(stolen_directory) as requests:
            with pytest.raises(UnavailableError, match="revoked"):
                await send_record(http, holder_directory)
    assert not requests
