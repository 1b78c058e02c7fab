"""A revocation and a rotation of the CDN's key also apply to requests that nodes have already admitted."""

import asyncio
import contextlib
import time
from urllib.parse import urlencode

import pytest
from aiohttp import web

from fedlap.aggregator.download.service import DownloadService
from fedlap.coordinator.api import operator_api
from fedlap.coordinator.api.disk_space import SPACE_PATH, DiskSpace
from fedlap.coordinator.server import Coordinator
from fedlap.coordinator.state.store import StateStore
from fedlap.key_holder.leader import KeyHolderLeader
from fedlap.key_holder.server import ENDPOINTS
from fedlap.operations import open_operator_client
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory, load_authority
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.accountability import Actor
from fedlap.protocol.cdn import CdnCommand
from fedlap.protocol.device_messages import BLOB_PATH
from fedlap.protocol.errors import (
    UNKNOWN_REVOCATIONS_TEXT,
    FedlapError,
    UnauthenticatedError,
    UnavailableError,
)
from fedlap.protocol.key_holder_messages import END_PATH, EndRequest
from fedlap.protocol.operator_messages import HEALTH_FALLBACK_QUERY, NODE_STATUS_PATH
from fedlap.protocol.revocation_messages import LIST_PATH
from fedlap.runtime.config import load_node_config
from fedlap.runtime.revocations import owner
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.security.machines import parse_machine_id
from fedlap.security.signed_urls import create_cdn_access
from fedlap.transport.access import HEALTH_ONLY_KEY
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.revocations.test_list import request_status, run_nodes
from tests.support.cluster import create_http_client, provision_cluster, wait_until


@contextlib.asynccontextmanager
async def open_operators(directory, *node_ids):
    provision_cluster(directory, key_holder_count=0)
    async with (
        run_nodes(directory, "coordinator-1", *node_ids),
        open_operator_client(directory / "operator.toml") as operator,
        OperatorClient(create_access_profile(directory, "operator", "stolen"), 120) as thief,
    ):
        await thief.list_jobs()
        yield operator, thief


async def request_signed_blob(directory, settings):
    """Return the HTTP status, which is 404 for an accepted signature."""
    url = load_node_config(get_node_directory(directory, "aggregator-1")).url
    url += f"/v1/cdn/blobs_{'0' * 64}?{create_cdn_access(settings, time.time()).query}"
    async with create_http_client(directory, "device", "unused") as http:
        with pytest.raises(FedlapError) as caught:
            await http.request_json("GET", url, timeout_seconds=60)
    return caught.value.http_status


async def test_revocation_ends_an_open_request(tmp_path, monkeypatch):
    has_started, may_reply = asyncio.Event(), asyncio.Event()

    async def fetch_policy_later(*arguments):
        has_started.set()
        await may_reply.wait()
        return {}

    monkeypatch.setattr(operator_api, "fetch_policy", fetch_policy_later)
    async with open_operators(tmp_path) as (operator, thief):
        request = asyncio.create_task(thief.get_policy())
        await has_started.wait()
        await operator.add_revocation("subject:stolen")
        may_reply.set()
        with pytest.raises(UnauthenticatedError, match="revoked"):
            await request


async def test_transition_of_a_revoked_actor_is_refused_even_before_the_list_is_published(
    tmp_path, monkeypatch
):
    update_state, outcomes = StateStore.update_state, []

    async def append_stolen_update(store, transition, *actor):
        length = len(store.state.revocations)
        await update_state(store, transition, *actor)
        if len(store.state.revocations) > length:
            update = update_state(store, lambda state: state, Actor("operator", "stolen", "id"))
            outcomes.extend(await asyncio.gather(update, return_exceptions=True))

    async with open_operators(tmp_path) as (operator, _):
        monkeypatch.setattr(StateStore, "update_state", append_stolen_update)
        await operator.add_revocation("subject:stolen")
        await operator.add_revocation("subject:other")
    assert [isinstance(item, UnauthenticatedError) for item in outcomes] == [True, True]


async def test_operator_can_revoke_its_own_token(tmp_path):
    async with open_operators(tmp_path) as (_, thief):
        await thief.add_revocation("subject:stolen")
        with pytest.raises(UnauthenticatedError):
            await thief.list_jobs()


async def test_cut_off_aggregator_refuses_a_rotated_key(tmp_path, monkeypatch):
    async def refuse_update(receiver, update):
        if receiver.node.config.role == "aggregator":
            raise UnavailableError("cut off")
        return await apply_update(receiver, update)

    async def ignore_view(state, view):
        pass

    async def is_accepted():
        return await request_signed_blob(tmp_path, settings) == 404

    apply_update = RevocationReceiver.apply_update
    monkeypatch.setattr(owner, "_LEASE_STALL_TIMEOUTS", 0)
    async with open_operators(tmp_path, "aggregator-1") as (operator, _):
        settings = await operator.change_cdn(CdnCommand("enable", "https://cdn.invalid"))
        await wait_until(is_accepted)
        with monkeypatch.context() as patch:
            patch.setattr("fedlap.aggregator.state.AggregatorState.apply_view", ignore_view)
            patch.setattr(RevocationReceiver, "apply_update", refuse_update)
            await operator.change_cdn(CdnCommand("rotate"))
            assert await request_signed_blob(tmp_path, settings) == 503
            # The lease returns, but the view is still the old one.
            patch.setattr(RevocationReceiver, "apply_update", apply_update)
            await operator.change_cdn(CdnCommand("rotate"))
            assert await request_signed_blob(tmp_path, settings) == 503


async def test_deposed_leader_answers_no_planning_request(tmp_path, monkeypatch):
    async def refuse_confirmation(store):
        raise UnavailableError("deposed")

    async with open_operators(tmp_path), create_http_client(tmp_path, "viewer", "viewer") as http:
        url = load_node_config(get_node_directory(tmp_path, "coordinator-1")).url + "/operator/v1/"
        monkeypatch.setattr(StateStore, "confirm_state", refuse_confirmation)
        for method, path in (("GET", "policy"), ("POST", "policy"), ("POST", "eligible-clients")):
            with pytest.raises(UnavailableError, match="deposed"):
                await http.request_json(
                    method, url + path, {"eligibility": {}} if method == "POST" else None, timeout_seconds=60
                )


class HeldHandler:
    """Replaces a request handler, and replies once the test permits it."""

    def __init__(self):
        self.has_started, self.may_reply = asyncio.Event(), asyncio.Event()

    async def __call__(self, request):
        self.has_started.set()
        await self.may_reply.wait()
        return web.json_response({})

    async def start_request(self, http, method, url):
        request = asyncio.create_task(http.request_json(method, url, timeout_seconds=120))
        await wait_until(self.has_started.is_set)
        return request


async def refuse_update(receiver, update):
    raise UnavailableError("cut off")


@pytest.mark.parametrize("exclusion", ["token entry", "replacement entry", "request of the replacement"])
async def test_exclusion_of_a_node_ends_its_open_request(tmp_path, monkeypatch, exclusion):
    def create_client(serial):
        token_id = str(parse_machine_id(authority.get_token_id("coordinator-2"))._replace(serial=serial))
        token = authority.create_token_issuer().issue_token("coordinator", "coordinator-2", token_id=token_id)
        return token_id, HttpClient(create_client_context(authority.ca_certificate), token)

    monkeypatch.setattr(DiskSpace, "_handle_request", handler := HeldHandler())
    async with open_operators(tmp_path) as (operator, _):
        config, authority = (
            load_node_config(get_node_directory(tmp_path, "coordinator-1")),
            load_authority(tmp_path),
        )
        (old_id, old_http), (new_id, new_http) = create_client(1), create_client(2)
        async with old_http, new_http:
            request = await handler.start_request(old_http, "POST", config.url + SPACE_PATH)
            if exclusion == "request of the replacement":
                await new_http.request_json("GET", config.url + LIST_PATH, timeout_seconds=120)
            else:
                await operator.add_revocation(
                    f"token:{old_id}" if exclusion == "token entry" else f"before:{new_id}"
                )
            handler.may_reply.set()
            with pytest.raises(UnauthenticatedError, match="revoked"):
                await request


async def test_transfer_at_a_cut_off_aggregator_does_not_outlast_a_revocation(tmp_path, monkeypatch):
    async def is_serving():
        return await request_status(tmp_path, "aggregator-1", "viewer") == 200

    monkeypatch.setattr(DownloadService, "_handle_blob", handler := HeldHandler())
    monkeypatch.setattr(owner, "_LEASE_STALL_TIMEOUTS", 0)
    async with (
        open_operators(tmp_path, "aggregator-1") as (operator, _),
        create_http_client(tmp_path, "device", "stolen") as http,
    ):
        await wait_until(is_serving)
        url = load_node_config(get_node_directory(tmp_path, "aggregator-1")).url
        request = await handler.start_request(http, "GET", url + BLOB_PATH.format(digest="0" * 64))
        monkeypatch.setattr(RevocationReceiver, "apply_update", refuse_update)
        await operator.add_revocation("subject:stolen")
        handler.may_reply.set()
        with pytest.raises(UnavailableError, match=UNKNOWN_REVOCATIONS_TEXT):
            await request


async def test_status_request_that_outlasts_the_lease_gets_only_the_health(tmp_path, monkeypatch):
    health_flags = []

    async def record_flag(service, request):
        health_flags.append(request[HEALTH_ONLY_KEY])
        if not request[HEALTH_ONLY_KEY]:
            monkeypatch.setattr(RevocationReceiver, "apply_update", refuse_update)
            await asyncio.Event().wait()
        return web.json_response({})

    monkeypatch.setattr(Coordinator, "_get_node_status", record_flag)
    async with open_operators(tmp_path) as (operator, _):
        url = load_node_config(get_node_directory(tmp_path, "coordinator-1")).url + NODE_STATUS_PATH
        await operator.http.request_json(
            "GET", f"{url}?{urlencode(HEALTH_FALLBACK_QUERY)}", timeout_seconds=45
        )
    assert health_flags == [False, True]


async def test_key_holder_refuses_a_change_that_waited_during_the_revocation(tmp_path, monkeypatch):
    end_jobs, has_started, may_continue = KeyHolderLeader.end_jobs, asyncio.Event(), asyncio.Event()
    outcomes = []

    async def end_jobs_later(leader, request):
        has_started.set()
        await may_continue.wait()
        outcomes.extend(await asyncio.gather(end_jobs(leader, request), return_exceptions=True))

    monkeypatch.setitem(ENDPOINTS, END_PATH, (EndRequest, end_jobs_later, ["operator"]))
    provision_cluster(tmp_path)
    directory = tmp_path / "key-holders"
    async with (
        run_nodes(tmp_path, "key-holder-1"),
        open_operator_client(directory / "operator.toml") as operator,
        create_http_client(directory, "operator", "stolen") as http,
    ):
        await operator.list_job_keys()
        url = load_node_config(get_node_directory(tmp_path, "key-holder-1")).url + END_PATH
        request = asyncio.create_task(http.request_json("POST", url, EndRequest(()), timeout_seconds=120))
        await wait_until(has_started.is_set)
        await operator.add_revocation("subject:stolen")
        may_continue.set()
        await asyncio.gather(request, wait_until(lambda: outcomes), return_exceptions=True)
    assert isinstance(outcomes[0], UnauthenticatedError)
