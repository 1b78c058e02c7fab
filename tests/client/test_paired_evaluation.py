"""The client's half of the paired evaluation: its references, and the switch between two versions."""

import math

import numpy as np
import pytest

from fedlap.client.compute.blocks import TrainerBlocks
from fedlap.client.interfaces import LossPair
from fedlap.client.state import operations as ops
from fedlap.client.store.disk_store import DiskStore
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.evaluation import get_measured_evaluation
from tests.client.machine import Driver, create_chain
from tests.support.trainer import TinyTrainer, create_noiseless_job, create_tiny_model

CHAIN = create_chain(60)
EVALUATIONS = list(filter(None, (get_measured_evaluation(CHAIN.descriptor, n) for n in range(40, 60))))
RECENT, TOTAL = (next(item for item in EVALUATIONS if item.kind == kind) for kind in ("recent", "total"))


def start_newcomer(version, deadlines=None, manual_types=()):
    """Return a client that has jumped to `version`, and holds no other."""
    driver = Driver(CHAIN, version)
    driver.manual_types += manual_types
    driver.start().wake()
    driver.announce(version, deadlines)
    return driver


def list_reference_digests(driver):
    operation = driver.get_running(ops.TrainRound)
    digests = dict(enumerate(CHAIN.manifests[operation.assignment.base_version].blocks))
    return tuple((digests | operation.reference_blocks).values())


@pytest.mark.parametrize("evaluation", [RECENT, TOTAL])
def test_newcomer_fetches_the_reference(evaluation):
    driver = start_newcomer(evaluation.candidate_version)
    driver.announce(evaluation.candidate_version, {evaluation.round: None})
    assert list_reference_digests(driver) == CHAIN.manifests[evaluation.reference_version].blocks


def test_member_keeps_each_reference_and_drops_the_older_ones():
    driver = start_newcomer(0)
    for version in range(1, 60):
        driver.announce(version, {version + 2: None})
        if version in driver.updates:
            driver.count_update(version)
        if evaluation := get_measured_evaluation(CHAIN.descriptor, version + 2):
            assert list_reference_digests(driver) == CHAIN.manifests[evaluation.reference_version].blocks
        driver.train_round()
    assert [item.download.version for item in driver.list_started(ops.FetchBlob)] == list(range(1, 60))
    assert driver.blobs.isdisjoint(CHAIN.manifests[40].blocks)


@pytest.mark.parametrize("evaluation", [RECENT, TOTAL])
def test_no_round_waits_for_a_reference(evaluation):
    driver = start_newcomer(evaluation.candidate_version, {evaluation.round: None}, (ops.FetchBlob,))
    assert driver.list_running(ops.FetchBlob)
    assert driver.get_running(ops.TrainRound).reference_blocks is None


def test_oldest_complete_version_replaces_a_missing_recent_reference():
    version = RECENT.candidate_version
    driver = start_newcomer(version, manual_types=(ops.FetchBlob,))
    driver.blobs.update(CHAIN.manifests[version - 2].blocks)
    driver.announce(version, {RECENT.round: None})
    assert list_reference_digests(driver) == CHAIN.manifests[version - 2].blocks


def test_next_patch_cancels_the_download_of_a_reference():
    driver = start_newcomer(40, manual_types=(ops.FetchBlob,))
    assert driver.get_running(ops.FetchBlob).download.version < 40
    driver.announce(41)
    assert driver.get_running(ops.FetchBlob).download.version == 41


def test_full_disk_costs_the_references_and_not_the_rounds():
    driver = start_newcomer(40)
    driver.manual_types += (ops.FetchBlob,)
    driver.announce(41)
    driver.end(ops.FetchBlob, error=OSError(28, "No space left on device"))
    assert driver.blobs.isdisjoint(CHAIN.manifests[0].blocks)
    driver.manual_types = driver.manual_types[:-1]
    driver.uninvite()
    driver.wake()
    driver.announce(41, {43: None})
    assert driver.train_round() == 43 and driver.blobs.isdisjoint(CHAIN.manifests[0].blocks)


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        (LossPair(2.0, 2.5), -0.5),
        (LossPair(math.nan, 2.0), math.inf),
        (LossPair(2.0, math.inf), None),
        (None, None),
    ],
)
def test_update_holds_the_difference(losses, expected):
    driver = start_newcomer(TOTAL.candidate_version)
    driver.announce(TOTAL.candidate_version, {TOTAL.round: None})
    driver.train_round(held_out_losses=losses)
    assert driver.list_started(ops.EncodeUpdate)[-1].metadata.statistics.loss_difference == expected


@pytest.fixture
def loaded(tmp_path):
    """A trainer, its blocks, the store, and a revision of zeros."""
    with DiskStore(tmp_path) as store:
        model, trainer = create_tiny_model(store.blobs, 2, 1000), TinyTrainer()
        blocks = TrainerBlocks(trainer, store)
        job = create_noiseless_job(model.layout)
        blocks.load_model(job, model.block_digests)
        yield trainer, blocks, store, blocks.open_revision(0, store.add_blob([bytes(2000)]))


def test_pair_has_the_losses_of_both_versions_and_the_provisional_block_stays(loaded):
    trainer, blocks, _, zeros = loaded
    expected_loss = trainer.evaluate_held_out()
    blocks.write_provisional_block(1, np.full(1000, 0.5, np.float32))
    expected_bits = np.concatenate(trainer.blocks)
    assert blocks.evaluate_pair({0: zeros, 1: zeros}) == (expected_loss, 0.0)
    assert blocks.evaluate_pair({0: zeros}).reference == pytest.approx(expected_loss / 2, rel=0.1)
    assert np.array_equal(np.concatenate(trainer.blocks), expected_bits)
    assert not blocks.start_check().check_all_blocks()


@pytest.mark.parametrize("was_verified", [False, True])
def test_corrupt_reference_gives_no_losses_and_leaves_the_blocks(loaded, was_verified):
    trainer, blocks, store, zeros = loaded
    expected_bits = np.concatenate(trainer.blocks)
    if was_verified:
        blocks.evaluate_pair({0: zeros})
    store.blobs.get_path(zeros.digest).write_bytes(b"\1" + bytes(1999))
    with pytest.raises(IntegrityError, match="differs from revision"):
        blocks.evaluate_pair({0: zeros})
    assert np.array_equal(np.concatenate(trainer.blocks), expected_bits)


def test_no_round_starts_after_a_failed_restore(loaded):
    trainer, blocks, _, zeros = loaded
    write_block = trainer.write_block
    trainer.write_block = lambda block, bits: bits.any() or write_block(block, bits)
    with pytest.raises(IntegrityError, match="differs from before"):
        blocks.evaluate_pair({0: zeros})
    with pytest.raises(IntegrityError, match="block 0 differs from revision"):
        blocks.prepare_training(1)
