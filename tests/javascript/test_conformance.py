"""docs/openapi.yaml is valid, and describes the real servers' documents and errors.

test_example_client.py validates every exchange of a whole job.
"""

import hashlib
import json
from pathlib import Path

import aiohttp
import jsonschema
import openapi_spec_validator
import pytest

from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.job import FORMAT_VERSION, JobSpec
from fedlap.transport.http_client import create_client_context
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase
from tests.javascript.openapi import DOCUMENT, Exchange, validate_request, validate_response, validate_schema
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer, submit_tiny_job

VECTOR_PATH = Path(__file__).parents[2] / "docs" / "vectors" / "manifest.json"
UNKNOWN_DIGEST = "0" * 64


def validate_document(document, schema_name):
    validate_schema(document, {"$ref": f"#/components/schemas/{schema_name}"})


def test_document_is_valid_openapi():
    openapi_spec_validator.validate(DOCUMENT)


def test_schemas_accept_later_fields_and_refuse_wrong_types():
    vectors = json.loads(VECTOR_PATH.read_text())
    descriptor = json.loads(vectors["descriptor"])
    validate_document(descriptor | {"later": 1, "spec": descriptor["spec"] | {"later": 1}}, "JobDescriptor")
    manifest = json.loads(vectors["manifests"][1]["text"])
    validate_document(manifest, "Manifest")
    with pytest.raises(jsonschema.ValidationError):
        validate_document(manifest | {"version": "1"}, "Manifest")


async def test_documents_and_errors_of_real_servers_conform(tmp_path):
    async with run_servers(tmp_path) as operator, aiohttp.ClientSession() as session:
        model = await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=2, clients_per_round=2))
        profile = create_access_profile(tmp_path, "device", "phone")
        context = create_client_context(profile.ca_certificate)

        async def send_request(method, base_url, path, headers=None, token=profile.token, **options):
            headers = {"Authorization": f"Bearer {token}", **(headers or {})}
            async with session.request(method, base_url + path, headers=headers, ssl=context, **options) as r:
                body = await r.read()
            response_headers = {name.lower(): value for name, value in r.headers.items()}
            response_json = json.loads(body) if r.content_type == "application/json" else None
            assert b"leader_url" not in body or response_headers["connection"] == "close"
            validate_response(
                Exchange(method, path, headers, None, r.status, response_headers, response_json)
            )
            return r.status, body

        async def send_check_in(fields, **options):
            return await send_request(
                "POST",
                aggregator_url,
                "/v1/check-in",
                json={"format_version": FORMAT_VERSION} | fields,
                **options,
            )

        async def get_redirect():
            status, body = await send_request(
                "POST", profile.coordinator_urls[0], "/v1/check-in", json={"format_version": FORMAT_VERSION}
            )
            return status == 503 and json.loads(body).get("leader_url")

        aggregator_url = await wait_until(get_redirect)

        async def get_invitation():
            reply = json.loads((await send_check_in({}))[1])
            return reply.get("is_invited") and reply.get("aggregators") and reply

        reply = await wait_until(get_invitation)
        url = reply["aggregators"][0]["url"]

        async def download_descriptor():
            status, body = await send_request("GET", url, f"/v1/blobs/{reply['job']['descriptor_digest']}")
            return status == 200 and json.loads(body)

        validate_document(await wait_until(download_descriptor), "JobDescriptor")
        validate_document(json.loads(reply["job"]["manifests"][0]), "Manifest")
        raw_path = f"/v1/revisions/{model.block_digests[0]}/raw"
        responses = [
            await send_check_in({"field_of_a_later_release": 1}),
            await send_request("GET", url, raw_path, {"Range": "bytes=2-"}),
            await send_check_in({"manifest_version": "latest"}),
            await send_check_in({}, token="expired"),
            await send_request("GET", url, f"/v1/uploads/{UNKNOWN_DIGEST}", {"Fedlap-Ticket": "wrong"}),
            await send_request("GET", url, f"/v1/blobs/{UNKNOWN_DIGEST}"),
            await send_request("GET", url, raw_path, {"Range": "bytes=10000-"}),
        ]
    assert [status for status, _ in responses] == [200, 206, 400, 401, 403, 404, 416]


async def test_every_operation_of_the_job_api_conforms(tmp_path):
    spec, operation_ids = JobSpec(rounds=2, clients_per_round=2, privacy_epsilon=8), set()
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, [TinyTrainer(), TinyTrainer()]):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        await wait_for_phase(operator, "tiny", "finished")
        profile = create_access_profile(tmp_path, "operator", "alice")
        evaluation = {
            "kind": "evaluation",
            "baseline": "tiny@0",
            "candidate": "tiny",
            "rounds": 1,
            "clients_per_round": 2,
        }
        submission = {"job_id": "next", "spec": evaluation}
        async with aiohttp.ClientSession(
            profile.coordinator_urls[0], headers={"Authorization": f"Bearer {profile.token}"}
        ) as session:
            for method, path, options in [
                ("PUT", f"blobs/{hashlib.sha256(b'a').hexdigest()}", {"data": b"a"}),
                ("POST", "jobs", {"json": submission}),
                ("GET", "jobs", {}),
                ("GET", "jobs/tiny", {}),
                ("GET", "funnels/next", {"params": {"by": "locale"}}),
                ("GET", "commands", {}),
                ("GET", "budgets", {}),
                ("POST", "jobs/next/cancel", {"params": {"command_id": "a"}}),
                ("POST", "eligible-clients", {"json": {"eligibility": {"release": {"min": "0.1"}}}}),
                ("POST", "policy", {"json": {"account": "tiny"}}),
            ]:
                path, context = f"/operator/v1/{path}", create_client_context(profile.ca_certificate)
                async with session.request(method, path, ssl=context, **options) as response:
                    assert response.status == 200, await response.text()
                    body = await response.json(content_type=None)
                headers = {name.lower(): value for name, value in response.headers.items()}
                exchange = Exchange(
                    method,
                    path,
                    dict(response.request_info.headers) | options.get("params", {}),
                    options.get("json"),
                    200,
                    headers,
                    body,
                )
                validate_request(exchange)
                operation_ids.add(validate_response(exchange))
    paths = (item for path, item in DOCUMENT["paths"].items() if path.startswith("/operator/"))
    assert operation_ids == {operation["operationId"] for item in paths for operation in item.values()}
