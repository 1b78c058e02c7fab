"""The parts of an emulated phone."""

import contextlib
import gzip
import random

import numpy as np
import pytest

from fedlap.aggregation.masking.masked_format import InvalidUpdateError
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.client.interfaces import Download
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.simulation.fleet.memory_store import MemoryStore
from fedlap.simulation.fleet.misbehaviour import DEFECTS, create_defective_payload, iterate_payload
from fedlap.simulation.fleet.shared_blobs import SharedBlobs
from fedlap.simulation.fleet.spec import Behaviour
from fedlap.simulation.fleet.updates import SyntheticPayload, UpdateRecipe
from fedlap.simulation.history import AssignmentReceived
from fedlap.simulation.history_files import History, HistoryWriter
from fedlap.simulation.scenario import SYNTHETIC_UPDATE_RMS
from fedlap.storage.blobs import BlobStore
from tests.support.masking import MaskedJob

PARAMETER_COUNT = 200_003


def create_recipe(client_id="phone-0", round_number=1, step_share=1.0, word_count=PARAMETER_COUNT):
    return UpdateRecipe(1, client_id, round_number, word_count, step_share)


def create_payload(job, is_stored=True, width=None):
    scheme, trained = job.scheme, job.trained
    recipe = create_recipe(word_count=trained.count_words(trained.stripe_count))
    metadata = job.create_metadata(width=width or scheme.widths[-2])
    delta = recipe.generate_delta(trained) if is_stored else None
    return SyntheticPayload(scheme, metadata, recipe, delta), scheme, metadata.terms


def test_updates_have_the_specified_common_and_own_components():
    deltas = np.array([create_recipe(f"phone-{index}").generate_chunk(1) for index in range(200)])
    common = deltas.mean(axis=0)
    assert common.std() == pytest.approx(1e-4, rel=0.05)
    assert (deltas - common).std() == pytest.approx(2.5e-4, rel=0.02)
    assert len({delta.tobytes() for delta in deltas}) == len(deltas)
    assert abs(np.corrcoef(common, create_recipe(round_number=2).generate_chunk(1))[0, 1]) < 0.02
    np.testing.assert_array_equal(create_recipe(step_share=0.5).generate_chunk(1), deltas[0] / 2)


@pytest.mark.parametrize("width", [100, 256])
async def test_regenerated_payload_is_the_same_from_any_offset(width):
    job = MaskedJob(PARAMETER_COUNT, upload_bits=16)
    payload, _, _ = create_payload(job, False, width)
    expected = b"".join([part async for part in iterate_payload(payload)])
    assert (payload.size_bytes, payload.digest) == (len(expected), hash_update(expected).digest)
    for offset in (0, 63, 64, 33_857, len(expected) - 1):
        for length in (1, 100_000):
            data = await payload.read(offset, length)
            assert 1 <= len(data) <= length
            assert data == expected[offset : offset + len(data)]


@pytest.mark.parametrize("width", [None, 256])
async def test_payload_releases_its_bytes_after_one_upload_and_can_be_sent_again(width):
    """With 256 stripes the update includes the padding of the block's last run."""
    job = MaskedJob(PARAMETER_COUNT, update_rms=1e-4, **{"upload_bits": 16} if width else {})
    payload, _, _ = create_payload(job, width=width)
    for _ in range(2):
        assert (
            hash_update(b"".join([part async for part in iterate_payload(payload)])).digest == payload.digest
        )
        assert len(payload._held_bytes) < 2000


@pytest.mark.parametrize("defect", DEFECTS)
async def test_each_defect_is_refused_for_its_own_reason(defect):
    job = MaskedJob(PARAMETER_COUNT, update_rms=SYNTHETIC_UPDATE_RMS)
    original, scheme, terms = create_payload(job)
    payload = await create_defective_payload(original, defect)
    data = b"".join([bytes(part) async for part in iterate_payload(payload)])
    assert hash_update(data).digest == payload.digest
    if defect == "envelope":
        with pytest.raises(InvalidInputError, match="does not open"):
            job.open_envelope(data)
    elif defect == "random_values":
        (validator := scheme.create_validator(terms, len(data))).feed(data)
        with pytest.raises(InvalidUpdateError, match="commitment"):
            validator.create_contribution("phone", hash_update(data))
        assert not job.is_accepted(data)
        assert job.is_accepted(b"".join([bytes(part) async for part in iterate_payload(original)]))
    else:
        with pytest.raises(InvalidUpdateError) as error:
            scheme.create_validator(terms, len(data)).feed(data)
        assert error.value.reason == {"length": "size"}.get(defect, defect)


async def test_phone_that_shares_a_body_must_receive_every_byte_itself(tmp_path):
    blobs = SharedBlobs(BlobStore(tmp_path / "initial").directory, tmp_path / "shared", lambda record: None)
    data = bytes(range(100)) * 200_001
    download = Download(
        kind="raw", digest=compute_digest(data), max_size_bytes=len(data), parameter_count=len(data) // 2
    )
    stores = [MemoryStore(blobs) for _ in range(3)]
    complete_sink, short_sink, corrupt_sink = [await store.open_download(download) for store in stores]
    await short_sink.write(data[:30])
    await complete_sink.write(data)
    await complete_sink.finish()
    with pytest.raises(IntegrityError):
        await short_sink.finish()
    with pytest.raises(IntegrityError):
        await corrupt_sink.write(data[::-1])
    assert [download.digest in store.get_blob_digests() for store in stores] == [True, False, False]


async def test_small_block_that_differs_from_the_verified_bytes_is_refused(tmp_path):
    blobs = SharedBlobs(BlobStore(tmp_path / "initial").directory, tmp_path / "shared", lambda record: None)
    data = bytes(range(100))
    download = Download(kind="raw", digest=compute_digest(data), max_size_bytes=100, parameter_count=50)
    stores = [MemoryStore(blobs) for _ in range(4)]
    for store, body in zip(stores, (data, data[::-1], data[:98], data), strict=True):
        await (sink := await store.open_download(download)).write(body)
        with contextlib.suppress(IntegrityError):
            await sink.finish()
    assert [download.digest in store.get_blob_digests() for store in stores] == [True, False, False, True]


def test_charging_windows_start_from_steady_state():
    behaviour = Behaviour(train_seconds=1, online_rounds=120, offline_rounds=200)
    online_count = sum(behaviour.draw_first_window(0, random.Random(seed)).start <= 0 for seed in range(4000))
    assert online_count / 4000 == pytest.approx(120 / 320, abs=0.03)


def test_history_ignores_an_incomplete_line_and_reads_copies_of_a_file_once(tmp_path):
    records = [AssignmentReceived(float(number), "phone-0", number) for number in range(3)]
    with HistoryWriter(tmp_path, "worker") as writer:
        for record in reversed(records):
            writer.write_record(record)
    (path,) = tmp_path.iterdir()
    data = path.read_bytes()
    path.write_bytes(data[:-5])
    history = History(tmp_path)
    assert history.get_records(AssignmentReceived) == records[1:]
    path.write_bytes(data)
    history.read_new_records()
    assert history.get_records(AssignmentReceived) == records
    path.write_bytes(data[:-5])
    path.with_name(f"{path.name}.gz").write_bytes(gzip.compress(data))
    assert History(tmp_path).get_records(AssignmentReceived) == records
