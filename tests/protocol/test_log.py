import asyncio
import random

import pytest

from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.log import SEGMENT_LENGTH, Log, LogLoader, LogSet


def test_log_behaves_like_a_list_under_appends_and_replaced_suffixes():
    generator, log, expected = random.Random(0), Log(), []
    for _ in range(300):
        previous_log, previous = log, expected
        entries = [generator.random() for _ in range(generator.choice([0, 1, 1, 3, 100]))]
        start = max(len(expected) - generator.choice([0, 0, 2, 80]), 0)
        log = log.append(*entries) if start == len(expected) else log.replace_suffix(start, entries)
        expected = expected[:start] + entries
        assert (list(log), len(log), list(previous_log)) == (expected, len(expected), previous)
        assert log.count_shared_entries(previous_log) == previous_log.count_shared_entries(log) == start
        assert log == Log(expected) and (log == previous_log) == (expected == previous)
        assert len(log.tail) < 2 * SEGMENT_LENGTH
        first, second = (generator.randint(-len(expected) - 2, len(expected) + 2) for _ in range(2))
        for part in (slice(first, second), slice(first, None), slice(first, second, -3)):
            assert log[part] == tuple(expected[part])
        if -len(expected) <= first < len(expected):
            assert log[first] == expected[first]


async def test_loader_reads_only_the_segments_that_are_new():
    blobs, read_digests = {}, []

    async def read_blob(digest):
        read_digests.append(digest)
        return blobs[digest]

    loader, log, loaded_logs = LogLoader(read_blob), Log(), []
    for entry_count in (100 * SEGMENT_LENGTH, SEGMENT_LENGTH):
        log = log.append(*map(str, range(entry_count)))
        blobs |= {compute_digest(data): data for data in log.encode_new_segments(blobs.__contains__)}
        read_digests.clear()
        loaded_logs.append(await loader.load_log(log.reference, str))
        assert list(loaded_logs[-1]) == list(log)
    assert len(read_digests) == 1 and len(encode_message(log.reference)) < 1000


async def test_cancelled_load_resumes_from_the_segments_that_it_has_read():
    log, read_digests = Log(map(str, range(11 * SEGMENT_LENGTH))), []
    blobs = {compute_digest(data): data for data in log.encode_new_segments(lambda digest: False)}

    async def read_blob(digest):
        read_digests.append(digest)
        if len(read_digests) % 4 == 0:
            raise asyncio.CancelledError
        return blobs[digest]

    loader = LogLoader(read_blob)
    for _ in range(3):
        with pytest.raises(asyncio.CancelledError):
            await loader.load_log(log.reference, str)
    assert list(await loader.load_log(log.reference, str)) == list(log)


def test_set_follows_a_log_that_grows_or_is_replaced():
    entries, log = LogSet(), Log(map(str, range(200)))
    entries.follow_log(log)
    entries.follow_log(log.append("uncommitted"))
    assert "0" in entries and "uncommitted" in entries
    entries.follow_log(log.append("committed"))
    assert "0" in entries and "committed" in entries and "uncommitted" not in entries
