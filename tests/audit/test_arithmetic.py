"""The audit's arithmetic and the codec are two implementations of docs/formats.md. They must agree."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost, compute_round_cost
from fedlap.codec.floats import round_to_bits
from fedlap.codec.master import create_first_master
from fedlap.codec.stripes import TrainedValues
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.simulation.audit import arithmetic, budget, durability
from fedlap.simulation.audit.documents import JobDocument
from fedlap.simulation.audit.sampling import UploadOrder
from fedlap.simulation.history import ManifestAccepted, ReplicaObserved
from fedlap.simulation.history_files import History, HistoryWriter
from tests.support.masking import MaskedJob


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
def test_rounding_equals_the_codecs_at_every_tie(dtype):
    words = np.arange(2**16, dtype=np.uint32)[:, None] << 16 | np.uint32([0, 0x1000, 0x7FFF, 0x8000, 0x8001])
    values = words.reshape(-1).view(np.float32)
    values = values[np.isfinite(values)]
    np.testing.assert_array_equal(arithmetic.round_master(values, dtype), round_to_bits(values, dtype))


@pytest.mark.parametrize(("announcement_time", "violation_count"), [(1.9, 1), (2.1, 0)])
def test_announcement_must_follow_the_second_of_three_replicas(tmp_path, announcement_time, violation_count):
    with HistoryWriter(tmp_path, "test") as writer:
        for number in (1, 2, 3):
            writer.write_record(
                ReplicaObserved(number + 0.002, f"coordinator-{number}", number, {1: "digest"})
            )
        writer.write_record(ManifestAccepted(announcement_time, "phone-0", 1, "digest"))
    history = History(tmp_path)
    violations = durability.check_announcements(history, durability.find_majority_times(history, 3), 0.0)
    assert len(list(violations)) == violation_count


@pytest.mark.parametrize("parameter_count", [1, 5000, 70_001, 2**18])
@pytest.mark.parametrize("stripe_count", [1, 51, 256])
def test_upload_order_equals_the_codecs(parameter_count, stripe_count):
    order, trained = UploadOrder(parameter_count, stripe_count), TrainedValues(parameter_count, stripe_count)
    indices = order.find_indices(order.list_words(order.all_chunks))
    expected = trained.arrange_for_upload(trained.gather(np.arange(1, parameter_count + 1)), stripe_count)
    np.testing.assert_array_equal(np.where(indices < parameter_count, indices + 1, 0), expected)
    assert order.value_count == trained.count


@pytest.mark.parametrize("rounds", [(1,), (1, 2), (1, 3, 4, 9), tuple(range(2, 30))])
def test_accounting_equals_the_products(rounds):
    job = MaskedJob(policy=PrivacyPolicy(min_sum_size=2), block_count=3, rounds=30, fleet_size=400).descriptor
    costs, norms = {}, {number: (number % 4 + 1) / 4 for number in rounds}
    for number, norm in norms.items():
        costs[number] = compute_round_cost(job, costs, number, round(2**16 * norm))
    document = msgspec.json.decode(encode_message(job), type=JobDocument)
    assert document.guarantee.noise_correlation > 0
    assert budget.compute_squared_sensitivity(document, norms) == pytest.approx(sum(costs.values()))
    assert budget.compute_delta(compute_max_cost(8.0), 8.0) == pytest.approx(1e-6)


def test_the_dither_equals_the_codecs():
    bits, digest = round_to_bits(np.arange(1000, dtype=np.float32) % 64, "bfloat16"), "fe" * 32
    blocks = (BlockLayout("block", 5000, (TensorLayout("matrix", (50, 100)),)),) * 2
    job = create_descriptor(
        "job", JobSpec(rounds=1, clients_per_round=2), ModelLayout("test", "bfloat16", 1, blocks)
    )
    master = create_first_master(replace(job, dithers=((0.5,),) * 2), 0, digest, 3000, bits)
    dither = arithmetic.compute_dither(np.arange(3000, 4000), digest, np.full(1000, 0.5))
    np.testing.assert_array_equal(master, arithmetic.widen_bits(bits, "bfloat16") + dither)
    assert 0.24 < abs(dither).max() < 0.25
