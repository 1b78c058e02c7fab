"""The attributes, the task's end and the format of a check-in."""

import asyncio
import time

import msgspec
import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client.device import DeviceDescription
from fedlap.coordinator.job_runner import JobRunner
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.attributes import create_attributes
from fedlap.protocol.device_messages import CHECK_IN_PATH, CheckIn, CheckInReply
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.deterministic import clients
from tests.deterministic.cluster import Settings, run_simulation

INVALID_ATTRIBUTES = [
    {"": "a"},
    {"two words": "a"},
    {"a" * 33: "a"},
    {"a\n": "a"},
    {"a": ""},
    {"a": "b" * 65},
    {"a": "b\n"},
    {"a": "\x1b[2J"},
    {"a": None},
    {"a": ["b"]},
    {f"a{index}": "b" for index in range(33)},
]


RESERVED_ATTRIBUTES = [{"release": "9"}, {"fedlap_adapters": True}, {f"a{index}": "b" for index in range(16)}]


@pytest.mark.parametrize(
    "attributes", [*INVALID_ATTRIBUTES, *RESERVED_ATTRIBUTES, {"a": "\udcff"}], ids=ascii
)
def test_library_refuses_invalid_attributes(attributes):
    with pytest.raises(InvalidInputError, match="attribute"):
        DeviceDescription(attributes, None)


@pytest.mark.parametrize("attributes", INVALID_ATTRIBUTES, ids=ascii)
def test_server_refuses_invalid_attributes(attributes):
    with pytest.raises(InvalidInputError, match="attributes"):
        decode_message(encode_message({"attributes": attributes}), CheckIn)


def test_numbers_and_bools_become_text_and_the_limits_are_usable():
    values = {"ram_gb": 8, "scale": 2.5, "is_beta": True} | {
        f"{'a' * 30}{index}": "ü" * 64 for index in range(12)
    }
    attributes = msgspec.convert({"attributes": create_attributes(values, "1.0")}, CheckIn).attributes
    assert attributes == values | {"ram_gb": "8", "scale": "2.5", "is_beta": "true", "release": "1.0"}


@pytest.mark.parametrize(("end_time", "expected"), [(None, None), (float("inf"), None), (-5.0, 0.0)])
def test_task_end_is_always_a_valid_duration(end_time, expected):
    assert DeviceDescription(None, lambda: end_time).complete_check_in(CheckIn()).task_end_seconds == expected


@pytest.mark.parametrize(
    ("arguments", "expected"), [(["locale"], "needs NAME=VALUE"), (["a=1", "a=2"], "two values")]
)
def test_command_names_the_mistake(arguments, expected):
    options = [f"--attribute={argument}" for argument in arguments]
    result = CliRunner().invoke(app, ["client", "--profile", "p", "--data", "d", *options])
    assert result.exit_code == 2 and expected in result.output


def test_leader_gets_the_attributes_and_the_task_end_from_the_first_contact_on(monkeypatch):
    reports, record_reports, create_client = [], JobRunner.record_reports, clients.Client

    def keep_reports(runner, new_reports, **options):
        now = time.monotonic()
        reports.extend((item.check_in, now - item.age_seconds) for item in new_reports)
        return record_reports(runner, new_reports, **options)

    async def run_schedule(cluster):
        end_time = time.monotonic() + 585
        device = {"attributes": {"locale": "de-DE"}, "get_task_end_time": lambda: end_time}
        monkeypatch.setattr(
            clients, "Client", lambda *args, **options: create_client(*args, **options | device)
        )
        await cluster.start()
        await cluster.wait_for_version(1)
        assert {check_in.job_id for check_in, _ in reports} == {None, "job"}
        for check_in, sent_at in reports:
            assert check_in.attributes["locale"] == "de-DE" and check_in.attributes["release"].count(".") == 2
            assert sent_at + check_in.task_end_seconds == pytest.approx(end_time, abs=1)

    monkeypatch.setattr(JobRunner, "record_reports", keep_reports)
    assert not run_simulation(run_schedule, settings=Settings(aggregator_count=1)).checker.violations


def test_client_of_another_format_is_refused_and_counted_until_its_upgrade():
    check_ins = {
        "client-0": ({"format_version": 5, "max_job_format": 6}, "client"),
        "newer": ({"format_version": 8, "pace": []}, "servers"),
        "monitor": ({"is_available": False}, "client"),
    }

    async def send_check_in(profile, body):
        async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
            url = "https://aggregator-1:7400" + CHECK_IN_PATH
            return await http.request_json("POST", url, body, CheckInReply, timeout_seconds=10)

    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job()
        await asyncio.sleep(2)
        for client_id, (body, side) in check_ins.items():
            profile = create_access_profile(cluster.directory, "device", client_id)
            reply = await cluster.run_as_operator(send_check_in(profile, body))
            assert (
                not reply.is_invited
                and reply.retry_after_seconds >= 600
                and f"upgrade the {side}" in reply.message
            )
        await asyncio.sleep(1)
        status = await cluster.get_status()
        assert [(item.reason, item.client_count) for item in status.client_refusals] == [("format", 2)]
        assert "2 clients cannot take part" in status.reason
        await cluster.start_clients()
        await cluster.wait_for_version(1)
        assert [item.client_count for item in (await cluster.get_status()).client_refusals] == [1]

    assert not run_simulation(run_schedule, settings=Settings(aggregator_count=1)).checker.violations
