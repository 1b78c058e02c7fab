"""What a node's credentials permit. format_1/ is a cluster directory that release 0.1.0 wrote."""

import shutil
import tomllib
from pathlib import Path

import pytest
from aiohttp import web

from fedlap.operations.cluster.credential_upgrade import upgrade_credentials
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.errors import ForbiddenError, InvalidInputError, UnauthenticatedError
from fedlap.runtime.node import open_node
from fedlap.runtime.server import serve_routes
from fedlap.security.files import load_node_credentials
from fedlap.security.roles import USER_ROLES
from fedlap.security.tokens import TokenVerifier, bind_token
from fedlap.transport.config import load_access_profile
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.cluster import provision_cluster

FORMAT_1_DIRECTORY = Path(__file__).with_name("format_1")


def load_credentials(directory, node_id):
    return load_node_credentials(get_node_directory(directory, node_id) / "credentials.toml")


async def test_aggregator_cannot_act_as_the_coordinator_that_called_it(tmp_path):
    provision_cluster(tmp_path, aggregator_count=2)
    received_tokens = []

    async def record_token(request):
        received_tokens.append(request.headers["Authorization"].removeprefix("Bearer "))
        return web.Response()

    async def call_node(http, node):
        await http.request_json("POST", node.config.url + "/node/seal", timeout_seconds=60)

    routes = [web.post("/node/seal", record_token)]
    async with (
        open_node(get_node_directory(tmp_path, "coordinator-1")) as coordinator,
        open_node(get_node_directory(tmp_path, "aggregator-1")) as first,
        open_node(get_node_directory(tmp_path, "aggregator-2")) as second,
        serve_routes(first, routes, lambda: True),
        serve_routes(second, routes, lambda: True),
    ):
        await call_node(coordinator.http, first)
        await call_node(coordinator.http, second)
        with pytest.raises(ForbiddenError, match="needs role coordinator"):
            await call_node(first.http, second)
        bare_token = coordinator.credentials.token
        own_proof = bind_token(bare_token, first.credentials.proof_private_key, second.config.url)
        for token in (received_tokens[0], bare_token, own_proof):
            async with HttpClient(create_client_context(first.config.ca_path.read_text()), token) as http:
                with pytest.raises(UnauthenticatedError, match="no valid proof"):
                    await call_node(http, second)


async def test_upgrade_of_format_1_keeps_the_users_tokens_and_refuses_the_nodes(tmp_path):
    directory = shutil.copytree(FORMAT_1_DIRECTORY, tmp_path / "cluster")
    with pytest.raises(InvalidInputError, match="fedlap upgrade"):
        load_credentials(directory, "aggregator-1")
    upgrade_credentials(directory)
    credentials = load_credentials(directory, "aggregator-1")
    assert credentials.sample_key and credentials.token_keys[-1].roles == ("device", *USER_ROLES)
    verifier = TokenVerifier(credentials.token_keys, lambda: 0)
    for path in FORMAT_1_DIRECTORY.glob("nodes/*/credentials.toml"):
        with pytest.raises(UnauthenticatedError):
            verifier.verify_token(tomllib.loads(path.read_text())["token"])
    operator_token = load_access_profile(FORMAT_1_DIRECTORY / "operator.toml").token
    assert verifier.verify_token(operator_token).role == "operator"
