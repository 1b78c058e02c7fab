"""Masked uploads that are folded from the receive buffer."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregator.upload.accumulator import Segment, plan_fold
from fedlap.aggregator.upload.arrival_fold import ArrivalFolder
from fedlap.aggregator.upload.spool import Spool, SpooledUpload
from fedlap.protocol.errors import UnavailableError
from tests.support.aggregators import find_spool_file
from tests.support.disk_faults import flip_bit
from tests.support.masking import MaskedJob

PARAMETER_COUNT = 800_000  # 64 stripes are about three segments and four leaves.
SEGMENT_SIZE = 2**16


class MaskedRound:
    def __init__(self, directory, ring_bits):
        self.directory, self.job, self.payloads = directory, MaskedJob(PARAMETER_COUNT), {}
        masking = replace(self.job.masking, ring_bits=ring_bits, min_stripes=8, max_stripes=64)
        self.job.set_descriptor(replace(self.job.descriptor, masking=masking))
        self.scheme, sum_count = self.job.scheme, self.job.scheme.count_sums(PARAMETER_COUNT)
        self.segments = [
            Segment(start, min(start + SEGMENT_SIZE, sum_count), self.scheme)
            for start in range(0, sum_count, SEGMENT_SIZE)
        ]

    def start_upload(self, width=64):
        payload, contribution = self.job.encode_update(np.zeros(PARAMETER_COUNT, np.float32), width=width)
        validator = self.scheme.create_validator(self.job.create_metadata().terms, len(payload))
        folder = ArrivalFolder(self.segments, self.job.masking.ring_bits)
        upload = SpooledUpload(
            Spool(self.directory, 0),
            "",
            contribution.digest,
            len(payload),
            validator,
            None,
            folder.fold_bytes,
        )
        self.payloads[upload] = payload
        return upload

    def send_bytes(self, upload, size_bytes, gap_bytes=0):
        offset = upload.received_bytes + gap_bytes
        upload.write(offset, memoryview(self.payloads[upload])[offset : offset + size_bytes])

    def damage_file(self, upload, offset):
        flip_bit(find_spool_file(self.directory, bytes(self.payloads[upload])), offset)

    def assert_sums(self, uploads, segments=None):
        for segment in segments or self.segments:
            expected = np.zeros(segment.stop - segment.start, self.scheme.sum_dtype)
            self.scheme.fold_updates(expected, segment.start, [self.payloads[upload] for upload in uploads])
            difference = segment.read_sums(frozenset(uploads), segment.start, segment.stop) - expected
            assert not (difference & 2**self.job.masking.ring_bits - 1).any()


@pytest.fixture
def masked_round(tmp_path, request):
    masked_round = MaskedRound(tmp_path, getattr(request, "param", 20))
    yield masked_round
    for upload in masked_round.payloads:
        upload.close()


@pytest.mark.parametrize("masked_round", [12, 16, 20, 24, 32], indirect=True)
def test_updates_that_arrive_in_order_are_summed_without_reading_a_file(masked_round, monkeypatch):
    generator, uploads = random.Random(1), [masked_round.start_upload(width) for width in (64, 64, 30, 8)]
    monkeypatch.delattr(os, "pread")
    while incomplete := [upload for upload in uploads if upload.contribution is None]:
        masked_round.send_bytes(generator.choice(incomplete), generator.choice([1, 2, 3, 7, 333, 70_001]))
    masked_round.assert_sums(uploads)


@pytest.mark.parametrize("seed", range(4))
def test_sum_depends_only_on_the_selection(masked_round, seed):
    generator = random.Random(seed)
    live_uploads = [masked_round.start_upload(generator.choice([64, 30])) for _ in range(16)]
    for step in range(500):
        upload, segment = generator.choice(live_uploads), generator.choice(masked_round.segments)
        masked_round.send_bytes(upload, generator.randrange(90_000), generator.choice([0, 0, 0, 5001]))
        if step % 40 == 39:
            upload.is_discarded = True
            live_uploads.remove(upload)
        planned = plan_fold(segment, live_uploads)
        segment.set_uploads(segment.uploads if planned is None else planned)
        if step % 20 == 0:
            selection = [each for each in live_uploads if each.contribution and generator.random() < 0.9]
            masked_round.assert_sums(selection, [segment])
    complete = [upload for upload in live_uploads if upload.contribution]
    assert len(complete) > 2
    masked_round.assert_sums(complete)


def test_concurrent_arrivals_and_seals_give_exact_sums(masked_round):
    def send_payload(upload):
        while upload.contribution is None:
            masked_round.send_bytes(upload, 3001)

    uploads = [masked_round.start_upload() for _ in range(8)]
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(send_payload, upload) for upload in uploads]
        while not all(future.done() for future in futures):
            masked_round.assert_sums([upload for upload in uploads if upload.contribution])
            for segment in masked_round.segments:
                segment.set_uploads(segment.uploads)
    masked_round.assert_sums(uploads)


def test_file_of_a_discarded_upload_is_not_needed_after_the_next_pass(masked_round, monkeypatch):
    complete, abandoned = masked_round.start_upload(), masked_round.start_upload()
    masked_round.send_bytes(complete, len(complete))
    masked_round.send_bytes(abandoned, 200_000)
    abandoned.is_discarded = True
    for segment in masked_round.segments:
        segment.set_uploads(segment.uploads)
    abandoned.close()
    monkeypatch.delattr(os, "pread")
    masked_round.assert_sums([complete])


@pytest.mark.parametrize("is_selected_damaged", [False, True])
def test_damaged_file_reaches_no_sum(masked_round, is_selected_damaged):
    *selected, abandoned = [masked_round.start_upload() for _ in range(4)]
    for upload in (*selected, abandoned):
        masked_round.send_bytes(upload, len(upload) - 5000 * (upload is abandoned))
    masked_round.damage_file(abandoned, 5000)
    if is_selected_damaged:
        masked_round.damage_file(selected[0], 5000)
        with pytest.raises(UnavailableError, match="1 selected updates are damaged"):
            masked_round.assert_sums(selected)
        del selected[0]
    masked_round.assert_sums(selected)


def test_first_part_of_an_upload_with_a_damaged_remainder_is_subtracted(masked_round):
    *others, damaged = [masked_round.start_upload() for _ in range(4)]
    masked_round.send_bytes(damaged, 5000)
    with masked_round.segments[0]._lock:
        masked_round.send_bytes(damaged, 5000)
    for upload in (*others, damaged):
        masked_round.send_bytes(upload, len(upload))
    masked_round.damage_file(damaged, 150_000)
    with pytest.raises(UnavailableError, match="1 selected updates are damaged"):
        masked_round.assert_sums([*others, damaged])
    masked_round.assert_sums(others)
