"""A client of release 0.5.0 cannot decode the descriptor of a job of format 6, and is never sent one."""

import json

import pytest

from fedlap.key_holder.server import run_key_holder
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.device_messages import CheckInReply
from fedlap.protocol.encoding import decode_message
from tests.aggregator.test_check_in_workers import post_check_in
from tests.aggregator.test_check_ins import exchange_reports
from tests.coordinator.fleet import run_tasks
from tests.support.aggregators import run_aggregators


@pytest.mark.parametrize(
    ("range_check", "fields", "is_invited"),
    [("full", {}, False), ("full", {"max_job_format": 6}, True), ("sampled", {}, True)],
)
async def test_member_gets_its_invitation_only_if_it_supports_the_format(
    tmp_path, range_check, fields, is_invited
):
    async with (
        run_aggregators(tmp_path, aggregator_count=1) as leader,
        run_tasks([run_key_holder(get_node_directory(tmp_path, "key-holder-1"))]),
    ):
        settings = {"privacy_epsilon": 8, "fleet_size": 400, "upload_bits": 16, "rounds": 4}
        await leader.start_job(secure_aggregation=True, range_check=range_check, **settings)
        await exchange_reports(leader, stall_timeout_seconds=600.0)

        *_, body = await post_check_in(leader, body=json.dumps({"format_version": 5} | fields).encode())

        reply, exchange = decode_message(body, CheckInReply), await exchange_reports(leader)
        assert (reply.is_invited, reply.job is not None) == (is_invited, is_invited)
        assert [item.rejection for item in exchange.contacts] == [None if is_invited else "format"]
        [report] = exchange.job_reports["job-1"]
        assert report.check_in.max_job_format == fields.get("max_job_format", 5)
