"""A budget's delta follows the enrolled count once, and clients and key holders enforce it."""

import pytest

from fedlap.aggregation.privacy.budget import plan_guarantee
from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.client.interfaces import PrivacyLedger
from fedlap.client.state.privacy import PrivacyAccount
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.key_holder_messages import PolicyReply
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.privacy import Enrolment, FormalGuarantee
from fedlap.simulation.audit.budget import compute_delta
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY, check_clients
from tests.support.masking import IDENTITY_KEYS, MaskedJob


def create_job(**settings):
    spec = JobSpec(rounds=30, clients_per_round=2, fleet_size=10, **settings)
    return create_descriptor("job", spec, MaskedJob(block_count=2).descriptor.layout)


@pytest.mark.parametrize(
    ("enrolled_count", "delta"), [(0, 1e-6), (10**5, 1e-6), (10**6, 1e-7), (10**7, 1e-8)]
)
def test_default_delta_follows_the_enrolled_count(enrolled_count, delta):
    job = plan_job(create_job(), PolicyReply(POLICY, (), enrolled_count))
    assert job.guarantee.delta == delta and f"epsilon 8, delta {delta:g}." in describe_privacy(job)
    least_noise = plan_job(create_job(), PolicyReply(POLICY, ())).masking.noise_multiplier
    assert (job.masking.noise_multiplier > least_noise) == (delta < 1e-6)


def test_continuation_keeps_the_delta_of_its_budget():
    origin, reply = plan_job(create_job(), PolicyReply(POLICY, (), 10**6)), PolicyReply(POLICY, (), 10**7)
    assert plan_guarantee(create_job(), 8.0, reply, origin)[0].delta == 1e-7
    with pytest.raises(InvalidInputError, match="privacy_delta = 1e-06 differs from the 1e-07"):
        plan_guarantee(create_job(privacy_delta=1e-6), 8.0, reply, origin)


def test_no_descriptor_has_a_delta_above_one_in_a_million():
    with pytest.raises(InvalidInputError, match="delta"):
        decode_message(b'{"epsilon": 8, "delta": 2e-6}', FormalGuarantee)


async def test_client_and_key_holders_stop_at_the_delta_of_the_job():
    async with run_key_holders(POLICY, rounds=20, fleet_size=60, privacy_delta=1e-10) as holders:
        job, number = holders.job.descriptor, 0
        enrolment = Enrolment(min_sum_size=2, identity_keys=IDENTITY_KEYS)
        account = PrivacyAccount(ManifestChain(encode_message(job)), enrolment, PrivacyLedger())
        while account.can_afford(number + 1):
            norm_factor = account.charge_round(number := number + 1)
            await holders.release_round(
                await holders.accept_updates(2, number, norm_factor=norm_factor), number
            )
        assert 1e-11 < compute_delta(account.ledger.spent_cost, 8.0) <= 1e-10
        assert await check_clients(holders, number + 1, norm_factor=norm_factor) == ["budget", "accepted"]
