"""Revisions as a base plus trained values on disk, and the plans that download them."""

import io

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.client.interfaces import Download
from fedlap.client.state import operations as ops
from fedlap.client.state.catch_up import plan_catch_up
from fedlap.client.store.model_files import ModelFiles
from fedlap.codec.floats import round_to_bits
from fedlap.codec.patch import PATCH_CHUNK_PARAMETERS, encode_patch
from fedlap.codec.stripes import get_trained_values
from fedlap.codec.trained_patch import encode_trained_values, list_chunk_ranges
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.layout import BlockLayout, TensorLayout
from tests.client.machine import Driver, create_chain
from tests.client.test_privacy import ENROLMENT, create_private_chain

COUNT = 2 * PATCH_CHUNK_PARAMETERS + 77
LAYOUT = BlockLayout("layer", COUNT, (TensorLayout("norm", (77,)), TensorLayout("matrix", (1024, 512))))
BASE = round_to_bits(np.random.default_rng(0).normal(0, 0.02, COUNT).astype(np.float32), "bfloat16")


def create_revision(source, stripe_count, seed):
    trained, bits = get_trained_values(COUNT, stripe_count), source.copy()
    values = np.random.default_rng(seed).normal(0, 20, trained.count).round() / 1024 + 0.0
    trained.scatter(round_to_bits(values.astype(np.float32), "bfloat16"), bits)
    return bits


def add_revision(files, source, bits, stripe_count, patch=None):
    trained = get_trained_values(COUNT, stripe_count)
    chunks = (trained.gather(bits)[positions] for positions in list_chunk_ranges(trained))
    download = Download(
        kind="stripes",
        digest=compute_digest(bits.data),
        max_size_bytes=0,
        source_digest=compute_digest(source.data),
        stripe_count=stripe_count,
        parameter_count=COUNT,
    )
    patch = patch or b"".join(encode_trained_values(LAYOUT, "bfloat16", stripe_count, chunks))
    files.apply_patch(download, io.BytesIO(patch))
    return download.digest


def measure_values_bytes(directory):
    return sum(path.stat().st_size for path in (directory / "values").iterdir())


def reopen_files(directory):
    (files := ModelFiles(directory)).load_index()
    return files


@pytest.fixture
def files(tmp_path):
    (files := ModelFiles(tmp_path)).add_blob([BASE])
    return files


@pytest.mark.parametrize("stripe_counts", [(8, 8), (8, 3), (1, 200), (8, 256)])
def test_revision_of_a_revision_needs_only_the_base(files, tmp_path, stripe_counts):
    first = create_revision(BASE, stripe_counts[0], 1)
    second = create_revision(first, stripe_counts[1], 2)
    first_digest = add_revision(files, BASE, first, stripe_counts[0])
    digest = add_revision(files, first, second, stripe_counts[1])
    files.delete_blobs({first_digest})
    revision = reopen_files(tmp_path).open_revision(digest, COUNT)
    assert np.array_equal(revision.create_array(), second)
    assert np.array_equal(np.concatenate(list(revision.iterate_chunks(10_007))), second)
    assert measure_values_bytes(tmp_path) <= max(stripe_counts) % 256 / 256 * BASE.nbytes + 300


def test_superseded_values_are_compressed_and_an_open_revision_stays_readable(files, tmp_path):
    digest = add_revision(files, BASE, bits := create_revision(BASE, 64, 1), 64)
    revision, raw_bytes = files.open_revision(digest, COUNT), measure_values_bytes(tmp_path)
    files.superseded_revisions = {digest: LAYOUT}
    add_revision(files, bits, create_revision(BASE, 64, 2), 64)
    assert measure_values_bytes(tmp_path) < 1.45 * raw_bytes
    assert np.array_equal(revision.create_array(), bits)
    assert np.array_equal(reopen_files(tmp_path).open_revision(digest, COUNT).create_array(), bits)


def test_patch_that_changes_an_untrained_value_is_refused(files, tmp_path):
    bits = create_revision(BASE, 9, 1)
    with pytest.raises(IntegrityError, match="the block has digest"):
        add_revision(files, BASE, bits, 8, encode_patch(BASE, bits, "bfloat16"))
    assert measure_values_bytes(tmp_path) == 0


def test_resync_of_an_unchanged_block_keeps_only_the_base(files, tmp_path):
    assert files.digests == {add_revision(files, BASE, BASE, 8)} and measure_values_bytes(tmp_path) == 0


def test_base_is_deleted_only_with_its_trained_values(files, tmp_path):
    (base_digest,), digest = files.digests, add_revision(files, BASE, create_revision(BASE, 8, 1), 8)
    files.delete_blobs({base_digest})
    assert files.verify_blob(digest)
    files.delete_blobs({base_digest, digest})
    assert not files.digests and not reopen_files(tmp_path).digests


def test_corruption_of_a_base_value_that_the_revision_replaces_is_found(files):
    (base_digest,), digest = files.digests, add_revision(files, BASE, create_revision(BASE, 8, 1), 8)
    np.memmap(files.blobs.get_path(base_digest), np.uint8, "r+")[0] ^= 1
    assert not files.verify_blob(digest)


@pytest.mark.parametrize("is_compressed", [False, True])
def test_no_damaged_file_of_trained_values_passes_with_other_values(files, tmp_path, is_compressed):
    digest = add_revision(files, BASE, bits := create_revision(BASE, 8, 1), 8)
    files.superseded_revisions = {digest: LAYOUT} if is_compressed else {}
    add_revision(files, BASE, BASE, 8)
    (path,) = (tmp_path / "values").iterdir()
    data, accepted_count = path.read_bytes(), 0
    flipped = (data[:i] + bytes([data[i] ^ 1]) + data[i + 1 :] for i in [*range(14), 50, 128, 135, 145, 900])
    for damaged in (*flipped, b"", data[:60], data[:-1]):
        path.write_bytes(damaged)
        if (files := reopen_files(tmp_path)).verify_blob(digest):
            assert np.array_equal(files.open_revision(digest, COUNT).create_array(), bits)
            accepted_count += 1
    assert accepted_count <= 1  # A few bits affect no value, such as the dtype of raw values.


def create_sparse_chain(version):
    job = create_private_chain().descriptor
    masking = replace(job.masking, min_stripes=2, max_stripes=8)
    return create_chain(version, 0.1, descriptor=replace(job, masking=masking))


def test_empty_store_downloads_the_base_first_and_counts_the_trained_values():
    chain = create_sparse_chain(9)
    plans, base_plans = (plan_catch_up(chain, version, set(), set()) for version in (9, 0))
    assert {plan.download.digest for plan in plans} == set(chain.manifests[0].blocks)
    assert plans[0].size_bytes / base_plans[0].size_bytes == pytest.approx(1 + 8 / 256, abs=1e-4)


def test_whole_revisions_of_an_earlier_release_serve_as_the_base():
    chain = create_sparse_chain(9)
    stored = set(chain.manifests[8].blocks)
    assert [plan.download.kind for plan in plan_catch_up(chain, 9, stored, set())] == ["patch"]
    assert {plan.download.kind for plan in plan_catch_up(chain, 0, stored, set())} == {"stripes"}


def test_block_whose_trained_values_do_not_fit_the_base_is_downloaded_in_full(caplog):
    driver = Driver(chain := create_sparse_chain(4), 4, enrolment=ENROLMENT)
    driver.record = replace(
        driver.record, descriptor_digest=chain.descriptor_digest, stale_blocks=frozenset([1])
    )
    driver.manual_types += (ops.FetchBlob,)
    driver.start().announce(4, {6: None})
    for _ in range(2):
        assert driver.get_running(ops.FetchBlob).download.kind == "stripes"
        driver.end(ops.FetchBlob, error=IntegrityError("another digest"))
    driver.end(ops.Sleep)
    fetch = driver.get_running(ops.FetchBlob)
    assert (fetch.download.kind, fetch.download.digest) == ("full", chain.manifests[4].blocks[1])
    assert not driver.list_started(ops.TrainRound) and "does not fit its base" in caplog.text
    driver.complete(fetch)
    assert driver.list_running(ops.TrainRound)


def start_stale_resync():
    """Return a client at version 4 that downloads the trained values of block 1."""
    driver = Driver(chain := create_sparse_chain(20), 4, enrolment=ENROLMENT)
    driver.blobs |= set(chain.manifests[0].blocks)
    driver.record = replace(
        driver.record, descriptor_digest=chain.descriptor_digest, stale_blocks=frozenset([1])
    )
    driver.manual_types += (ops.FetchBlob, ops.DeleteCorruptBlobs)
    driver.start().announce(4)
    return driver


def fail_download(driver, corrupt_digests=()):
    driver.end(ops.FetchBlob, error=IntegrityError("another digest"))
    driver.end(ops.DeleteCorruptBlobs, list(corrupt_digests))


def test_corrupt_source_in_a_resync_verifies_the_whole_store():
    """The store deletes a base only together with its trained values."""
    driver = start_stale_resync()
    fail_download(driver, [driver.get_running(ops.FetchBlob).download.source_digest])
    assert set(driver.get_running(ops.DeleteCorruptBlobs).digests) == driver.blobs


def test_mismatches_of_a_block_add_up_across_versions():
    driver = start_stale_resync()
    for version in (8, 12):
        while (fetch := driver.get_running(ops.FetchBlob)).download.block != 1:
            driver.complete(fetch)
        driver.announce(version)
        fail_download(driver)
        while driver.list_running(ops.Sleep):
            driver.end(ops.Sleep)
    while (fetch := driver.get_running(ops.FetchBlob)).download.block != 1:
        driver.complete(fetch)
    assert fetch.download.kind == "full"


def test_resync_of_an_unchanged_block_finds_a_corrupt_trained_value(files):
    index = get_trained_values(COUNT, 8).gather(np.arange(COUNT, dtype=np.uint32))[0]
    np.memmap(files.blobs.get_path(compute_digest(BASE.data)), np.uint16, "r+")[index] ^= 1
    with pytest.raises(IntegrityError):
        add_revision(files, BASE, BASE, 8)
